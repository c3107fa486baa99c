"""With six machines or more in three data centres, any two may fail. Only a few store."""

import contextlib
import itertools
import os
import random
from collections import Counter
from dataclasses import replace

import msgspec
import pytest

from skywatch.base.errors import InputError
from skywatch.base.spreading import majority
from skywatch.cluster.config import Machine, Role
from skywatch.cluster.health import UNFIT, NodeStatus
from skywatch.cluster.margin import margin
from skywatch.cluster.planning import changes, plan
from skywatch.cluster.planning.datacenters import not_survived
from skywatch.cluster.planning.healing import next_layout, unfinished
from skywatch.storage.log.jetstream.health import Quorum
from skywatch.storage.log.server import moving
from skywatch.testbed.simulator.saving import write_world
from skywatch.testbed.simulator.simulation import Simulation
from tests.cluster.live import SMALL, Run, check_order
from tests.cluster.settling import settled, sighting
from tests.cluster.test_datacenters import access, machines
from tests.support.cluster import Cluster, write_operators

LANES = ["registry_ledger", "alerts_a", "shard-0-0_a", "shard-0-1_a", "receptions-2_a"]
SEEDS = range(*map(int, os.environ.get("SKYWATCH_SEEDS", "0:30").split(":")))
FLEETS = ["abcabc", "aaabbc", "aabbccd", "aaaaabbc", "abcabcabc", [None] * 7]


class Model:
    """The real controller and the real choice of each replica's move, one step at a time."""

    def __init__(self, layout, rng):
        self.layout, self.rng, self.dead = layout, rng, set()
        self.held = {lane: {*access(layout).holders_of(lane.partition("_")[0])} for lane in LANES}

    def margin(self, dead=()):
        dead = {*self.dead, *dead}
        alive = sighting(self.layout, dead).alive.values()
        lanes = (Quorum(frozenset(it - dead), majority(len(it))) for it in self.held.values())
        return margin(self.layout, [node for each in alive for node in each.nodes], lanes)

    def move_a_replica(self):
        layout, held = self.layout, self.held
        spare = changes.spare_servers(layout)
        targets = [name for name in layout.servers if name not in (*spare, *self.dead)]
        places = {name: layout.places[name] for name in layout.servers}
        size = min(layout.replicas, changes.wanted_replicas(layout))
        move = moving.move_off(spare, held, places, targets)
        if not (move or spare or self.dead & {*layout.servers}):
            move = moving.next_move(held, places, evenly=False)
        if move:
            held[move.lane] = move.result(held)
        elif step := moving.next_resize(
            {k: len(it) for k, it in held.items()}, size, held, targets
        ):
            own = held[step.lane]  # JetStream chooses, and keeps those that run
            if step.to > step.size:
                own.add(self.rng.choice(sorted(places.keys() - own - self.dead)))
            else:
                own.remove(self.rng.choice(sorted(own & self.dead or own)))
        return bool(move or step)

    def step(self):
        """Returns whether anything changed."""
        is_moving, before = self.move_a_replica(), self.layout
        holding = None if is_moving else set().union(*self.held.values())
        self.layout = next_layout(before, sighting(before, self.dead)._replace(holding=holding))
        layout = self.layout
        assert self.margin().may_fail >= 0, "a step stopped verdicts"
        assert all(each <= {*layout.servers} for each in self.held.values())
        assert len(self.held["registry_ledger"]) <= layout.replicas, "a lease could be stale"
        assert len({node.name for node in layout.nodes}) == len(layout.nodes)
        return is_moving or layout != before

    def settle(self):
        assert not all(self.step() for _ in range(2000)), "the layout never settled"

    def command(self, number):
        rng, layout = self.rng, self.layout
        name = rng.choice(layout.known_machines).name
        place = layout.machine(name).datacenter and rng.choice("abcd")
        new = Machine(f"n{number}", f"10.1.0.{number}", 7400, place)
        commands = [
            lambda: changes.with_machine(layout, new, self.dead),
            lambda: changes.with_leaver(layout, name, self.dead),
            lambda: changes.with_datacenters(layout, {name: place}, self.dead),
            lambda: changes.with_shards(layout, rng.randint(1, 4)),
        ]
        with contextlib.suppress(InputError):
            self.layout = rng.choice(commands)()
        if self.margin().may_fail < 0:  # `reshard` refuses that
            assert self.layout.generation > layout.generation
            self.layout = layout

    def assert_at_full_strength(self):
        layout = self.layout
        assert not unfinished(layout) and not layout.lost
        assert self.margin() == (2, [*layout.places])
        assert len(layout.servers) <= 6 and {*map(len, self.held.values())} == {5}
        for place in layout.datacenters:
            assert self.margin(m for m in layout.places if layout.places[m] == place).may_fail >= 0


