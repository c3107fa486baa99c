"""Which lags pass for a queue on the way to a node."""

from unittest import mock

import numpy as np
import pytest

from skywatch.core.intake.records import BACKLOG, CLOCKED, RECEPTION
from skywatch.live.ingest.connections.connection import Sweep
from skywatch.live.ingest.delays.congestion import Congestion
from skywatch.live.ingest.delays.flows import Flows

LATE = CLOCKED | BACKLOG


def copies(*groups):
    """Each group is some receivers, and their copies' flags."""
    rows = [(receiver, flags) for receivers, flags in groups for receiver in receivers]
    receptions = np.zeros(len(rows), RECEPTION)
    receptions[["receiver", "flags"]] = rows
    return receptions


@pytest.mark.parametrize(
    ("groups", "is_congested"),
    [
        ([(range(11), LATE)], True),
        ([(range(10), LATE)], False),
        ([(range(40), LATE), (range(40), CLOCKED)], False),
        ([(range(40), BACKLOG)], False),
        ([([7] * 1000, LATE)], False),
    ],
    ids=["over a quarter", "no more", "a stall that is over", "bursts of no known age", "a spool"],
)
def test_it_takes_many_receivers_whose_counters_show_that_they_are_behind(groups, is_congested):
    congestion = Congestion()
    congestion.note(copies((range(40), CLOCKED)), 100.0)
    congestion.note(copies(*groups), 100.2)
    assert bool(congestion.lasted_s) == is_congested


def test_two_slow_feeders_are_no_congestion_even_on_a_node_that_has_no_others():
    congestion = Congestion()
    congestion.note(copies((range(2), LATE)), 100.0)
    assert not congestion.lasted_s


@pytest.mark.parametrize("then", [[], [(range(9), CLOCKED)]], ids=["silent", "prompt"])
def test_it_lasts_while_late_copies_keep_coming(then):
    congestion = Congestion()
    for second in range(100, 111):
        congestion.note(copies((range(9 * (1 - second % 2)), LATE)), second)
        assert congestion.lasted_s == second - 97.5
    congestion.note(copies(*then), 113.0)
    assert not congestion.lasted_s


@pytest.mark.parametrize(("unheard_s", "is_congested"), [(3, True), (10, False)])
def test_a_missing_packet_counts_only_while_its_feeder_answers_probes(unheard_s, is_congested):
    links = [
        mock.Mock(sender=n, closed=False, has_hole=True, unheard_s=unheard_s) for n in range(4)
    ]
    congestion = Congestion()
    congestion.note(copies((range(8), 0)), 100.0)
    sweep = Sweep([], plain=tuple(links), receivers=np.arange(4))
    for second in (101, 102):
        congestion.note(copies((range(4, 8), 0)), second, sweep)
    assert bool(congestion.lasted_s) == is_congested


def behind(share, flags=0, rate=40.0, every=1, seconds=300):
    """The ticks' times at which a node is behind, if 40 feeds send `share(time)` of their `rate`.

    Each writes at `every` so many ticks.
    """
    congestion, flows, rng, times = Congestion(), Flows(), np.random.default_rng(0), []
    unsent = np.zeros(40, np.int64)
    for tick in range(5 * seconds):
        unsent += rng.poisson(rate * share(now := tick / 5) / 5, 40)
        frames = unsent * (tick % every == 0)
        unsent -= frames
        heard = copies((np.flatnonzero(frames), flags))
        congestion.note(heard, now, None, flows.collapsed(frames, now))
        times += [now] * bool(congestion.lasted_s)
    return times


@pytest.mark.parametrize("every", [1, 5])
def test_a_crowd_with_no_counters_is_behind_from_when_its_flow_collapses_until_it_is_made_up(every):
    """A queue that drops nothing gives these bytes, and so does a sky that empties and fills."""
    times = behind(
        lambda now: 1 / 3 if 60 <= now < 90 else 3 if 90 <= now < 100 else 1, every=every
    )

    assert 60 < times[0] <= 63 and 90 < times[-1] < 100
    assert len(times) == round(5 * (times[-1] - times[0])) + 1


def test_a_lower_flow_becomes_the_usual_one():
    assert 200 < behind(lambda now: 1 / 3 if now > 100 else 1, seconds=400)[-1] < 240


@pytest.mark.parametrize(
    ("share", "crowd"),
    [
        (lambda now: 1 / 3 if now > 60 else 1, {"flags": CLOCKED}),
        (lambda now: 1 / 3 if now > 60 else 1, {"rate": 5.0}),
        (lambda now: 0 if 60 < now < 90 or now > 150 else 1, {}),
        (lambda now: 100 if 10 < now < 13 else 1, {}),
        (lambda now: 1 - now / 600, {}),
        (lambda now: 0.6 if now > 60 else 1, {}),
        (lambda _: 1, {"rate": 16.0}),
        (lambda _: 1, {"every": 10}),
    ],
    ids=["counters", "few aircraft", "silence", "a backlog", "dusk", "a dip", "chance", "batches"],
)
def test_what_is_no_collapse(share, crowd):
    assert not behind(share, **crowd)
