import os
import subprocess
import sys

import pytest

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