@pytest.mark.parametrize("fleet", FLEETS, ids=str)
@pytest.mark.parametrize("in_turn", [False, True])
def test_every_two_machines_may_fail_be_healed_and_return(fleet, in_turn):
    rng = random.Random(f"{fleet} {in_turn}")
    first = plan.plan(machines(fleet), rng.choice([40, 4000, 20_000]))
    for one, other in itertools.combinations(first.places, 2):
        model = Model(first, rng)
        model.dead = {one}
        if in_turn:
            model.settle()
        model.dead.add(other)
        assert model.margin().may_fail >= 0
        model.settle()
        if not model.dead & {*model.layout.places}:  # both were replaced
            assert model.margin().may_fail == model.layout.survives
        model.dead = set()
        model.settle()
        model.assert_at_full_strength()


@pytest.mark.parametrize("seed", range(10))
def test_a_cluster_that_grows_gets_five_replicas_and_one_that_shrinks_three(seed):
    rng = random.Random(seed)
    model = Model(plan.plan(machines("abc"), rng.choice([40, 4000])), rng)
    for count, machine in enumerate(machines("abc" * 3)[3:], 4):
        model.layout = changes.with_machine(model.layout, machine)
        model.settle()
        assert (len(model.layout.servers), model.margin().may_fail) == (
            min(count, 6),
            1 + (count > 4),
        )
    model.assert_at_full_strength()
    for name in rng.sample([*model.layout.places][:6], 6):
        model.layout = changes.with_leaver(model.layout, name)
        model.settle()
        assert name not in model.layout.places and model.margin().may_fail == model.layout.survives
    assert model.layout.replicas == 3 and {*map(len, model.held.values())} == {3}


@pytest.mark.parametrize("seed", SEEDS)
def test_no_step_stops_verdicts_as_commands_overlap_with_the_failures_that_status_allows(seed):
    rng = random.Random(seed)
    fleet = rng.choice([*FLEETS, "a", "abc", [None], [None] * 4])
    model = Model(plan.plan(machines(fleet), rng.choice([40, 20_000])), rng)
    for number in range(40):
        if (draw := rng.random()) < 0.4:
            model.command(number)
        elif draw < 0.7 and (safe := model.margin().safe_to_restart):
            model.dead.add(rng.choice(safe))
        elif model.dead:
            model.dead.remove(rng.choice(sorted(model.dead)))
        for _ in range(rng.choice([0, 1, 3, 20])):
            model.step()
    model.dead = set()
    model.settle()
    layout = model.layout
    assert not (unfinished(layout) or layout.lost or layout.leavers)
    assert model.margin().may_fail == (0 if layout.lodgers else layout.survives)


def as_released(fleet):
    """With a server on every machine, three replicas and two nodes for each duty."""
    layout = msgspec.structs.replace(plan.plan(machines(fleet)[:3], 4000), edition=2)
    for machine in machines(fleet)[3:]:
        layout = changes.with_machine(layout, machine)
    return changes.with_shards(layout, 4)


@pytest.mark.parametrize("fleet", ["abcabc", "abc" * 4, [None] * 8], ids=str)
def test_an_earlier_releases_cluster_moves_over_only_once_its_upgrade_is_finished(fleet):
    model = Model(as_released(fleet), random.Random(0))
    model.settle()
    layout = model.layout
    assert layout.servers == [*layout.places] and model.margin().may_fail == 1
    assert len(layout.group(Role.SCORER, 0)) == len(layout.group(Role.DISPATCHER)) == 2
    model.layout = msgspec.structs.replace(layout, edition=3)
    model.settle()
    model.assert_at_full_strength()


def test_replicas_are_added_only_once_five_servers_run():
    layout = settled(plan.plan(machines("abca"), 40))
    layout = changes.with_machine(layout, Machine("m4", "10.0.0.4", 7400, "b"))
    assert next_layout(layout, sighting(layout, ["m4"])._replace(overdue=())).replicas == 3
    assert settled(layout).replicas == 5


def test_a_data_centre_comes_before_two_machines_where_no_layout_survives_both():
    """Its machines alone, or the two others alone, would each have to be a majority."""
    layout = plan.plan(machines("aaaabc"), 40)
    assert layout.replicas == 3 and "give either a second" in not_survived(layout)[-1]


