import itertools
import random

import numpy as np
import pytest

from skywatch.cluster.logs import Shard
from skywatch.core.intake.records import BACKLOG, RECEPTION, empty_batch
from skywatch.formats.receptions import Header, encode_entry
from skywatch.formats.tick import Consumed
from skywatch.live.scoring.inputs import read_slice
from skywatch.live.scoring.pacer import (
    BACKLOG_RECEPTIONS,
    GRACE_S,
    LONG_GRACE_S,
    STRIDE_S,
    Pacer,
    Slice,
)


def run(
    *logs, until_s=30.0, paused=lambda clock: False, receptions=0, machines="", told=(), busy=0.0
):
    """Each log is a list of (arrival, through). Returns (clock, input) for every tick.

    The first one's node says that it is stalled from the first time of `told` to the second.
    A tick takes `busy` seconds for each second that it advances.
    """
    pacer = Pacer(0.0, dict.fromkeys(range(len(logs)), Consumed()))
    pacer.domains = dict(enumerate(machines))
    batch = empty_batch()._replace(receptions=np.zeros(receptions, RECEPTION))
    offered, ticks, free_at = [0] * len(logs), [], 0.0
    for clock in (step / 100 for step in range(round(until_s * 100))):
        if paused(clock):
            continue
        if told and told[0] <= clock < told[1]:
            pacer.note_stalled(0, clock)
        for ingest, log in enumerate(logs):
            while offered[ingest] < len(log) and pacer.has_room(ingest):
                arrival, through = log[offered[ingest]]
                if arrival > clock:
                    break
                offered[ingest] += 1
                pacer.offer(ingest, Slice(offered[ingest], through, through, batch), clock)
        before = pacer.now
        if clock >= free_at and (due := pacer.step(clock, clock)):
            ticks.append((clock, due))
            free_at = clock + busy * (due.now - before)
    return ticks


def log(arrival=lambda through: through, last_s=20):
    return [(arrival(tick / 5), tick / 5) for tick in range(1, last_s * 5 + 1)]


def stalled(since_s, until_s, last_s=20):
    return log(lambda through: until_s if since_s < through < until_s else through, last_s)


def longest_lag_s(ticks, since_s=0.0):
    return max(clock - due.now for clock, due in ticks if clock > since_s)


def taken(ticks):
    return sum(len(due.slices) for _, due in ticks)


def is_whole(due):
    return all(read.through >= due.now - 1e-3 for read in due.consumed.values())


def test_a_log_that_is_within_the_grace_is_waited_for():
    ticks = run(log(), log(), log(lambda through: through + GRACE_S - 0.05))
    assert len(ticks) == 100 and all(is_whole(due) for _, due in ticks)


def test_a_log_that_trickles_ever_later_is_passed_over():
    ticks = run(log(), log(lambda through: through * 1.4), until_s=20)
    assert longest_lag_s(ticks) < GRACE_S + 0.02
    assert longest_lag_s(ticks, since_s=2) < 0.02


def test_a_stalled_log_costs_one_grace_and_is_awaited_again_once_it_has_caught_up():
    late = log(lambda through: 12.0 if 5 < through < 12 else through + 0.1 * (through > 15))
    ticks = run(log(), late)
    assert taken(ticks) == 200
    assert sum(clock - due.now > 0.02 for clock, due in ticks if clock < 15) <= 2
    assert all(is_whole(due) for clock, due in ticks if clock > 12)
    partial = [due.now for _, due in ticks if due.lagging]
    assert (partial[0], partial[-1]) == pytest.approx((7.2, 11.8))


@pytest.mark.parametrize(("machines", "lagging"), [("abcc", 1), ("abcb", 2)])
def test_logs_that_stop_count_once_for_each_machine(machines, lagging):
    ticks = run(log(), log(), log(last_s=5), log(last_s=5), until_s=20, machines=machines)
    assert max(due.lagging for _, due in ticks) == lagging


def is_in_order(ticks):
    return all(each.through > due.now - 1.1 for _, due in ticks for each in due.slices)


def test_an_idle_log_does_not_hurry_the_shard_past_those_that_go_through_an_outage():
    in_order = log(lambda through: max(through, 10 + through / 2))
    ticks = run(in_order, in_order, stalled(0, 10))
    assert taken(ticks) == 300 and is_in_order(ticks)


