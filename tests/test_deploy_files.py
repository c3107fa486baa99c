import shlex
import sys
from pathlib import Path

from skywatch import cli
from tests.support.cluster import skywatch


def test_the_files_are_written_for_this_installation_and_no_change_is_lost(tmp_path):
    skywatch("deploy-files", tmp_path)
    skywatch("deploy-files", tmp_path)
    names = {"skywatch.service", "prometheus-rules.yml", "grafana-dashboard.json"}
    assert {each.name for each in tmp_path.iterdir()} == names
    unit, program = tmp_path / "skywatch.service", Path(sys.executable).with_name("skywatch")
    assert f'ExecStart="{program}" serve' in unit.read_text()
    (line,) = (each for each in unit.read_text().splitlines() if each.startswith("BindReadOnly"))
    bound = shlex.split(line.partition("=")[2])
    for needed in program, Path(sys.executable).resolve(), Path(cli.__file__):
        assert any(map(needed.is_relative_to, bound)), "in a home folder, the unit would hide it"
    unit.write_text("mine")
    assert "would be replaced" in skywatch("deploy-files", tmp_path, check=False).stderr
    assert unit.read_text() == "mine"
