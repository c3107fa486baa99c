"""Imports run one way between the folders, as docs/architecture.md lists them."""

import ast
import subprocess
import sys
from pathlib import Path

import pytest

import skywatch

# In each package, from the top down. Each may import only those after it.
# Migrations stand outside the order, since each serves the layer that calls it.
LAYERS = {
    "skywatch": "cli testbed client offline live history formats cluster storage core base",
    "skywatch.core": "coverage second_look learning engine intake model",
    "skywatch.core.engine": "tracking judging sequencing",
    "skywatch.live": "gateway learning scoring delivery airspace ingest",
    "skywatch.history": "backups replay archive models",
}


def imports(path):
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import | ast.ImportFrom):
            prefix = f"{node.module}." if isinstance(node, ast.ImportFrom) else ""
            yield from (f"{prefix}{alias.name}." for alias in node.names)


@pytest.mark.parametrize("package", LAYERS)
def test_no_folder_imports_one_above_it(package):
    root, layers = Path(skywatch.__file__).parents[1], LAYERS[package].split()
    root = root.joinpath(*package.split("."))
    assert {path.parent.name for path in root.glob("*/__init__.py")} - {"migrations"} == set(layers)
    upward = [
        f"{path.relative_to(root)} imports {name}"
        for depth, layer in enumerate(layers)
        for path in (root / layer).rglob("*.py")
        for name in imports(path)
        if name.startswith(tuple(f"{package}.{above}." for above in layers[:depth]))
    ]
    assert not upward


def test_the_processes_that_every_machine_runs_start_without_numba():
    modules = "cli.serve", "cluster.runtime", "cluster.keeper", "history.archive.node"
    script = "".join(f"import skywatch.{name}\n" for name in modules)
    script += "import sys\nprint(*sys.modules)"
    loaded = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert "skywatch.cluster.keeper" in loaded and not {"numba", "pyarrow"} & {*loaded}
