"""Clusters of ingest nodes' stances under random faults, with no socket and no clock."""

import os
import random
from dataclasses import dataclass, field

import pytest

from skywatch.live.ingest.stance import (
    HOPELESS_TICKS,
    PARTING_TICKS,
    RESTING_TICKS,
    STALLED_TICKS,
    STEADY_TICKS,
    Doors,
    Leavers,
    Orders,
    Reach,
    Signs,
    Stance,
    step,
)

SEEDS = range(*map(int, os.environ.get("SKYWATCH_SEEDS", "0:30").split(":")))
REPORT_TICKS, FORGOTTEN_TICKS = 5, 15
FAULTS = "stall", "slow", "cut", "freeze", "full", "failed disk", "clock", "lent", "restart"


@dataclass
class Node:
    stance: Stance = field(default_factory=Stance)
    orders: Orders | None = None
    signs: Signs = field(default_factory=Signs)
    faults: dict = field(default_factory=dict)  # with the tick at which each ends
    behind: int = 0
    heard: dict = field(default_factory=dict)  # each peer's last report, and when it came


class Cluster:
    def __init__(self, seed):
        self.random, self.tick, self.outage_ends = random.Random(seed), 0, 0
        self.nodes = [Node() for _ in range(self.random.randint(2, 6))]
        self.in_datacenters = self.random.random() < 0.5

    def harm(self):
        ends = self.tick + round(self.random.choice([3, 30, 300]) * self.random.random()) + 1
        if self.random.random() < 0.15:
            self.outage_ends = ends
        else:
            self.random.choice(self.nodes).faults[self.random.choice(FAULTS)] = ends

    def run(self, ticks, faults_a_tick=0.0):
        """Yields each node after its step."""
        for _ in range(ticks):
            self.tick += 1
            if self.random.random() < faults_a_tick:
                self.harm()
            for number, node in enumerate(self.nodes):
                was_frozen = "freeze" in node.faults
                node.faults = {name: end for name, end in node.faults.items() if end > self.tick}
                if "restart" in node.faults:
                    node.stance, node.orders, node.heard = Stance(), None, {}
                elif "freeze" not in node.faults:
                    node.signs = self._signs(node)._replace(has_thawed=was_frozen)
                    node.stance, node.orders = step(node.stance, node.signs)
                    self._report(number, node)
                    yield node

    def _signs(self, node):
        faults, reach = node.faults, Reach.MAJORITY
        if "cut" in faults:
            reach = Reach.DATACENTER if self.in_datacenters else Reach.NOTHING
        elif self.tick < self.outage_ends:
            reach = Reach.NO_MAJORITY
        is_stuck = reach is not Reach.MAJORITY or faults.keys() & {"stall", "slow", "lent"}
        node.behind = node.behind + 1 if is_stuck else max(node.behind - 10, 0)
        healths = [it for at, it in node.heard.values() if at > node.stance.tick - FORGOTTEN_TICKS]
        steady = sorted(each.steady_ticks if each.prompt else -1 for each in healths)
        return Signs(
            reach,
            node.behind,
            holds_any=node.behind > 0,
            is_full=node.behind > 5 and bool(faults.keys() & {"full", "failed disk"}),
            disk_refuses="failed disk" in faults,
            is_behind_its_log="clock" in faults,
            is_slow="slow" in faults,
            is_lent="lent" in faults,
            in_datacenter=self.in_datacenters,
            most_steady_ticks=steady[(len(steady) - 1) // 2] if steady else -1,
            any_peer_keeps_up=any(each.prompt for each in healths),
        )

    def _report(self, number, node):
        if node.stance.tick % REPORT_TICKS == 0 and "cut" not in node.faults:
            for other in self.nodes:
                if other is not node and "cut" not in other.faults:
                    other.heard[number] = other.stance.tick, node.orders.health


@pytest.mark.parametrize("seed", SEEDS)
def test_no_faults_cost_a_feeder_more_than_they_must_and_all_is_well_after_them(seed):
    cluster, full_ticks = Cluster(seed), {}
    for node in cluster.run(1500, faults_a_tick=0.02):
        orders, signs = node.orders, node.signs
        was_full = node.stance.tick > 1 and full_ticks.get(id(node), 0)
        full_ticks[id(node)] = signs.is_full * (was_full + 1)
        if signs.is_full:
            assert orders.doors is Doors.NEITHER and not orders.health.is_well
            is_overdue = full_ticks[id(node)] > (1 if signs.disk_refuses else PARTING_TICKS)
            assert orders.leavers in (Leavers.ALL_AT_ONCE, is_overdue or Leavers.ALL)
        if orders.leavers in (Leavers.ALL, Leavers.ALL_AT_ONCE):
            assert signs.is_full or (node.stance.full_ticks <= RESTING_TICKS and signs.holds_any)
        if signs.reach.is_cut_off:
            assert orders.doors is not Doors.BOTH and orders.leavers is not Leavers.SPARE
        if signs.reach is not Reach.MAJORITY:
            assert not (orders.health.prompt or orders.may_lead)
        if orders.doors is Doors.BOTH:
            assert orders.leavers is Leavers.NONE

    cluster.outage_ends = 0
    for node in cluster.nodes:
        node.faults = dict.fromkeys(node.faults, 0)
    list(cluster.run(max(node.behind for node in cluster.nodes) // 10 + STEADY_TICKS + 2))
    for node in cluster.run(RESTING_TICKS):
        assert (node.orders.doors, node.orders.leavers) == (Doors.BOTH, Leavers.NONE)
    assert all(node.orders.health.has_room and node.orders.may_lead for node in cluster.nodes)


@pytest.mark.parametrize("seed", SEEDS)
def test_while_no_node_can_record_every_one_takes_feeders_whatever_came_before(seed):
    cluster = Cluster(seed)
    list(cluster.run(500, faults_a_tick=0.02))
    cluster.outage_ends = cluster.tick + 1000
    for node in cluster.nodes:
        node.faults = {name: end for name, end in node.faults.items() if name in ("stall", "slow")}
    list(cluster.run(RESTING_TICKS))

    for node in cluster.run(200):
        assert (node.orders.doors, node.orders.leavers) == (Doors.BOTH, Leavers.NONE)
        assert node.orders.in_order


def test_a_node_that_alone_is_behind_sends_on_only_spare_feeders_and_waits_to_be_prompt():
    cluster = Cluster(0)
    list(cluster.run(200))
    (victim := cluster.nodes[0]).faults["stall"] = cluster.tick + 61

    orders = [node.orders for node in cluster.run(120) if node is victim]

    closed = [tick for tick, each in enumerate(orders) if each.doors is Doors.NEITHER]
    assert closed == [*range(HOPELESS_TICKS, 60 + 4 + STEADY_TICKS)]
    assert {each.leavers for each in orders} == {Leavers.NONE, Leavers.SPARE}
    assert not any(each.in_order for each in orders[STALLED_TICKS:])


@pytest.mark.parametrize(("peers_stall", "in_order"), [(50, False), (1400, True)])
def test_a_long_stall_is_gone_through_in_order_only_if_the_peers_had_it_too(peers_stall, in_order):
    """They lag as it returns, as they do during an election."""
    own = peer = Stance()
    for tick in range(-1600, 1):
        peer, told = step(peer, Signs(ticks_behind=max(tick + peers_stall, 0)))
        flowing = told.health.flowing_ticks
        own, orders = step(own, Signs(ticks_behind=max(tick + 1400, 0), most_flowing_ticks=flowing))
    assert orders.in_order == in_order
