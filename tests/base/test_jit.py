import os
import subprocess
import sys
from typing import NamedTuple

import numba
import numpy as np
import pytest

from skywatch.base.bundles import by_reference
from skywatch.base.jit import PORTABLE_CPU, SHIPPED, _runs_shipped, inner
from skywatch.base.linking import WholeCompiler
from tests.support.damage import DAMAGES

PROGRAM = """
from skywatch.base.jit import kernel

@kernel
def double(x):
    return 2 * x

print(double(21), sum(double.stats.cache_hits.values()))
"""


@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize("pattern", ["*.nbi", "*.nbc"])
def test_a_damaged_file_of_the_cache_is_compiled_again(tmp_path, pattern, damage):
    def answer_and_hits():
        environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "cache")}
        return subprocess.check_output([sys.executable, program], env=environment).split()

    (program := tmp_path / "program.py").write_text(PROGRAM)
    answer_and_hits()
    (path,) = tmp_path.rglob(pattern)
    damage(path)
    assert [answer_and_hits(), answer_and_hits()] == [[b"42", b"0"], [b"42", b"1"]]


@pytest.mark.skipif(not _runs_shipped(), reason="this processor cannot run a wheel's code")
def test_a_wheels_code_is_used_wherever_it_is_installed_until_its_source_changes(tmp_path):
    def answer_and_hits(folder, **settings):
        command = [sys.executable, tmp_path / folder / "program.py"]
        return subprocess.check_output(command, env=os.environ | settings).split()

    (built := tmp_path / "built").mkdir()
    (built / "program.py").write_text(PROGRAM)
    answer_and_hits("built", NUMBA_CPU_NAME=PORTABLE_CPU, NUMBA_CPU_FEATURES="", NUMBA_CACHE_DIR="")
    (built / "__pycache__").rename(built / SHIPPED)
    built.rename(tmp_path / "installed")
    assert answer_and_hits("installed", NUMBA_CACHE_DIR=str(tmp_path / "empty")) == [b"42", b"1"]
    assert answer_and_hits("installed", NUMBA_CPU_NAME="generic") == [b"42", b"0"]
    (tmp_path / "installed/program.py").write_text(PROGRAM.replace("2 * x", "3 * x"))
    assert answer_and_hits("installed") == [b"63", b"0"]


@pytest.mark.parametrize("other", ["source", "signature"])
def test_a_start_that_died_before_saving_its_code_gets_no_others(tmp_path, other):
    def answer(number):
        environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "cache")}
        return subprocess.check_output([sys.executable, program], env=environment, input=number)

    (program := tmp_path / "program.py").write_text(PROGRAM.replace("21", "eval(input())"))
    answer(b"1.5" if other == "source" else b"1")
    (path,) = tmp_path.rglob("*.nbc")
    earlier = path.read_bytes()
    if other == "source":
        program.write_text(program.read_text().replace("2 * x", "4 * x"))
    else:  # as a process that started at the same time has seen it
        next(tmp_path.rglob("*.nbi")).unlink()
    right = answer(b"1.5")
    path.write_bytes(earlier)
    assert answer(b"1.5") == right


def test_a_bundles_arrays_are_written_to_and_then_let_go():
    @by_reference
    class Inside(NamedTuple):
        values: np.ndarray

    @by_reference
    class Outside(NamedTuple):
        step: float
        inside: Inside

    @inner
    def add(outside):
        outside.inside.values[0] += outside.step

    @numba.njit(pipeline_class=WholeCompiler)
    def add_twice(outside):
        add(outside)
        add(outside)
        return outside.inside.values

    values = np.zeros(1)
    assert [add_twice(Outside(step, Inside(values)))[0] for step in (1.0, 10.0)] == [2.0, 22.0]
    before = sys.getrefcount(values)
    add_twice(Outside(1.0, Inside(values)))
    after = sys.getrefcount(values)
    assert after <= before


def test_a_record_is_copied_whole_and_its_neighbours_are_not():
    @numba.njit(pipeline_class=WholeCompiler)
    def copy(rows):
        rows[0].part = rows[2].part
        rows[1] = rows[0]
        rows[2] = rows[2]

    kind = [("before", "u1"), ("part", [("a", "f8"), ("b", "u1")]), ("after", "u1")]
    rows = np.array([(n, (n, n), n) for n in (1, 2, 3)], kind)
    copy(rows)
    assert rows.tolist() == [(1, (3.0, 3), 1), (1, (3.0, 3), 1), (3, (3.0, 3), 3)]
