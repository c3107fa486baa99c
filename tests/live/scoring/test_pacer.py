import math
import random
from itertools import pairwise

import numpy as np
import pytest

from skywatch.core.intake.records import RECEPTION, empty_batch
from skywatch.formats.tick import Consumed
from skywatch.live.scoring.pacer import (
    BACKLOG_RECEPTIONS,
    GATHERING_S,
    PATIENCE_S,
    STRIDE_S,
    THAW_PAUSE_S,
    Cut,
    Pacer,
)


def run(*logs, until_s=30.0, says=lambda clock: None):
    """Each log is a list of (arrival, through). Returns (clock, step) for every tick.

    `says` gives the time of the newest reception that the last log's node tells of, if any.
    """
    pacer = Pacer(0.0, dict.fromkeys(range(len(logs)), Consumed()))
    offered, ticks = [0] * len(logs), []
    for clock in (step / 100 for step in range(round(until_s * 100))):
        for ingest, log in enumerate(logs):
            while offered[ingest] < len(log) and pacer.has_room(ingest):
                arrival, through = log[offered[ingest]]
                if arrival > clock:
                    break
                offered[ingest] += 1
                pacer.offer(ingest, Cut(offered[ingest], through, through, empty_batch()), clock)
        if newest := says(clock):
            pacer.expect(len(logs) - 1, newest, clock)
        if step := pacer.step(clock):
            ticks.append((clock, step))
    return ticks


def log(arrival=lambda through: through, first=1, last=200):
    return [(arrival(tick / 10), tick / 10) for tick in range(first, last + 1)]


def lags_s(ticks, since_s=0.0):
    return [clock - step.now for clock, step in ticks if clock > since_s]


def taken(ticks):
    return sum(len(step.cuts) for _, step in ticks)


def test_a_log_that_is_steadily_a_little_late_is_waited_for():
    ticks = run(log(), log(lambda through: through + 0.7))
    assert all(read.through == step.now for _, step in ticks for read in step.consumed.values())


def test_a_log_that_trickles_ever_later_is_passed_over():
    ticks = run(log(), log(lambda through: through * 1.4), until_s=20)
    assert max(lags_s(ticks)) < PATIENCE_S + 0.3
    assert max(lags_s(ticks, since_s=6)) < 0.05


def test_a_stalled_log_is_passed_over_once_then_taken_and_waited_for_again():
    late = log(lambda through: 12.0 if 5 < through < 12 else through + 0.3 * (through > 15))
    ticks = run(log(), late)
    assert taken(ticks) == 400
    assert max(clock - step.now for clock, step in ticks if 6.3 < clock < 12) < 0.05
    assert min(lags_s(ticks, since_s=16)) > 0.25


def stalled(since_s, until_s):
    return log(lambda through: until_s if since_s < through < until_s else through, last=300)


def test_a_slow_log_is_waited_for_while_its_node_tells_of_receptions():
    ticks = run(
        log(last=300), stalled(5, 11), says=lambda clock: 5.3 < clock < 11 and min(clock, 7)
    )
    assert all(read.through == step.now for _, step in ticks for read in step.consumed.values())


def test_a_thawed_node_is_waited_for_until_its_backlog_is_recorded():
    ticks = run(log(last=300), stalled(2, 16), says=lambda clock: 12 < clock < 16 and clock)
    assert max(clock - step.now for clock, step in ticks if 3.3 < clock < 12) < 0.05
    assert not [step for clock, step in ticks if 12.05 < clock < 16]
    assert max(lags_s(ticks, since_s=16.5)) < 0.05


def test_a_thawed_backlog_goes_into_one_tick_however_slowly_it_is_recorded():
    pacer = Pacer(15.0, {0: Consumed(1, 15.0), 1: Consumed(1, 0.0)})
    for number in range(2, 22):
        through, clock = 15 + number / 10, 15 + number / 5
        pacer.expect(1, clock, clock)
        pacer.offer(0, Cut(number, through, through, empty_batch()), clock)
        pacer.offer(1, Cut(number, through, through, empty_batch(), thawing=number < 21), clock)
        step = pacer.step(clock)
        assert (step is None) == (number < 21)
    assert step.consumed[1].number == 20 and step.now <= 15 + STRIDE_S


