import os
from pathlib import Path

from skywatch.cluster.roles import COMPILED
from skywatch.cluster.supervision import compiling


async def test_a_power_cut_does_not_bring_the_compile_step_back(tmp_path, monkeypatch):
    compiled, synced = [], set()

    async def run_module(arguments, _log_file):
        compiled.append(arguments[-1])

    monkeypatch.setattr(compiling, "run_module", run_module)
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.fstat(descriptor).st_ino))
    (tmp_path / "run").mkdir()
    await compiling.compile_roles(tmp_path)
    for path in filter(Path.is_file, tmp_path.rglob("*")):
        if path.stat().st_ino not in synced:
            path.write_bytes(b"")
    await compiling.compile_roles(tmp_path)
    assert compiled == list(COMPILED)
