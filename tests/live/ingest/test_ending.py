"""A node's way to its end, under random signs."""

import math
import random

import pytest

from skywatch.live.ingest.ending import STOP_S, Phase, Remains
from skywatch.live.ingest.stance import TICK_S, Doors, Leavers, Signs, Stance, step

REASONS = "told", "failed", "removed"


def story(seed):
    """Yields each tick's remains, phase and orders. Each reason to end may come, and then stays."""
    draw, stance = random.Random(seed), Stance()
    comes = {reason: draw.choice([math.inf, draw.uniform(0, 200)]) for reason in REASONS}
    chances = {name: draw.choice([0, 0.05, 0.95, 1]) for name in Remains._fields[4:]}
    for time in (tick * TICK_S for tick in range(2000)):
        remains = Remains(
            time,
            comes["told"] if time >= comes["told"] else math.inf,
            has_failed=time >= comes["failed"],
            is_leaving=time >= comes["removed"],
            **{name: draw.random() < chance for name, chance in chances.items()},
        )
        stance, orders = step(stance, Signs(remains=remains))
        yield remains, stance.ending.phase, orders
        if stance.ending.phase is Phase.ENDED:
            return


@pytest.mark.parametrize("first", range(0, 400, 100))
def test_a_node_ends_in_time_and_never_with_more_to_lose_than_it_must(first):
    reached = set()
    for seed in range(first, first + 100):
        for remains, phase, orders in story(seed):
            reached.add(phase)
            assert (phase is Phase.SERVING) != (remains.must_end or remains.is_leaving), seed
            assert remains.uptime < remains.told_at + STOP_S + 2 * TICK_S, seed
            if phase is not Phase.SERVING:
                assert orders.doors is Doors.NEITHER, seed
                assert orders.leavers in (Leavers.ALL, Leavers.ALL_AT_ONCE), seed
            if phase is Phase.DRAINED:
                assert remains.is_recorded and not (remains.has_feeders or remains.may_admit), seed
            if phase is Phase.ENDED and remains.uptime <= remains.told_at + STOP_S:
                assert remains.must_end and remains.strangers_are_held, seed
                assert remains.is_recorded or remains.is_held, seed
                assert not (remains.has_feeders and remains.can_read), seed
    assert reached == {*Phase}
