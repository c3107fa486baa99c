"""The README's `skywatch` commands work as typed, in order, in an empty folder."""

import contextlib
import re
import subprocess
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from skywatch.base.children import dying_with_parent
from tests.support.cluster import READY_S, SKYWATCH, wait_until

pytestmark = pytest.mark.cluster
README = (Path(__file__).parents[2] / "README.md").read_text()


def test_its_commands_run_as_typed(tmp_path):
    said = {}
    with contextlib.ExitStack() as stack:
        for line in re.findall(r"^    skywatch (.*)", README, re.MULTILINE):
            command = [*SKYWATCH, *(words := line.split())]

            def run(command=command):
                return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)

            if words[0] == "up":
                up = subprocess.Popen(command, cwd=tmp_path, preexec_fn=dying_with_parent())
                stack.callback(stack.enter_context(up).terminate)
                continue
            if words[0] == "status":
                wait_until(lambda: run().returncode == 0, READY_S)
            done = run()
            assert done.returncode == 0, f"{line}: {done.stderr}"
            said[words[0]] = done.stdout
    assert pq.read_table(tmp_path / "results/alerts.parquet").num_rows
    assert "http://127.0.0.1:" in said["status"] and said["token"].startswith("skw_")
