"""A log's backlog and a shard's pacer, in a closed loop on a made-up clock."""

from collections import deque

import numpy as np
import pytest

from skywatch.core.intake.records import BACKLOG, empty_batch
from skywatch.formats.tick import Consumed
from skywatch.live.ingest.for_scorers.headroom import LEAST_PACE, MOST_PACE, Headroom, Headway
from skywatch.live.ingest.recording.parcels import OLD_RECEPTIONS
from skywatch.live.scoring.pacer import Pacer, Slice
from skywatch.storage.log import Inbox, Message
from tests.live.ingest.test_recorder import Log, batch_of

LOGS, LIVE = 4, 60_000  # receptions a second, in all


class Bus(Inbox):
    async def publish(self, subject, data):
        self.put(Message(subject, data))


def done_through(pacer):
    """No entry from before this time waits for a tick."""
    firsts = (log.waiting[0].begins for log in pacer._logs.values() if log.waiting)
    return min([pacer.now, *firsts])


async def drain(engine_per_s, backlogs, transit_s, seconds=30, link_per_s=np.inf):
    """Returns the old receptions judged a second, and the shard's longest lag."""
    pacer, bus = Pacer(0.0, dict.fromkeys(range(LOGS), Consumed())), Bus()
    headroom, clock, entries, judged, lag_s = Headroom(bus), 0.0, 0, 0, 0.0
    on_the_way, link_free = deque(), 0.0
    while clock < seconds:
        due = pacer.propose(clock, clock)
        count = sum(len(each.batch.receptions) for each in due.slices) if due else 0
        clock, judged = clock + 0.01 + count / engine_per_s, judged + count
        while (through := (entries + 1) / 5) <= clock:
            entries, pace = entries + 1, headroom.pace(1, through - 0.2)
            for log in range(LOGS):
                old = round(OLD_RECEPTIONS * pace) * (log < backlogs and through > 2)
                batch = empty_batch()._replace(receptions=np.empty(LIVE // LOGS // 5 + old))
                link_free = max(link_free, through) + len(batch.receptions) / link_per_s
                piece = Slice(entries, through, through, batch, old > 0)
                on_the_way.append((link_free + transit_s, log, piece))
        while on_the_way and on_the_way[0][0] <= clock:
            pacer.offer(*on_the_way.popleft()[1:], clock)
        if due:
            pacer.advance(due.now, due.consumed)
            lag_s = max(lag_s, clock - transit_s - done_through(pacer))
            if pacer.backlogs:
                await Headway(0, pacer.kept_up_until, pacer.backlogs).send(bus)
    return (judged - LIVE * pacer.now) / (seconds - 2), lag_s


@pytest.mark.parametrize("backlogs", [1, 2, LOGS])
@pytest.mark.parametrize("engine_per_s", [150_000, 250_000, 1_000_000])
@pytest.mark.parametrize("transit_s", [0.0, 0.9])
async def test_backlogs_get_most_of_the_spare_time_and_delay_no_log(
    engine_per_s, backlogs, transit_s
):
    old_per_s, lag_s = await drain(engine_per_s, backlogs, transit_s)
    assert old_per_s > 0.8 * min(engine_per_s - LIVE, 5 * MOST_PACE * OLD_RECEPTIONS)
    assert lag_s < 1.3 + 1.2 * transit_s  # what is on its way cannot be called back


async def test_several_backlogs_together_work_up_to_more_than_one_may_have():
    old_per_s, lag_s = await drain(2_000_000, LOGS, 0.0, seconds=60)
    assert old_per_s > 1.8 * 5 * MOST_PACE * OLD_RECEPTIONS and lag_s < 1.3


@pytest.mark.parametrize("transit_s", [2.2, 2.6])
async def test_a_shard_that_is_late_only_because_its_input_is_slow_still_takes_backlogs(transit_s):
    old_per_s, lag_s = await drain(1_000_000, LOGS, transit_s, seconds=60)
    assert old_per_s > LIVE and lag_s < 1.3


@pytest.mark.parametrize("link_per_s", [80_000, 100_000, 200_000])
async def test_a_queue_on_a_narrow_link_is_not_taken_for_usual(link_per_s):
    old_per_s, lag_s = await drain(1_000_000, LOGS, 0.0, 120, link_per_s)
    assert old_per_s > 0.8 * (link_per_s - LIVE) and lag_s < 3


async def test_the_slowest_shard_sets_the_pace_even_if_it_is_silent():
    headroom = Headroom(bus := Bus())
    await Headway(0, 100.0, 1).send(bus)
    assert (headroom.pace(1, 100.0), headroom.pace(2, 100.0)) == (MOST_PACE, LEAST_PACE)
    await Headway(1, 99.4, 1).send(bus)
    assert LEAST_PACE < headroom.pace(2, 100.0) < MOST_PACE
    await Headway(0, 101.0, 1).send(bus)
    assert headroom.pace(2, 101.0) == LEAST_PACE


async def test_a_few_sick_shards_among_many_stop_no_backlog():
    headroom = Headroom(bus := Bus())
    for shard in range(24):
        await Headway(shard, 98.0 if shard < 4 else 100.0, 1).send(bus)
    assert headroom.pace(24, 100.0) == LEAST_PACE
    await Headway(3, 100.0, 1).send(bus)
    assert headroom.pace(24, 100.0) == MOST_PACE


@pytest.mark.parametrize(("shards", "hopeless"), [(3, 1), (12, 4)])
async def test_nor_do_a_third_that_are_far_behind_all_the_same(shards, hopeless):
    headroom = Headroom(bus := Bus())
    for shard in range(hopeless + 1, shards):
        await Headway(shard, 100.0, 1).send(bus)
    assert headroom.pace(shards, 100.0) == LEAST_PACE
    await Headway(hopeless, 100.0, 1).send(bus)
    assert headroom.pace(shards, 100.0) == MOST_PACE


@pytest.mark.parametrize("lag_s", [0.3, 1.4])
async def test_feeders_that_all_run_late_are_recorded_as_fast_as_before(tmp_path, lag_s):
    log, headroom, usual = Log(), Headroom(bus := Bus()), LIVE // 5
    log.working.set()
    async with log.recorder(tmp_path) as recorder:
        for tick in range(100):
            now = 100 + tick / 5
            await Headway(0, now - lag_s, 1).send(bus)
            recorder.pace = headroom.pace(1, now)
            await log.tick(recorder, batch_of(range(usual), BACKLOG * (tick >= 90), now), now)
        assert recorder.backlog < usual
