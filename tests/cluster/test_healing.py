"""A machine that stays dead is replaced with no administrator, and is taken back if it returns."""

import contextlib
import dataclasses
import random
import signal
import socket
import time

import pyarrow.parquet as pq
import pytest

from skywatch.cluster.config import Machine, Role
from skywatch.cluster.health import FAILED_DISK
from skywatch.cluster.planning import changes, plan
from skywatch.cluster.planning.healing import next_layout
from skywatch.testbed.simulator.saving import write_world
from skywatch.testbed.simulator.simulation import Simulation
from tests.cluster.live import SMALL, Run, check_order
from tests.cluster.settling import settled, sighting
from tests.cluster.test_datacenters import assert_any_one_could_be_lost, machines
from tests.cluster.test_machines import Fleet
from tests.cluster.test_plan import addresses
from tests.live.ingest.test_node import messages
from tests.support.cluster import skywatch, uuid_of, wait_until, write_inputs


@pytest.mark.parametrize("seed", range(60))
def test_the_layout_stays_spread_as_machines_die_return_and_are_removed(seed):
    rng = random.Random(seed)
    layout = plan.plan(machines("aaabbbcccc"), rng.choice([40, 4000, 60_000]))
    logs = {node.name for node in layout.with_role(Role.INGEST)}
    asked = set()
    for _ in range(8):
        mortal = [m.name for m in layout.known_machines if m.name not in ("m0", "m3", "m6")]
        dead = rng.sample(mortal, rng.randint(0, len(mortal)))
        if mortal and rng.random() < 0.3:
            asked.add(leaver := rng.choice(mortal))
            layout = changes.with_leaver(layout, leaver)
        if rng.random() < 0.3:
            layout = changes.with_shards(layout, rng.randint(1, 20))
        excused = {name for name in asked & {*dead} if not layout.takes_feeders(name)}
        layout = settled(layout, dead)
        assert {*layout.lost} == {*dead} - excused >= {*layout.leavers}
        assert {node.machine for node in layout.nodes} == {*layout.places} - {*dead}
        assert_any_one_could_be_lost(layout)
        assert len({node.name for node in layout.nodes}) == len(layout.nodes)
        assert len({*addresses(layout)}) == len(addresses(layout))
        assert all(node.ports for node in layout.with_role(Role.GATEWAY))
        assert logs <= {node.name for node in layout.nodes}
        for node in (node for lost in layout.lost.values() for node in lost.nodes):
            assert node.role is not Role.INGEST or not layout.node(node.name).ports


def test_a_machine_that_returns_gets_its_own_nodes_and_a_new_storage_server():
    before = plan.plan(machines("aabbcc"), 20_000)
    healed = settled(before, ["m2"])
    heirs = {node.machine for node in healed.nodes if node not in before.nodes}
    assert heirs == {"m3"}
    after = settled(healed)
    assert sorted(after.nodes, key=str) == sorted(before.nodes, key=str)
    assert after.removed["m2"] and not after.lost and not after.balancing


@pytest.mark.parametrize(
    ("datacenters", "dead"), [("aabbcc", ["m2", "m3"]), ("aabc", ["m3"]), ([None] * 3, ["m0"])]
)
def test_a_whole_data_centre_or_one_of_three_machines_is_waited_for(datacenters, dead):
    layout = plan.plan(machines(datacenters), 40)
    assert settled(layout, dead) == layout


def test_a_machine_is_dropped_only_once_it_is_known_to_hold_no_replica():
    layout = changes.with_loss(plan.plan(machines("aabc"), 40), "m1")
    for holding in (None, ["m0", "m1", "m2", "m3"]):
        assert next_layout(layout, sighting(layout, ["m1"])._replace(holding=holding)) == layout


def test_a_return_waits_rather_than_stop_the_only_scorer_that_is_ready():
    layout = settled(plan.plan(machines("aabc"), 40), ["m0"])
    assert next_layout(layout, sighting(layout, unwell=["scorer-0b"])) == layout
    assert not next_layout(layout, sighting(layout, unwell=["scorer-0a", "scorer-0b"])).lost


def test_a_machine_with_a_failed_disk_is_replaced_and_returns_only_once_it_works():
    def step(layout, overdue):
        seen = sighting(layout)._replace(overdue=overdue)
        seen.alive["m1"].problems.append(FAILED_DISK)
        return next_layout(layout, seen)

    layout = plan.plan(machines("aabc"), 40)
    assert step(layout, []) == layout
    layout = step(step(layout, ["m1"]), [])
    assert "m1" in layout.lost and "m1" not in layout.places
    assert step(layout, []) == layout
    assert not settled(layout).lost