RESTARTED = [(through, through) for _, through in log(last_s=130) if not 5 < through < 100]


@pytest.mark.parametrize("third", [RESTARTED, log(last_s=5)], ids=["restarted", "dead"])
def test_a_restarted_log_does_not_either_though_the_other_resumes_later(third):
    in_order = log(lambda at: at if at <= 5 else max(at, 102 + at / 10), 130)
    ticks = run(in_order, RESTARTED, third, until_s=130)
    assert is_in_order(ticks) and longest_lag_s(ticks, since_s=116) < 0.02


def test_a_log_that_resumes_ten_seconds_after_a_restarted_one_is_awaited_if_its_node_is_heard():
    """One that is passed over gets a second look: see test_second_looks.py."""
    in_order = log(lambda at: at if at <= 5 else max(at, 110 + at / 10), 130)
    assert is_in_order(run(in_order, RESTARTED, RESTARTED, until_s=130, told=(100, 110)))
    unheard = run(in_order, RESTARTED, RESTARTED, until_s=130)
    assert longest_lag_s(unheard, since_s=107) < GRACE_S + 0.02


@pytest.mark.parametrize(("told_until", "passed_by"), [(101, 107), (130, 119)])
def test_a_node_that_says_it_is_stalled_is_not_awaited_for_good(told_until, passed_by):
    ticks = run(log(last_s=5), RESTARTED, RESTARTED, until_s=130, told=(100, told_until))
    assert longest_lag_s(ticks, since_s=passed_by) < GRACE_S + 0.02


def test_a_node_that_says_it_is_stalled_while_the_shard_goes_on_costs_one_grace():
    assert longest_lag_s(run(log(last_s=5), log(), until_s=20, told=(5, 20))) < GRACE_S + 0.02


@pytest.mark.parametrize("arrival", [lambda _: 1000, lambda at: 95 + 2 * at], ids=["dead", "slow"])
def test_a_log_that_does_not_gain_on_the_clock_after_an_outage_is_passed_over(arrival):
    behind = log(lambda at: at if at <= 5 else arrival(at), 130)
    ticks = run(behind, RESTARTED, RESTARTED, until_s=130)
    assert longest_lag_s(ticks, since_s=105) < GRACE_S + 0.02


@pytest.mark.parametrize("busy", [0.0, 0.3, 0.5, 0.7])
@pytest.mark.parametrize("speed", [1.0, 1.1])
def test_a_busy_shard_that_starts_late_does_not_stay_late_for_a_slow_log(speed, busy):
    slow, prompt = log(lambda at: 9.6 + at / speed, 70), log(last_s=70)
    ticks = run(slow, prompt, prompt, until_s=70, paused=lambda clock: clock < 10, busy=busy)
    assert longest_lag_s(ticks, since_s=55) < 1


@pytest.mark.parametrize("busy", [0.0, 0.3, 0.5, 0.7])
def test_a_busy_shard_passes_over_no_log_that_gains_on_the_clock(busy):
    gaining, prompt = log(lambda at: max(at, 19.6 + at / 2.5), 70), log(last_s=70)
    ticks = run(gaining, prompt, prompt, until_s=70, paused=lambda clock: clock < 20, busy=busy)
    assert is_in_order(ticks)


def test_after_an_outage_a_log_is_awaited_longer_but_not_for_good_if_the_other_is_idle():
    pacer = Pacer(0.0, {0: Consumed(), 1: Consumed()})
    for clock in (20 + step / 5 for step in range(50)):
        pacer.offer_watermark(1, 0, clock, clock)
        if pacer.step(clock, clock):
            break
    assert 24.5 < clock < 25.5


def test_a_standby_with_an_idle_shards_old_tick_waits_no_longer_for_a_dead_log():
    live = [(through, through) for _, through in log(last_s=40) if through >= 30]
    ticks = run(live, live, [], until_s=40, paused=lambda at: at < 30)
    assert ticks[0][0] < 30.02 + LONG_GRACE_S


