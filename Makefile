PYTHON ?= python3
JOBS ?= 1
UV := .tools/bin/uv
BIN := .venv/bin

.PHONY: install wheel demo quick test faults lint

install: .venv/.installed

$(UV):
	$(PYTHON) -m venv .tools
	.tools/bin/pip install --quiet uv==0.14.0

.venv/.installed: pyproject.toml uv.lock | $(UV)
	$(UV) sync --quiet --frozen --python $(PYTHON)
	touch $@

# It holds compiled code, so that a new installation starts at once.
wheel: install
	$(BIN)/python .ci/build_wheel.py $(UV)

demo: install
	$(BIN)/skywatch demo

# The fast tests of most layers. They start no cluster.
QUICK := tests/test_layers.py tests/base tests/client tests/feed tests/storage/log tests/live/delivery \
	tests/history/models tests/offline/files $(addprefix tests/core/,coverage intake learning/cells \
	learning/zones engine/test_version.py engine/test_order.py engine/test_clearing.py)

quick: install
	$(BIN)/pytest -q -m "not cluster" -n $$(nproc) --maxprocesses 8 $(QUICK)

test: install
	$(BIN)/python -m tests.run

faults: install
	$(BIN)/python -m tests.faults local --out run/faults --jobs $(JOBS)
	$(BIN)/python -m tests.faults bugs --out run/faults --jobs $(JOBS)
	$(BIN)/python -m tests.faults.pairs --out run/pairs --jobs $(JOBS)

lint: install
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