@pytest.mark.parametrize("count", [9, 24, 48])
def test_six_machines_store_and_the_others_share_the_servers_of_their_data_centre(count):
    layout = plan.plan(machines("abc" * (count // 3)), 40)
    homes = {name: access(layout).home_of(name) for name in layout.places}
    assert all(layout.places[name] == layout.places[home] for name, home in homes.items())
    shares = Counter(homes.values())
    assert len(shares) == 6 and max(shares.values()) - min(shares.values()) <= 1


def test_with_one_archiver_left_others_are_placed():
    whole = plan.plan(machines([None] * 5), 40)
    _left, *dying = whole.with_role(Role.ARCHIVER)[:3]
    three = msgspec.structs.replace(whole, nodes=whole.nodes[:-2])  # as an early release planned
    healed = settled(three, [archiver.machine for archiver in dying])
    assert (
        [*healed.places] == sorted(node.machine for node in healed.archivers) == ["m0", "m3", "m4"]
    )


def test_more_receivers_get_more_calibrators():
    layout = plan.plan(machines("abcabcabc"), 40)
    grown = next_layout(layout, sighting(layout)._replace(receivers=70_000))
    assert Counter(grown.places[n.machine] for n in grown.group(Role.CALIBRATOR)) == dict.fromkeys(
        "abc", 2
    )


def test_a_machine_that_stays_unfit_is_replaced_and_returns_only_once_it_is_well():
    def step(layout, overdue):
        seen = sighting(layout)._replace(overdue=overdue)
        for node in seen.alive["m1"].nodes:
            node.facts = node.facts | {UNFIT: "its disk is full"}
        return next_layout(layout, seen)

    layout = plan.plan(machines("abcabcabc"), 40)
    assert step(layout, []) == layout
    layout = step(layout, ["m1"])
    assert layout.lost["m1"].ailment == "its disk is full" and not layout.workers("m1")
    assert "m1" in step(layout, []).lost and not settled(layout).lost


def test_the_machine_of_a_shards_only_ready_scorer_is_not_safe_to_restart():
    def status(spec, duty, *problems):
        ids = {"name": spec.name, "role": spec.role, "machine": spec.machine}
        return NodeStatus([*problems], {"duty": duty}, 1, **ids, pid=1, data_dir=None)

    layout = plan.plan(machines("abc"), 40)
    writer, standby = layout.group(Role.SCORER, 0)
    nodes = [status(node, "active") for node in layout.nodes if node.role is not Role.SCORER]
    nodes.append(status(writer, "active", "passing over ingest 1"))
    assert margin(layout, [*nodes, status(standby, "standby")], []) == (1, [*layout.places])
    found = margin(layout, [*nodes, status(standby, "standby", "loading its shard")], [])
    assert found == (0, [name for name in layout.places if name != writer.machine])


@pytest.mark.cluster
async def test_verdicts_go_on_when_a_shards_writer_and_standby_fail_together(tmp_path):
    simulation = Simulation(replace(SMALL, duration_s=600, attacks_per_minute=6))
    write_world(tmp_path, simulation)
    inputs = tmp_path / "receivers.csv", write_operators(tmp_path / "world.geojson", ["world"])
    size = "--machines", 7, "--datacenters", 3, "--no-restart"
    with Cluster.up(tmp_path / "cluster", *inputs, *size) as cluster:
        run = Run(cluster, simulation)

        def disturb():
            run.wait_for_second(10)
            before = cluster.wait_ready()
            assert before["may_fail"] == 2 and len(cluster.nodes(role="storage")) == 6
            scorers = [node for node in before["nodes"] if node["role"] == "scorer"]
            lost = {node["machine"] for node in scorers if "in_reserve" not in node["facts"]}
            names = [node["name"] for node in before["nodes"] if node["machine"] in lost]
            assert len(lost) == 2
            cluster.kill(*names)
            run.wait_for_second(len(run.sent) + 20)
            judged = len(run.verdicts)
            run.wait_for_second(len(run.sent) + 5)
            assert len(run.verdicts) > judged + 150 and cluster.status()["may_fail"] == 0
            (heir,) = cluster.active("scorer")
            assert cluster.run("machines", "safe", heir["machine"], check=False).returncode == 1
            cluster.start(*names)
            answer = cluster.run("machines", "safe", heir["machine"], "--wait")
            assert "If it reboots and" in answer.stderr
            cluster.wait_ready()
            run.enough.set()

        await run.play(disturb)
        check_order(run)
        assert [alert["seq"] for alert in run.alerts] == list(range(1, len(run.alerts) + 1))
        cluster.run("replay", "--sample", 50)