def test_time_goes_on_when_most_logs_stop():
    ticks = run(log(), log(last_s=5), log(last_s=5), until_s=20)
    assert longest_lag_s(ticks) < LONG_GRACE_S + 0.02
    assert longest_lag_s(ticks, since_s=7) < 0.02
    assert ticks[-1][1].lagging == 2


def test_a_backlog_is_spread_over_ticks_and_holds_up_no_live_input():
    ticks = run(log(last_s=60), stalled(5, 35, 60), until_s=61, receptions=5000)
    assert taken(ticks) == 600
    assert longest_lag_s(ticks, since_s=6) < 0.02
    sizes = [5000 * len(due.slices) for _, due in ticks]
    assert max(sizes) <= BACKLOG_RECEPTIONS + 5000 * 13
    assert not any(due.lagging for clock, due in ticks if clock > 40)


@pytest.mark.parametrize("old_per_s", [30_000, 150_000])
def test_a_backlog_mixed_into_live_entries_gives_way_to_a_slow_engine(old_per_s):
    """The engine does 120,000 receptions a second, and 60,000 live ones come."""
    pacer, clock, offered, lags_s = (
        Pacer(0.0, dict.fromkeys(range(3), Consumed())),
        0.0,
        [0] * 3,
        [],
    )
    while clock < 200:
        for ingest in range(3):
            while (through := (offered[ingest] + 1) / 5) <= clock and pacer.has_room(ingest):
                offered[ingest] += 1
                backlog = ingest == 0 and 10 < through < 20
                batch = empty_batch()._replace(receptions=np.zeros(4000 + backlog * old_per_s // 5))
                pacer.offer(ingest, Slice(offered[ingest], through, through, batch, backlog), clock)
        due = pacer.step(clock, clock)
        clock += sum(len(each.batch.receptions) for each in due.slices) / 120_000 if due else 0.01
        lags_s.append(clock - pacer.now)
    assert max(lags_s) < 2 and not pacer.lagging


@pytest.mark.parametrize(("old", "is_passed_over"), [(10, False), (60, True)])
def test_a_late_shard_puts_off_only_entries_that_are_mostly_old(old, is_passed_over):
    pacer, receptions = Pacer(0.0, dict.fromkeys(range(3), Consumed())), np.zeros(100, RECEPTION)
    for number, ingest in itertools.product(range(1, 31), range(3)):
        receptions["server_time"], receptions["flags"][:old] = number / 5, BACKLOG * (not ingest)
        header = Header((number - 1) / 5, number / 5, 0, len(receptions), backlog=not ingest)
        entry = encode_entry(header, empty_batch()._replace(receptions=receptions), 1)
        pacer.offer(ingest, read_slice(number, entry, Shard(0, 0, 1)), 0.0)
    ticks = [pacer.step(30.0, tick / 10) for tick in range(4)]
    assert any(due.consumed[0] != due.consumed[1] for due in ticks) == is_passed_over


def test_a_log_that_is_behind_goes_on_when_the_others_have_stopped():
    ticks = run(log(last_s=60), log(lambda through: max(through, 70), 80), until_s=81)
    assert taken(ticks) == 700 and ticks[-1][1].now == 80


def test_a_shard_that_catches_up_passes_over_no_log_though_they_are_read_at_different_speeds():
    slower = log(lambda through: max(through, 35.5 + through / 100) if through > 5 else through, 60)
    ticks = run(log(last_s=60), log(last_s=60), slower, until_s=61, paused=lambda at: 5 < at < 35)
    assert all(is_whole(due) for _, due in ticks)
    assert max(np.diff([due.now for _, due in ticks])) <= STRIDE_S + 0.21
    assert longest_lag_s(ticks, since_s=37) < 0.02


def test_a_shard_catches_up_though_a_log_is_dead():
    logs = log(last_s=60), log(last_s=60), log(last_s=5)
    assert longest_lag_s(run(*logs, until_s=60, paused=lambda at: 5 < at < 35), since_s=45) < 0.02


def test_a_log_whose_clock_is_ahead_does_not_drag_the_shard():
    ahead = [(arrival, through + 60) for arrival, through in log()]
    ticks = run(stalled(5, 10), ahead, until_s=20)
    assert all(due.now <= clock for clock, due in ticks)
    assert all(due.consumed[0].through >= due.now - 1e-3 for clock, due in ticks if clock > 10)


def test_an_idle_logs_watermark_counts_only_after_its_last_entry():
    pacer = Pacer(10.0, {0: Consumed(7, 10.0)})
    pacer.offer_watermark(0, 8, 10.4, 0.0)
    assert pacer.step(10.4, 0.0) is None
    pacer.offer(0, Slice(8, 10.1, 10.2, empty_batch()), 0.0)
    pacer.offer_watermark(0, 8, 10.4, 0.0)
    due = pacer.step(10.4, 0.0)
    assert (due.now, due.consumed, len(due.slices)) == (10.4, {0: Consumed(8, 10.4)}, 1)


@pytest.mark.parametrize("seed", range(20))
def test_every_entry_is_taken_once_and_in_order_whatever_the_stalls(seed):
    chance = random.Random(seed)
    starts = [chance.uniform(0, 15) for _ in range(chance.randint(1, 5))]
    logs = [stalled(start, start + chance.uniform(0, 10), 30) for start in starts]
    ticks = run(*logs, until_s=35, receptions=chance.choice([0, 30_000]))
    assert taken(ticks) == 150 * len(logs)
    for (_, before), (_, after) in itertools.pairwise(ticks):
        gained = [read.number - before.consumed[i].number for i, read in after.consumed.items()]
        assert after.now >= before.now and min(gained) >= 0 and sum(gained) == len(after.slices)


def test_a_shard_that_takes_over_late_does_not_stay_late_for_a_dead_log():
    """The long grace and a far log's way here are together more than counts as catching up."""
    far = log(lambda through: through + 0.6)
    ticks = run(far, far, log(last_s=5), until_s=20, paused=lambda clock: 5 < clock < 7.5)
    assert longest_lag_s(ticks, since_s=10) < 0.7


def test_patience_left_from_an_earlier_turn_does_not_hold_up_a_takeover():
    pacer = Pacer(0.0, dict.fromkeys(range(3), Consumed()))
    assert pacer.propose(30.0, 30.0) is None  # it thaws, and then finds that it was deposed
    for number in range(1, 301):
        through = number / 5
        for ingest in range(3 if through <= 58 else 2):  # the last dies with the other writer
            pacer.offer(ingest, Slice(number, through, through, empty_batch()), max(through, 30))
        if through <= 58:
            pacer.follow(through, dict.fromkeys(range(3), Consumed(number, through)))
    assert any(pacer.step(clock, clock) for clock in np.arange(60.1, 60.5, 0.01))


@pytest.mark.parametrize(("read_at", "lagging"), [(52.0, 1), (99.0, 0)])
def test_a_tick_that_takes_the_last_of_a_backlog_is_partial_though_no_other_was(read_at, lagging):
    """After whole restarts, the scorer has not seen the entry that told of that backlog."""
    receptions = np.zeros(1, RECEPTION)
    receptions["server_time"] = read_at
    entry = encode_entry(
        Header(100.0, 100.2, 0, 1), empty_batch()._replace(receptions=receptions), 1
    )
    pacer = Pacer(100.0, {0: Consumed(7, 100.0)})

    pacer.offer(0, read_slice(8, entry, Shard(0, 0, 1)), 0.0)

    assert pacer.step(100.3, 0.1).lagging == lagging


def lagging_where_two_may_fail(silent, draining):
    """Of three logs, each in its own data centre, once the silent ones have been so for 20 s."""
    pacer = Pacer(0.0, dict.fromkeys(range(3), Consumed()))
    for number in range(1, 100):
        clock = number / 5
        for ingest in {0, 1, 2} - silent:
            entry = Slice(number, clock, clock, empty_batch(), backlog=ingest in draining)
            pacer.offer(ingest, entry, clock)
        due = pacer.step(clock, clock)
    return due.lagging


@pytest.mark.parametrize(
    ("silent", "draining", "lagging"), [(set(), {0}, 1), (set(), {0, 2}, 2), ({0}, {2}, 2)]
)
def test_backlogs_in_two_data_centres_make_verdicts_overdue(silent, draining, lagging):
    assert lagging_where_two_may_fail(silent, draining) == lagging


def test_and_so_do_two_nodes_that_have_yet_to_come_back():
    assert lagging_where_two_may_fail({0, 2}, set()) == 2
