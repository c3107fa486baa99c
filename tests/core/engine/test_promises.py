"""The interface's promises on order and late verdicts, against the simulator's truth.

Each world feeds two ingest nodes, one of which may fail. To try more seeds, set SKYWATCH_SEEDS.
"""

import os
from dataclasses import replace

import duckdb
import numpy as np
import pytest

from skywatch.base.records import join
from skywatch.core.engine.ordering import LONGEST_HOLD_S
from skywatch.core.engine.tables import verdict_table
from skywatch.core.intake.records import empty_batch, joined
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.scenario import SCENARIOS
from skywatch.testbed.simulator.simulation import START
from tests.core.engine.worlds import World, table

SEEDS = range(int(os.environ.get("SKYWATCH_SEEDS", "1")))
SMALL = {"receivers": 50, "aircraft": 120, "duration_s": 150, "quiet_s": 30, "other_frames": 1}
SPOOFED = replace(SCENARIOS["mixed"], **SMALL, attacks_per_minute=10, attack_s=40, twins=0.02)
WORLDS = {
    "region": SPOOFED,
    "no clocks": replace(SPOOFED, clocks="missing"),
    "sick clocks": replace(SPOOFED, faults_per_hour=60),
    "coast": replace(SCENARIOS["coast"], duration_s=150, quiet_s=30),
}
FAILS, RETURNS = START + 50, START + 110


def healthy(world, frames):
    return list(world.take_in(frames, connection=1))


def frozen(world, frames):
    """It reads its sockets when it thaws, so only the counters show how old the frames are."""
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
    return batches


def run(world, fault, both):
    """With `both`, every receiver feeds both nodes. Otherwise a third feed the one that fails."""
    failing = world.frames["receiver"] % 3 == 0
    sound = world.frames if both else world.frames[~failing]
    other = world.frames.copy() if both else world.frames[failing]
    other["id"] += len(world.frames)
    other["server_time"] += 0.003
    batches = [*map(joined, zip(world.take_in(sound), fault(world, other), strict=True))]
    pipeline = Pipeline(world.model)
    outcomes = [pipeline.judge(batch, now) for batch, now in zip(batches, world.times, strict=True)]
    db = duckdb.connect(config={"threads": 1})
    copies = table(join([batch.receptions for batch in batches]))
    given = np.repeat(world.times, [len(batch.receptions) for batch in batches])
    db.register("copy_rows", copies.append_column("given", [given]))
    db.register("sent_rows", table(world.messages))
    db.register("verdict_rows", verdict_table(*outcomes))
    db.execute(TABLES)
    return db


TABLES = """
create macro bytes(head, body) as printf('%08x%014x', head, body);
create table copies as select *, bytes(head, body) as bytes from copy_rows;
create table sent as select *, bytes(head, body) as bytes from sent_rows where copies > 0;
create table verdicts as select *, frame[:22] as bytes from verdict_rows;
create table counts as
    select bytes, sent, shown, coalesce(judged, 0) as judged, coalesce(numbered, 0) as numbered
    from (select bytes, count(*) as sent from sent group by bytes)
    join (
        select bytes, max(repeats) as shown from (
            select bytes, count(distinct clock) as repeats from copies group by bytes, receiver
        ) group by bytes
    ) using (bytes)
    left join (
        select bytes, count(*) as judged, count(seq) as numbered
        from verdicts where revision = 0 group by bytes
    ) using (bytes);
-- Neither time nor place need tell where these belong.
create table confusing as select printf('%06x', aircraft) from sent group by aircraft
    having max(episode) >= 0 or count(distinct flight) > 1;
create table misdated as select bytes from copies join sent using (bytes)
    where server_time - lag_s < time - 0.2 or (clock > 0 and flags & 1 = 0);
create table paired as
    select v.*, s.time as sent, s.error_m, first.* exclude (bytes)
    from verdicts v join sent s using (bytes) join counts c using (bytes)
    join (
        select bytes, min(server_time) as seen, arg_min(given, server_time) as seen_given,
            min(given) as given, max(clock) > 0 as clocked
        from copies group by bytes
    ) as first using (bytes)
    where c.sent = 1 and revision = 0;
"""

BREACHES = {
    "no verdict": "from counts where judged < shown",
    "two verdicts": "from counts where judged > sent",
    "an id twice": "select id from verdicts group by id having count(*) > 1",
    "a seq skipped or used twice": """
        select aircraft from verdicts where revision = 0 and seq is not null group by aircraft
        having max(seq) != count(*) or count(distinct seq) != count(*)""",
    "after a message that was both sent and seen later": """
        select a.id, b.id from paired a join paired b using (aircraft)
        where a.seq > b.seq and b.sent > a.sent and b.seen >= a.seen + 0.1
        and (a.clocked or a.seen_given <= a.issued)  -- else nothing could have shown it""",
    "a wrong after_seq": """
        select a.id, a.after_seq, b.seq from paired a join paired b using (aircraft)
        where a.seq is null and (b.seq <= a.after_seq) != (b.sent < a.sent)
        and aircraft not in (from confusing) and a.bytes not in (from misdated)
        and b.bytes not in (from misdated)""",
    "a late verdict revised": "from verdicts where seq is null and revision > 0",
    "a late false clean": """
        from paired where seq is null and verdict = 'clean' and error_m > 1000 * resolution_km""",
    "one reception named twice": """
        select v.id from (select id, unnest(receptions) as used from verdicts) v
        join copies c on c.id = used group by v.id, receiver having count(*) > 1""",
    "one reception named for two messages": """
        select receiver, clock from (select *, unnest(receptions) as used from verdicts) v
        join copies c on c.id = used where clock > 0 group by receiver, clock, c.bytes
        having count(distinct coalesce(seq::text, v.id)) > 1 and count(distinct used) > 1""",
    "held too long": f"from paired where issued > given + {LONGEST_HOLD_S}",
}


@pytest.fixture(scope="module", params=[(name, seed) for name in WORLDS for seed in SEEDS], ids=str)
def world(request):
    name, seed = request.param
    return World(replace(WORLDS[name], seed=seed, world_seed=seed))


@pytest.mark.parametrize("both", [False, True], ids=["one connection", "two"])
@pytest.mark.parametrize("fault", [healthy, frozen, cut_off])
def test_every_message_gets_one_verdict_in_a_lawful_order(world, fault, both):
    db = run(world, fault, both)

    found = {name: db.sql(query).fetchall() for name, query in BREACHES.items()}
    assert {name: (len(rows), rows[:3]) for name, rows in found.items() if rows} == {}
    judged, numbered = db.sql("select sum(judged), sum(numbered) from counts").fetchall()[0]
    if fault is healthy or both:
        assert numbered >= 0.999 * judged
    else:
        told = db.sql("select avg((after_seq is not null)::int) from verdicts where seq is null")
        assert numbered < judged - 100 and told.fetchall()[0][0] > 0.8
