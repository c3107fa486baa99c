"""An ingest node whose clock is wrong for a while costs next to nothing more than its freeze does.

`python -m benchmarks.wrong_stamps FIRST LAST` runs more seeds.
"""

import numpy as np
import pytest

from skywatch.core.engine.restamping import Restamp, early_sweeps, restamped
from skywatch.core.intake.clock import COUNTS_PER_S
from skywatch.core.intake.records import CLOCKED, RECEPTION, empty_batch
from skywatch.core.model.radios import unknown_radios
from skywatch.formats.receptions import numbered
from tests.core.engine.wrong_stamps import GAINS, WRONG, count, draw, with_running_clocks

NOW, ZERO = 1_800_000_000.0, 1_799_999_000.0


@pytest.mark.parametrize("seed", [1, 5, 7, 14, 17, 19, 20, 30])
def test_wrong_stamps_move_no_zero_and_double_no_verdict(seed):
    found, control = count(draw(seed)), count(with_running_clocks(draw(seed)))
    assert not {name: found[name] for name in WRONG if found[name]}
    assert not {name: found[name] for name in GAINS if found[name] < 0.98 * control[name]}


def stamps_after_mending(stamp, sent, earlier=()):
    """Of one sweep, with a receiver for each time by its zero, and one with no counter."""
    radios, copies = unknown_radios(len(sent) + 1), np.zeros(len(sent) + 1, RECEPTION)
    radios["zero"][:-1], radios["zero_ends"][:-1] = ZERO, NOW + 300
    copies["receiver"], copies["server_time"] = range(len(copies)), stamp
    copies["clock"][:-1], copies["flags"][:-1] = (np.array(sent) - ZERO) * COUNTS_PER_S, CLOCKED
    restamps = early_sweeps([copies], radios, NOW, earlier)
    mended = restamped(empty_batch()._replace(receptions=copies), radios, restamps).receptions
    assert set(copies["server_time"]) == {stamp}, "a tick may be run again on the same batch"
    return set(mended["server_time"].round(2))


def test_a_sweep_that_most_zeros_belie_is_dated_by_them():
    assert stamps_after_mending(NOW - 9, [NOW - 3, NOW - 2.5, NOW - 2.5, NOW - 9.5]) == {NOW - 2.5}


def test_counters_that_leap_in_a_held_up_log_move_nothing_unless_they_are_the_most():
    assert stamps_after_mending(NOW - 9, [NOW - 1, NOW - 1, NOW - 9, NOW - 9]) == {NOW - 9}


@pytest.mark.parametrize(
    ("ingest", "stamp", "mended"), [(0, -9, -1), (0, -8.5, -0.5), (0, -1, -1), (1, -9, -9)]
)
def test_a_sweep_with_no_counter_is_as_far_out_as_its_node_just_was(ingest, stamp, mended):
    earlier = [Restamp(ingest, NOW - 9, NOW - 1)]
    assert stamps_after_mending(NOW + stamp, [], earlier) == {NOW + mended}


def test_one_counter_is_believed_only_if_it_makes_the_log_prompt():
    assert stamps_after_mending(NOW - 9, [NOW - 0.5]) == {NOW - 0.5}
    assert stamps_after_mending(NOW - 9, [NOW - 4]) == {NOW - 9}


def test_one_counter_that_leaps_in_a_backlog_moves_nothing():
    radios, copies = unknown_radios(1), np.zeros(16, RECEPTION)
    radios["zero"], radios["zero_ends"] = ZERO, NOW + 300
    copies["server_time"], copies["flags"] = np.arange(NOW - 8, NOW, 0.5), CLOCKED
    copies["clock"] = (copies["server_time"] + 6 - ZERO) * COUNTS_PER_S
    assert early_sweeps([copies[3:4]], radios, NOW, []), "alone, it passes for a woken node's"
    assert not early_sweeps([copies[3:4]], radios, NOW, [], is_behind=True)
    assert not early_sweeps([copies[:8], copies[8:]], radios, NOW, [])


def entry_of_two_sweeps(early_s, delay_s=0.0):
    """In a log's order. Each receiver's zero and delay put its copies that much later."""
    radios, copies = unknown_radios(len(early_s)), np.zeros((2, len(early_s)), RECEPTION)
    radios["zero"], radios["zero_ends"], radios["delay_s"] = ZERO, NOW + 300, delay_s
    radios["connection"], copies["flags"], copies["receiver"] = 0, CLOCKED, range(len(early_s))
    copies["server_time"] = [[NOW - 1.7], [NOW - 1.5]]
    copies["clock"] = (copies["server_time"] + early_s - delay_s - ZERO) * COUNTS_PER_S
    return numbered(copies.ravel(), 0), radios


@pytest.mark.parametrize(("early", "moved"), [(1, 0), (5, 0), (15, 2)])
def test_the_receivers_of_a_sweep_vote_together_though_its_entry_has_another(early, moved):
    copies, radios = entry_of_two_sweeps(1.0 * (np.arange(20) < early))
    assert len(early_sweeps([copies], radios, NOW, [])) == moved


@pytest.mark.parametrize(("connection", "moved"), [(0, 2), (1, 0)])
def test_copies_that_come_by_a_faster_path_show_no_wrong_clock(connection, moved):
    """A spare connection's entries have just those."""
    copies, radios = entry_of_two_sweeps(np.ones(20), delay_s=1.0)
    copies["connection"] = connection
    assert len(early_sweeps([copies], radios, NOW, [])) == moved


def test_sweeps_with_no_vote_are_not_moved_for_ever():
    radios, copies = unknown_radios(1), np.zeros(1, RECEPTION)
    restamps = [Restamp(0, NOW - 1, NOW)]
    for now in NOW + np.arange(0.2, 5, 0.2):
        copies["server_time"] = now - 1
        restamps = early_sweeps([copies], radios, now, restamps)
    assert not restamps


def test_late_zeros_move_no_stamp_of_a_prompt_log():
    assert stamps_after_mending(NOW - 0.3, [NOW] * 5) == {NOW - 0.3}


def test_late_zeros_put_nothing_in_the_future():
    assert stamps_after_mending(NOW - 1, [NOW + 0.3] * 5) == {NOW - 1}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="paused-guest-misdates")
@pytest.mark.parametrize("seed", [15, 24])
def test_nothing_is_misdated_if_a_woken_node_first_reads_feeds_with_no_counter(seed):
    found = count(draw(seed))
    assert not (found["spare"] or found["early"])
