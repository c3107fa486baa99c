"""What `machines` and `init` refuse, and what they leave behind when they are interrupted."""

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from skywatch.base.errors import SkywatchError
from skywatch.cli import init, machines
from skywatch.cluster.config import Role, load_config
from skywatch.cluster.health import ClusterStatus, MachineStatus, NodeHealth, node_status
from skywatch.cluster.planning import changes, folders
from skywatch.cluster.planning.certificates import key_id_at
from skywatch.live.ingest import draining
from tests.support.cluster import write_inputs


def run(command, *arguments):
    return CliRunner().invoke(command, [*map(str, arguments)])


def run_init(folder):
    receivers, operators = write_inputs(folder)
    hosts = [f"m{n}=10.0.0.{n}" for n in (1, 2, 3, 4)]
    inputs = "--receivers", receivers, "--operators", operators
    return run(init.command, *hosts, "--out", folder / "out", *inputs)


class Desk:
    """The commands on m4, before a cluster that is only a layout. m1 and m2 take feeders."""

    def __init__(self, folder, monkeypatch):
        run_init(folder)
        self.config = load_config(folder / "out/m4")
        self.layout, self.dead, self.is_answer_lost = self.config.layout, set(), False
        self.stopped = set()
        monkeypatch.setattr(machines, "_want", self._want)
        monkeypatch.setattr(machines, "read_status", self._status)
        monkeypatch.setattr(machines, "_wait_until", lambda *_: None)
        monkeypatch.setattr(draining, "PATIENCE_S", 0)

    def run(self, *arguments):
        return run(machines.command, *arguments, "--dir", self.config.folder)

    def _want(self, _config, change):
        self.layout = change(self.layout)
        if self.is_answer_lost:
            raise SkywatchError("no majority of the storage nodes answered")
        return self.layout

    def _status(self, config):
        config = replace(config, layout=self.layout)  # as its supervisor has it
        alive = [name for name in self.layout.places if name not in self.dead]
        specs = [node for node in self.layout.nodes if node.machine in alive]
        return ClusterStatus(
            ready=False,
            problems=[],
            machines=[MachineStatus(name=name, layout_version=1) for name in alive],
            nodes=[node_status(config, spec, 1, self._health(spec)) for spec in specs],
        )

    def _health(self, spec):
        if spec.name in self.stopped:
            return NodeHealth(["stopped"])
        return NodeHealth([], {"feeders": 0})


@pytest.fixture
def desk(tmp_path, monkeypatch):
    return Desk(tmp_path, monkeypatch)


@pytest.mark.parametrize("is_healed", [False, True])
@pytest.mark.parametrize("verb", ["remove", "replace"])
def test_a_silent_machine_that_took_feeders_is_given_up_only_if_asked(
    desk, tmp_path, verb, is_healed
):
    desk.dead = {"m1"}
    before = desk.layout = changes.with_loss(desk.layout, "m1") if is_healed else desk.layout
    words = ("m1",) if verb == "remove" else ("m1=10.0.0.9", "--out", tmp_path / "new")
    assert "--lose-backlog" in str(desk.run(verb, *words).exception)
    assert desk.layout == before
    assert not desk.run(verb, *words, "--lose-backlog").exception
    assert desk.layout != before


def test_a_live_machine_whose_dead_ingest_node_may_hold_a_backlog_is_removed_only_if_asked(desk):
    before = desk.layout
    desk.stopped = {node.name for node in before.with_role(Role.INGEST) if node.machine == "m1"}
    assert "--lose-backlog" in str(desk.run("remove", "m1").exception)
    assert desk.layout == before
    assert not desk.run("remove", "m1", "--lose-backlog").exception
    assert desk.layout.leavers == ["m1"]


def test_a_dead_machine_that_took_no_feeders_is_removed_with_no_question(desk):
    desk.dead = {"m3"}
    assert not desk.run("remove", "m3").exception
    assert desk.layout.leavers == ["m3"]


@pytest.mark.parametrize("options", [(), ("--lose-backlog",)])
def test_the_last_machine_that_takes_feeders_is_not_removed(desk, options):
    desk.dead = {"m2"}
    assert "only machine that takes feeders" in str(desk.run("remove", "m1", *options).exception)
    assert not desk.layout.leavers


def test_two_machines_that_stay_take_feeders_from_when_a_removal_begins(desk):
    assert not desk.run("remove", "m1").exception
    doors = {node.machine for node in desk.layout.with_role(Role.INGEST) if node.ports}
    assert len(doors - {"m1"}) == 2


@pytest.mark.parametrize("has_landed", [True, False])
@pytest.mark.parametrize("words", [("add", "m5=10.0.0.5"), ("replace", "m3=10.0.0.5")])
def test_a_rerun_finishes_a_machine_whose_commit_got_no_answer(desk, tmp_path, words, has_landed):
    before, out, desk.dead, desk.is_answer_lost = desk.layout, tmp_path / "new", {"m3"}, True
    assert desk.run(*words, "--out", out).exception
    key, proposed = key_id_at(out / "tls/key.pem"), desk.layout
    desk.layout, desk.is_answer_lost = proposed if has_landed else before, False
    assert not desk.run(*words, "--out", out).exception
    assert load_config(out).layout == desk.layout == proposed
    assert proposed.keys[load_config(out).machine] == [key] == [key_id_at(out / "tls/key.pem")]
    assert "not empty" in str(desk.run(*words, "--out", out).exception)


def test_an_interrupted_init_can_be_run_again_but_a_finished_one_cannot(tmp_path, monkeypatch):
    def fail_at_the_third(folder, *others):
        if folder.name == "m3":
            raise OSError("No space left on device")
        return machine_folder(folder, *others)

    machine_folder = folders.machine_folder
    with monkeypatch.context() as patch:
        patch.setattr(folders, "machine_folder", fail_at_the_third)
        assert run_init(tmp_path).exception
    assert not run_init(tmp_path).exception
    assert len({load_config(each).layout.cluster_id for each in tmp_path.glob("out/m?")}) == 1
    assert "not empty" in str(run_init(tmp_path).exception)