def test_the_replacement_of_a_lost_machine_takes_no_node_until_it_runs():
    before, new = plan.plan(machines("aabc"), 40), Machine("m1", "10.9.9.9", 9000, "a")
    healed = settled(before, ["m1"])
    waiting = settled(changes.with_replacement(healed, new), ["m1"])
    assert waiting.nodes == healed.nodes
    after = settled(waiting)
    assert new in after.machines and not after.lost
    own = [node for node in changes.with_replacement(before, new).nodes if node.machine == "m1"]
    assert all(node in after.nodes for node in own)


@pytest.mark.parametrize(
    ("receivers", "name", "took_feeders"),
    [(40, "m0", True), (40, "m1", False), (20_000, "m1", True)],
)
def test_a_lost_machine_is_forgotten_only_on_the_administrators_word(receivers, name, took_feeders):
    layout = settled(plan.plan(machines("aabc"), receivers), [name])
    assert name in layout.lost and layout.takes_feeders(name) == took_feeders
    layout = settled(changes.with_leaver(layout, name), [name])
    if took_feeders:
        assert name in layout.lost
        layout = settled(changes.relieved(layout, name), [name])
    assert not layout.lost and not layout.leavers


@pytest.mark.cluster
async def test_a_dead_machine_is_replaced_and_its_backlog_is_recorded_when_it_returns(tmp_path):
    simulation = Simulation(dataclasses.replace(SMALL, duration_s=900, attacks_per_minute=6))
    write_world(tmp_path, simulation)
    (folder := tmp_path / "fleet").mkdir()
    receivers, operators = write_inputs(folder, ["held"])
    with contextlib.ExitStack() as stack:
        fleet = Fleet(folder, stack)
        hosts = [f"{fleet.address(f'm{n}', n)}@{each}" for n, each in enumerate("abca", 1)]
        inputs = "--receivers", receivers, "--operators", operators
        skywatch("init", *hosts, "--out", folder, *inputs)
        for name in ("m1", "m2", "m3", "m4"):
            fleet.serve(name)
        dying, other = fleet.running["m1"], fleet.running["m2"]
        host, _, port = other.wait_ready()["feed"][0].partition(":")
        other.run("receivers", "add", tmp_path / "receivers.csv")
        other.run("machines", "heal", "--after", 10)
        run = Run(other, simulation)

        def die_with_a_backlog():
            storage = [node["name"] for node in other.nodes(role="storage")]
            with socket.create_connection((host, port)) as feeder:
                feeder.sendall(b"\x1a\xe4" + uuid_of("held").encode())
                time.sleep(2)
                other.signal(signal.SIGSTOP, *storage)
                time.sleep(2)
                feeder.sendall(messages(range(50)))
                time.sleep(5)
            other.signal(signal.SIGSTOP, "ingest-0")
            other.signal(signal.SIGCONT, *storage)
            dying.stop(signal.SIGKILL)

        def held_rows(*options, exits_with=0):
            out = tmp_path / f"{time.time()}.parquet"
            done = other.run("export", "receptions", "--out", out, *options, check=False)
            assert (done.returncode, "lost machines: m1" in done.stderr) == (exits_with, exits_with)
            return pq.read_table(out)["receiver"].to_pylist().count("held")

        def disturb():
            die_with_a_backlog()
            status = other.wait_ready()
            assert {node["machine"] for node in status["nodes"]} == {"m2", "m3", "m4"}
            assert "m1 stayed dead" in " ".join(status["alarms"])
            assert held_rows(exits_with=1) == held_rows("--without-lost") == 0
            fleet.serve("m1")
            wait_until(lambda: other.nodes(machine="m1"), 120)
            assert "stayed dead" not in " ".join(other.wait_ready()["alarms"])
            assert held_rows() == 50
            assert len([*dying.folder.glob("data/storage-*/jetstream/*/streams/*_*")]) > 5
            run.enough.set()

        await run.play(disturb, ca=other.folder / "tls/ca.pem")
        check_order(run)
        assert [alert["seq"] for alert in run.alerts] == list(range(1, len(run.alerts) + 1))
        other.run("replay", "--sample", 50)
