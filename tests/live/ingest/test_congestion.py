"""Which lags pass for a queue on the way to a node."""

from unittest import mock

import numpy as np
import pytest

from skywatch.core.intake.records import BACKLOG, CLOCKED, RECEPTION
from skywatch.live.ingest.congestion import Congestion
from skywatch.live.ingest.connections import Sweep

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
    for second in (101, 102):
        congestion.note(copies((range(4, 8), 0)), second, Sweep([], plain=tuple(links)))
    assert bool(congestion.lasted_s) == is_congested


@pytest.mark.xfail(reason="delay-not-shown", strict=True, raises=AssertionError)
def test_a_crowd_with_no_counters_whose_flow_falls_to_a_third_may_be_behind_a_queue():
    congestion = Congestion()
    for second in range(100, 170):
        congestion.note(copies(([*range(40)] * (30 if second < 160 else 10), 0)), second)
    assert congestion.lasted_s
