"""A world that feeds two ingest nodes while they fail, and the engine's verdicts as tables."""

import duckdb
import numpy as np

from skywatch.base.records import join
from skywatch.core.engine.tables import verdict_table
from skywatch.core.intake.records import BACKLOG, CLOCKED, TICK_S, empty_batch, joined
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.simulation import START
from tests.core.engine.worlds import table

FAILS, RETURNS = START + 50, START + 110


def healthy(world, frames):
    return list(world.take_in(frames, connection=1))


def frozen(world, frames):
    """It reads its sockets when it thaws, so only the counters show how old the frames are."""
    world.stalled_until = RETURNS + 0.5
    held = (frames["server_time"] > FAILS) & (frames["server_time"] < RETURNS)
    frames["server_time"][held] = RETURNS + frames["receiver"][held] / 200
    thawing = (frames["server_time"] < RETURNS + 0.25) & ~held & (frames["server_time"] > FAILS)
    frames["server_time"][thawing] = RETURNS + 0.25
    return healthy(world, frames)


def cut_off(world, frames):
    """It goes on reading, and later mixes what it held into its live batches."""
    batches = healthy(world, frames)
    first, last = world.times.searchsorted([FAILS, RETURNS])
    held, batches[first:last] = batches[first:last], [empty_batch()] * (last - first)
    for tick, start in enumerate(range(0, len(held), 20), last):
        batches[tick] = joined([batches[tick], *held[start : start + 20]])
    world.stalled_until = world.times[tick + 1]
    return batches


def moving(world, frames, away_s=0.1):
    """Its feeders keep moving to nodes that know nothing of them, losing what comes between."""
    times, stays = frames["server_time"], []
    for number, since in enumerate(np.arange(START, world.times[-1], 30)):
        stay = frames[(times > since + away_s) & (times <= since + 30)]
        stays.append(world.take_in(stay, connection=2 + number, connected=since + away_s))
    return [*map(joined, zip(*stays, strict=True))]


def restarting(world, frames):
    return moving(world, frames, away_s=12)


def newcomer(world, frames):
    """Its feeders connect to a frozen node, and leave before it thaws. It cannot date that."""
    times, world.stalled_until = frames["server_time"], RETURNS + 0.5
    held = frames[(times > FAILS) & (times < FAILS + 40)]
    held["server_time"] = RETURNS + held["receiver"] / 200
    before = world.take_in(frames[times <= FAILS], connection=1)
    thawed = list(world.take_in(held, 2, RETURNS - 0.01))
    for copies, *_ in thawed:  # as the ingest node marks them
        copies["flags"] = copies["flags"] & (255 - CLOCKED) | BACKLOG
    stays = (
        before,
        thawed,
        world.take_in(frames[times > FAILS + 40], connection=3, connected=FAILS + 40),
    )
    return [*map(joined, zip(*stays, strict=True))]


FAILURES = healthy, frozen, cut_off, moving, restarting, newcomer


def run(world, fault, both):
    """With `both`, every receiver feeds both nodes. Otherwise a third feed the one that fails.

    A restart is of every node.
    """
    failing = (world.frames["receiver"] % 3 == 0) | (fault is restarting)
    sound = world.frames if both else world.frames[~failing]
    world.stalled_until = 0.0
    other = world.frames.copy() if both else world.frames[failing]
    other["id"] += len(world.frames)
    other["server_time"] += 0.003
    batches = [*map(joined, zip(world.take_in(sound), fault(world, other), strict=True))]
    pipeline = Pipeline(world.model)
    outcomes = [
        pipeline.judge(batch, now, FAILS - TICK_S if FAILS <= now < world.stalled_until else now)
        for batch, now in zip(batches, world.times, strict=True)
    ]
    return as_tables(world, batches, outcomes)


def as_tables(world, batches, outcomes):
    db = duckdb.connect(config={"threads": 1})
    copies = table(join([batch.receptions for batch in batches]))
    given = np.repeat(world.times, [len(batch.receptions) for batch in batches])
    db.register("copy_rows", copies.append_column("given", [given]))
    db.register("sent_rows", table(world.messages))
    db.register("verdict_rows", verdict_table(*outcomes))
    alerted = [change.aircraft for outcome in outcomes for change in outcome.incidents]
    db.execute("create table alerts as select unnest(?::text[]) as aircraft", [alerted])
    db.execute(TABLES)
    return db


TABLES = """
create macro bytes(head, body) as printf('%08x%014x', head, body);
create table copies as select *, bytes(head, body) as bytes from copy_rows;
create table sent as select *, bytes(head, body) as bytes from sent_rows where copies > 0;
create table verdicts as select *, frame[:22] as bytes from verdict_rows;
-- `counted` is the most sendings that one counter shows. `shown` also believes a connection.
create table counts as
    select * replace (coalesce(judged, 0) as judged, coalesce(numbered, 0) as numbered)
    from (select bytes, count(*) as sent from sent group by bytes)
    join (
        select bytes, count(*) as copies, min(clock) = 0 as counterless from copies group by bytes
    ) using (bytes)
    join (
        select bytes, max(repeats) as shown, max(repeats) filter (sure) as counted from (
            select bytes, count(distinct clock) as repeats, true as sure
            from copies group by bytes, receiver
            union all  -- with no counter, what one connection repeats, but for its decoder's echoes
            select bytes, count(distinct server_time), false from copies
            where clock = 0 and flags & 8 = 0 group by bytes, receiver, connection
        ) group by bytes
    ) using (bytes)
    left join (
        select bytes, count(*) as judged, count(seq) as numbered
        from verdicts where revision = 0 group by bytes
    ) using (bytes);
create table paired as
    select v.*, s.time as sent, s.error_m, first.* exclude (bytes)
    from verdicts v join sent s using (bytes) join counts c using (bytes)
    join (
        select bytes, min(server_time) as seen, min(given) as given, max(clock) > 0 as clocked
        from copies group by bytes
    ) as first using (bytes)
    where c.sent = 1 and revision = 0;
"""