def test_a_very_long_backlog_is_given_in_parts_while_time_stands_still():
    pacer = Pacer(15.0, {0: Consumed(1, 15.0), 1: Consumed(1, 0.0)})
    third = empty_batch()._replace(receptions=np.zeros(BACKLOG_RECEPTIONS // 3 + 1, RECEPTION))
    steps = []
    for number in range(2, 20):
        through = 15 + number / 10
        pacer.offer(0, Cut(number, through, through, empty_batch()), through)
        pacer.offer(1, Cut(number, through, through, third, thawing=True), through)
        steps += iter(lambda clock=through: pacer.step(clock), None)
    assert [(step.now, len(step.cuts)) for step in steps] == [(15.0, 3)] * 6


def test_time_stands_still_for_a_backlog_whose_first_word_came_late():
    pacer = Pacer(20.0, {0: Consumed(200, 20.0), 1: Consumed(1, 0.0)})
    pacer.offer(1, Cut(2, 15.1, 15.1, empty_batch(), thawing=True), 20.1)
    pacer.offer(0, Cut(201, 20.1, 20.1, empty_batch()), 20.1)
    assert pacer.step(20.1) is None


def test_the_backlogs_of_nodes_that_were_frozen_together_go_into_one_tick():
    pacer, steps = Pacer(1.0, dict.fromkeys(range(2), Consumed(10, 1.0))), []
    for number in range(11, 60):
        clock = 15 + number / 10
        for ingest, thawed_s in enumerate([17.0, 19.0]):
            pacer.offer(ingest, Cut(number, clock, clock, empty_batch(), clock < thawed_s), clock)
        steps += iter(lambda clock=clock: pacer.step(clock), None)
    assert [read.number for read in steps[0].consumed.values()] == [19, 39]


def test_a_node_that_dies_in_the_middle_of_its_backlog_is_not_waited_for_long():
    pacer = Pacer(15.0, {0: Consumed(1, 15.0), 1: Consumed(1, 0.0)})
    pacer.offer(0, Cut(2, 15.1, 15.1, empty_batch()), 15.1)
    pacer.offer(1, Cut(2, 15.1, 15.1, empty_batch(), thawing=True), 15.1)
    resumed = next(tenths / 10 for tenths in range(151, 300) if pacer.step(tenths / 10))
    assert resumed == pytest.approx(15.1 + THAW_PAUSE_S, abs=0.3)


def test_a_node_that_never_stops_thawing_costs_one_wait():
    pacer, lags = Pacer(15.0, {0: Consumed(150, 15.0), 1: Consumed(1, 0.0)}), []
    for number in range(151, 900):
        clock = number / 10
        pacer.offer(0, Cut(number, clock, clock, empty_batch()), clock)
        if number % 26 == 0:
            pacer.offer(1, Cut(number, clock, clock, empty_batch(), thawing=True), clock)
        while pacer.step(clock):
            pass
        lags.append(clock - pacer.now)
    assert max(lags[:200]) > 10 and max(lags[200:]) < 3


def standing_by(last_batch):
    """Log 1 and the shard's writer stop at 5 s, and log 0 goes on for 1.2 s more."""
    pacer = Pacer(4.9, dict.fromkeys(range(2), Consumed(49, 4.9)))
    pacer.offer(1, Cut(50, 5.0, 5.0, last_batch), 5.0)
    for number in range(50, 63):
        pacer.offer(0, Cut(number, number / 10, number / 10, empty_batch()), number / 10)
    return [*iter(lambda: pacer.step(6.2), None)]


def test_a_standby_that_takes_over_does_not_wait_again_for_a_log_that_it_saw_stall():
    assert standing_by(empty_batch())[-1].now == 6.2


def test_the_engine_is_told_where_a_log_broke_off_unless_its_feeders_had_left():
    busy = empty_batch()._replace(receptions=np.zeros(1, RECEPTION))
    assert [step.stalled_at for step in standing_by(busy)] == [-math.inf, 5.0, 5.0]
    assert {step.stalled_at for step in standing_by(empty_batch())} == {-math.inf}


def test_a_node_that_talks_but_never_records_costs_one_wait():
    ticks = run(log(last=300), log(last=50), says=lambda clock: clock > 5.3 and clock)
    assert max(lags_s(ticks, since_s=5 + 1.25 * GATHERING_S + 0.5)) < 0.05


def test_a_node_that_falls_silent_while_it_is_late_is_passed_over():
    ticks = run(log(), log(last=50), says=lambda clock: 5.3 < clock < 7 and clock)
    assert max(lags_s(ticks, since_s=7 + PATIENCE_S + 0.2)) < 0.05


def test_receptions_that_were_overtaken_long_ago_are_not_waited_for():
    ticks = run(log(last=300), stalled(2, 16), says=lambda clock: 12 < clock < 16 and 2.6)
    assert max(lags_s(ticks, since_s=3.3)) < 0.05
    assert len([step for clock, step in ticks if 12 < clock < 16]) > 35


def test_no_log_is_passed_over_in_a_backlog_that_is_read_at_different_speeds():
    ticks = run(log(lambda _: 20.0), log(lambda through: 20 + through / 4))
    assert all(read.through == step.now for _, step in ticks for read in step.consumed.values())
    assert ticks[-1][1].now == 20


def test_an_outage_is_crossed_in_one_tick_and_a_backlog_in_strides():
    both = log(last=10) + log(lambda _: 2.0, first=864_000, last=864_050)
    nows = [step.now for _, step in run(both, both) if step.now > 1]
    assert len(nows) <= 6 and nows[0] <= 86_400 + STRIDE_S and nows[-1] == 86_405


def test_after_an_outage_a_log_that_was_passed_over_is_waited_for_again():
    first = log(lambda through: through if through < 2.25 else max(through, 12.0))
    second = log(lambda through: through if through < 2.05 else max(through, 14.2))
    after = [step for clock, step in run(first, second) if clock > 11]
    assert after and not any(r.through < step.now for step in after for r in step.consumed.values())


def restarted(back_s, in_flight_s=None):
    """Storage fails at 2 s and the node at 4 s. It comes back with what it held on its disk."""
    in_flight = [(in_flight_s, 2.1)] if in_flight_s else []
    return [*log(last=20), *in_flight, (back_s, 4.0), *log(first=round(back_s * 10) + 1, last=300)]


@pytest.mark.parametrize("apart_s", [0, 2.8, 4.3, 7])
@pytest.mark.parametrize("in_flight_s", [None, 9.0])
def test_after_an_outage_logs_that_return_an_election_apart_are_waited_for(apart_s, in_flight_s):
    ticks = run(restarted(12.5, in_flight_s), restarted(12.5 + apart_s))
    for (_, before), (_, step) in pairwise(ticks):
        assert all(cut.begins > before.now for cut in step.cuts)
    assert max(lags_s(ticks, since_s=12.5 + apart_s + 0.5)) < 0.05


def held_up(back_s):
    """No commit lands from 2 s on. Then the one in flight does, and one for all that waited."""
    return [*log(last=20), (back_s, 2.1), *log(first=round(back_s * 10), last=300)]


@pytest.mark.parametrize("apart_s", [0, 1.2, 2.3, 6])
def test_after_a_short_outage_too_the_logs_are_waited_for(apart_s):
    late = held_up(4.5 + apart_s)
    late.insert(21, (4.5 + apart_s, 2.2))
    ticks = run(held_up(4.5), late)
    for (_, before), (_, step) in pairwise(ticks):
        assert all(cut.begins > before.now for cut in step.cuts)


def test_a_dead_log_is_soon_passed_over_though_a_live_one_changed_lanes():
    ticks = run(held_up(3.2), log(last=20))
    assert max(lags_s(ticks)) < 1.3 + PATIENCE_S


def test_after_an_outage_a_log_that_never_returns_costs_one_wait():
    ticks = run(restarted(12.5), log(last=20))
    assert max(lags_s(ticks, since_s=12.5 + PATIENCE_S + GATHERING_S + 0.5)) < 0.05


def test_a_log_that_died_long_before_an_outage_costs_no_wait():
    ticks = run([*log(last=100), *log(first=200, last=300)], log(last=20))
    assert max(lags_s(ticks, since_s=20)) < 0.05


def test_a_dead_log_costs_a_short_wait_if_only_the_shard_was_away():
    ticks = run(log(lambda through: through if through < 2 else max(through, 12.0)), log(last=10))
    assert max(lags_s(ticks, since_s=12 + 10 / 4 + 0.3)) < 0.05


def test_a_returning_log_is_drained_though_the_only_live_one_has_died():
    ticks = run(log(last=100), log(lambda through: through if through < 2 else max(through, 12.0)))
    assert taken(ticks) == 300 and ticks[-1][1].now == 20


def test_a_log_far_in_the_future_cannot_drag_the_watermark_there():
    ahead = [(arrival, through + 300 * (through > 5)) for arrival, through in log()]
    ticks = run(log(lambda through: 12.0 if 8 < through < 12 else through), ahead)
    assert ticks[-1][1].now == 20


@pytest.mark.parametrize("seed", range(20))
def test_every_entry_is_taken_once_and_in_order(seed):
    chance = random.Random(seed)

    def stalling():
        entries, free = [], 0.0
        for tick in range(1, 150):
            free = max(free, tick / 10) + (chance.uniform(0, 4) if chance.random() < 0.02 else 0)
            if chance.random() < 0.8:
                entries.append((free, tick / 10))
        return [*entries, (50.0, 49.0)]

    logs = [stalling() for _ in range(3)]
    ticks = run(*logs, until_s=55)
    nows = [step.now for _, step in ticks]
    assert nows == sorted(nows)
    assert taken(ticks) == sum(map(len, logs))
    assert [read.number for read in ticks[-1][1].consumed.values()] == list(map(len, logs))
