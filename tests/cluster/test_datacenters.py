"""A cluster is spread over its data centres, and carries on without any one of them."""

import random
import signal
from collections import Counter
from dataclasses import replace
from pathlib import Path

import pytest

from skywatch.base.errors import InputError
from skywatch.cluster.access import access_of
from skywatch.cluster.config import Config, Machine, Role
from skywatch.cluster.planning import changes, plan
from skywatch.cluster.planning.datacenters import not_survived
from skywatch.history.archive.placement import holders
from skywatch.storage.log.server import moving
from skywatch.testbed.simulator.saving import write_world
from skywatch.testbed.simulator.simulation import Simulation
from tests.cluster.live import SMALL, Run, check_export, check_order
from tests.cluster.settling import settled
from tests.cluster.test_plan import without_machine
from tests.support.cluster import Cluster, write_operators

LOGS = ["registry", "alerts", "cells", *(f"shard-0-{number}" for number in range(30))]
PAIRED = Role.SCORER, Role.CALIBRATOR, Role.LEARNER, Role.DISPATCHER


def machines(datacenters):
    return [Machine(f"m{n}", f"10.0.0.{n}", 7400, each) for n, each in enumerate(datacenters)]


def access(layout):
    return access_of(Config(folder=Path(), layout=layout, password=""))


def assert_any_one_could_be_lost(layout):
    places = layout.places
    for log in LOGS:
        held = Counter(places[machine] for machine in access(layout).holders_of(log))
        assert held.total() == layout.replicas and max(held.values()) <= layout.survives
    for segment in range(40):
        copies = holders(layout.with_role(Role.ARCHIVER), segment, places)
        assert len({places[archiver.machine] for archiver in copies}) == 3
    for node in layout.nodes:
        if node.role in PAIRED:
            group = layout.group(node.role, node.index)
            assert len({each.machine for each in group}) == len(group)
            assert len({places[each.machine] for each in group}) > layout.survives
    for port in ("feed", "api"):
        assert {places[n.machine] for n in layout.nodes if port in n.ports} == {*places.values()}


@pytest.mark.parametrize("seed", range(40))
def test_everything_is_spread_whatever_the_order_and_after_any_change(seed):
    rng = random.Random(seed)
    names = "abcde"[: rng.randint(3, 5)]
    listed = [*names, *rng.choices(names, k=rng.choice([0, 3, 6, 27]))]
    listed = sorted(listed) if seed % 2 else rng.sample(listed, len(listed))
    layout = plan.plan(machines(listed), rng.choice([40, 4000, 60_000]))
    for step in range(100, 110):
        assert_any_one_could_be_lost(layout)
        new = Machine(f"m{step}", f"10.0.0.{step}", 7400, rng.choice(names))
        sizes = Counter(layout.places.values())
        choices = [
            changes.with_machine(layout, new),
            changes.with_shards(layout, rng.randint(1, 20)),
            plan.plan_successor(layout, machines(listed)),
        ]
        if spare := [name for name, place in layout.places.items() if sizes[place] > 1]:
            name = rng.choice(spare)
            choices += [
                without_machine(layout, name),
                changes.with_datacenters(layout, {name: rng.choice("abcdef")}),
                changes.with_replacement(layout, Machine(name, new.host, 7400, new.datacenter)),
            ]
        layout = settled(rng.choice(choices))


def test_equal_data_centres_share_the_work_evenly_though_listed_one_after_another():
    layout = plan.plan(machines("aaaabbbbcccc"), 50_000)
    for role in (Role.SCORER, Role.INGEST, Role.GATEWAY):
        counts = Counter(node.machine for node in layout.with_role(role))
        assert len(counts) == 12 and len(set(counts.values())) == 1
    homes = Counter(access(layout).home_of(machine) for machine in layout.places)
    assert homes == dict.fromkeys(layout.servers, 2)
    for shard in range(layout.shards):
        writer = layout.group(Role.SCORER, shard)[0]
        assert access(layout).home_of(writer.machine) in access(layout).holders_of(
            f"shard-0-{shard}"
        )


def test_a_new_log_passes_over_an_absent_machine_but_not_an_absent_data_centre():
    servers = access(plan.plan(machines("abcabc"), 40))._replace(replicas=3)
    assert servers.holders_of("shard-0-0", absent={"m1"}) == ["m0", "m2", "m4"]
    assert servers.holders_of("shard-0-0", absent={"m1", "m4"}) == ["m0", "m2", "m1"]


def test_six_servers_hold_as_many_replicas_of_the_busy_logs():
    servers = access(plan.plan(machines("aaabbbccc"), 4000))
    for kind in ("receptions", "shard-0", "checkpoints-0"):
        held = (servers.holders_of(f"{kind}-{n}", aside=kind == "checkpoints-0") for n in range(6))
        assert [*Counter(machine for each in held for machine in each).values()] == [5] * 6


