"""Nodes that start together load their code in order of urgency."""

import asyncio
from types import SimpleNamespace

import pytest

from skywatch.cluster.config import Machine
from skywatch.cluster.planning.plan import plan
from skywatch.cluster.supervision.turns import LONGEST_DEFERRAL_S, LONGEST_TURN_S, Turns, rank_of
from tests.storage.log.fake import now, simulate


def launch_times(ranks, load_s, asked_for=(), late_until_s=0):
    """When each node begins to load, on two cores."""
    turns, began = Turns(2, SimpleNamespace(is_claimed=lambda: now() < late_until_s)), {}

    async def node(name):
        go = asyncio.Event()
        if name in asked_for:
            go.set()
        async with turns.take(ranks[name], go) as end_turn:
            began[name] = now()
            await asyncio.sleep(load_s)
            end_turn()
            await asyncio.sleep(100)

    async def scenario(_world):
        await asyncio.gather(*map(node, ranks))

    simulate(scenario, 0)
    return began


def test_the_path_of_a_verdict_is_up_before_any_standby():
    layout = plan([Machine(name, name, 7400) for name in "abc"], 10)
    began = launch_times({node.name: rank_of(layout, node) for node in layout.nodes[::-1]}, 1)
    assert began["storage-0"] < began["ingest-0"] < began["gateway-0"] < began["scorer-0b"]
    assert max(began.values()) == (len(layout.nodes) - 1) // 2


def test_stuck_nodes_hold_up_the_next_only_briefly_and_one_asked_for_not_at_all():
    began = launch_times({"a": 0, "b": 0, "c": 1, "d": 2}, 60, asked_for="d")
    assert began == {"a": 0, "b": 0, "c": LONGEST_TURN_S, "d": 0}


@pytest.mark.parametrize(("late_s", "waited_s"), [(12, 12), (1000, LONGEST_DEFERRAL_S)])
def test_only_urgent_nodes_load_while_verdicts_are_late(late_s, waited_s):
    layout = plan([Machine(name, name, 7400) for name in "abc"], 10)
    names = "gateway-0", "calibrator-a", "archiver-a", "learner-b", "dispatcher-b"
    ranks = {name: rank_of(layout, layout.node(name)) for name in names}
    began = launch_times(ranks, 1, asked_for=["dispatcher-b"], late_until_s=late_s)
    assert [began[name] for name in names] == pytest.approx([0, 0, waited_s, waited_s, 0], abs=1.1)