def test_replicas_are_moved_apart_then_evened_out_and_stay_apart():
    places = dict(zip("abcdefg", "xxxyyzz", strict=True))
    held = {f"shard-{index}_a": set("abc") for index in range(12)}

    def settle(next_move):
        while move := next_move(held, places):
            held[move.lane] = move.result(held)
        assert all({places[machine] for machine in each} == set("xyz") for each in held.values())
        return [sum(machine in each for each in held.values()) for machine in places]

    assert settle(moving.next_move) == [4, 4, 4, 6, 6, 6, 6]
    assert settle(lambda *state: moving.move_off("d", *state, "abcefg")) == [4, 4, 4, 0, 12, 6, 6]


@pytest.mark.parametrize("dead", [f"m{n}" for n in range(6)])
def test_parting_a_pair_never_stops_its_only_live_node(dead):
    old = plan.plan(machines([None] * 6), 20_000)
    new = changes.with_datacenters(old, dict(zip(old.places, "aabbcc", strict=True)), [dead])
    for node in old.with_role(Role.SCORER) + old.with_role(Role.DISPATCHER):
        alive = [each for each in old.group(node.role, node.index) if each.machine != dead]
        assert any(each in new.nodes for each in alive)
        assert len({new.places[each.machine] for each in new.group(node.role, node.index)}) == 3


def test_every_machine_has_a_data_centre_or_none_has():
    layout = plan.plan(machines([None] * 4), 40)
    with pytest.raises(InputError, match="m2, m3 would have no data centre"):
        changes.with_datacenters(layout, {"m0": "a", "m1": "b"})
    layout = plan.plan(machines("abc"), 40)
    with pytest.raises(InputError, match="m9 would have no data centre"):
        changes.with_machine(layout, Machine("m9", "10.0.0.9", 7400))
    assert changes.with_replacement(layout, Machine("m1", "10.0.0.9", 7400)).places["m1"] == "b"


@pytest.mark.parametrize(
    ("datacenters", "told"),
    [
        ([None] * 3, ""),
        ("aabbc", ""),
        ("aaa", "verdicts would stop if a were lost"),
        ("aabb", "verdicts would stop if a or b were lost"),
        ("abca", "a has 2 of the 4 machines"),
        ("aaaaaabbc", ""),
    ],
)
def test_what_is_not_survived_is_said(datacenters, told):
    said = not_survived(plan.plan(machines(datacenters), 40))
    assert [each[: len(told)] for each in said] == [told] * bool(told)


@pytest.mark.cluster
async def test_verdicts_go_on_through_a_regrouping_and_a_frozen_data_centre(tmp_path):
    simulation = Simulation(replace(SMALL, duration_s=600, attacks_per_minute=6))
    write_world(tmp_path, simulation)
    inputs = tmp_path / "receivers.csv", write_operators(tmp_path / "world.geojson", ["world"])
    size = "--machines", 6, "--datacenters", 2
    with Cluster.up(tmp_path / "cluster", *inputs, *size) as cluster:
        run = Run(cluster, simulation)

        def disturb():
            assert "fewer than 3 data centres" in " ".join(cluster.status()["alarms"])
            cluster.run("machines", "locate", *(f"m{n + 1}@{'abbcca'[n]}" for n in range(6)))
            assert "data centres" not in " ".join(cluster.wait_ready()["alarms"])
            lost = cluster.active("scorer")[0]["datacenter"]
            names = [node["name"] for node in cluster.nodes(datacenter=lost)]
            cluster.signal(signal.SIGSTOP, *names)
            try:
                run.wait_for_second(len(run.sent) + 10)
                before = len(run.verdicts)
                run.wait_for_second(len(run.sent) + 10)
                assert len(run.verdicts) > before + 300 and not cluster.status()["ready"]
            finally:
                cluster.signal(signal.SIGCONT, *names)
            cluster.wait_ready()
            run.enough.set()

        await run.play(disturb)
        check_order(run)
        check_export(run, tmp_path)
        assert [alert["seq"] for alert in run.alerts] == list(range(1, len(run.alerts) + 1))
        cluster.run("replay", "--sample", 50)


@pytest.mark.parametrize("receivers", [50, 4000, 60_000])
def test_every_machine_serves_on_the_same_ports_so_that_one_name_can_stand_for_several(receivers):
    layout = plan.plan(machines("aaabbbccc"), receivers)
    for kind, port in {"feed": 7403, "relay": 7404, "api": 7405}.items():
        serving = [node for node in layout.nodes if kind in node.ports]
        assert {n.machine for n in serving if n.ports[kind] == port} == {n.machine for n in serving}


@pytest.mark.parametrize("places", ["aaabbbccc", "abc" * 8])
def test_the_busy_logs_load_the_six_servers_alike(places):
    servers = access(plan.plan(machines(places), 4000))
    for kind in ("receptions", "shard-0", "checkpoints-0"):
        names = (f"{kind}-{number}" for number in range(6))
        held = [servers.holders_of(name, aside=kind == "checkpoints-0") for name in names]
        assert sorted(Counter(machine for each in held for machine in each).values()) == [5] * 6
