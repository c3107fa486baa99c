"""The interface's promises on order and late verdicts, against the simulator's truth.

Each world feeds two ingest nodes, one of which may fail. To try more seeds, set SKYWATCH_SEEDS.
"""

import os
from dataclasses import replace

import pytest

from skywatch.core.engine.sequencing.ordering import LONGEST_HOLD_S
from skywatch.testbed.simulator.scenario import SCENARIOS, Attack, Spoof
from tests.core.engine.failures import FAILURES, cut_off, frozen, healthy, run
from tests.core.engine.worlds import World

SEEDS = range(int(os.environ.get("SKYWATCH_SEEDS", "1")))
SMALL = {"receivers": 50, "aircraft": 120, "duration_s": 150, "quiet_s": 30, "other_frames": 1}
SPOOFED = replace(SCENARIOS["mixed"], **SMALL, attacks_per_minute=10, attack_s=40, twins=0.02)
WORLDS = {
    "region": SPOOFED,
    "no clocks": replace(SPOOFED, clocks="missing"),
    "sick clocks": replace(SPOOFED, faults_per_hour=60),
    "repeating": replace(SPOOFED, slow_fixes=0.3, attacks=(Attack(Spoof.FROZEN),)),
    "coast": replace(SCENARIOS["coast"], duration_s=150, quiet_s=30),
}
THIN = replace(SCENARIOS["honest"], **SMALL | {"receivers": 20, "aircraft": 60}, copies=5)
THIN = replace(THIN, slow_fixes=0, twins=0, mishaps_per_hour=0)
INEXACT = {
    "fewer verdicts than one connection shows": "from counts where judged < shown",
    "more verdicts than sendings": "from counts where judged > sent",
}
"""Without counters the interface allows these, but ordinary traffic is counted exactly even so."""
BREACHES = {
    "no verdict": "from counts where judged < counted",
    "two verdicts": "from counts where judged > if(counterless and sent > 1, copies, sent)",
    "heard for over 2 s with no verdict": """
        with live as (
            select c.id, c.bytes, server_time, s.time as sent from copies c
            asof join sent s on c.bytes = s.bytes and server_time - lag_s >= s.time
            where clock = 0 and flags & 12 = 0  -- neither a backlog nor an echo
            and c.bytes in (select bytes from counts where sent > 1)
        )
        select l.*, v.time from live l
        asof left join verdicts v on l.bytes = v.bytes and l.sent - 2 <= v.time
        where coalesce(v.time > server_time + 0.5, true)""",
    "an id twice": "select id from verdicts group by id having count(*) > 1",
    "a seq skipped or used twice": """
        select aircraft from verdicts where revision = 0 and seq is not null group by aircraft
        having max(seq) != count(*) or count(distinct seq) != count(*)""",
    "after a message that was both sent and seen later": """
        select a.id, b.id from paired a join paired b using (aircraft)
        where a.seq > b.seq and b.sent > a.sent and b.seen >= a.seen + 0.1""",
    "a seq against one connection's counter": """
        select v.id from (select *, unnest(receptions) as used from verdicts) v
        join copies c on c.id = used where revision = 0 and seq is not null and flags & 9 = 1
        window stream as (partition by aircraft, receiver, connection order by server_time, c.id)
        qualify seq < lag(seq) over stream and clock > lag(clock) over stream""",
    "dated after its first arrival, by more than keeps the times in order": """
        select id from (
            select *, unnest(receptions) as used from (
                select *, lag(time) over (partition by aircraft order by seq) as before
                from verdicts where revision = 0
            )
        ) v join (select id as used, server_time from copies) using (used)
        where time > greatest(server_time, if(seq is null, 0, before + 0.001)) + 0.0011""",
    "a wrong after_seq": """
        select a.id, a.after_seq, b.seq from paired a join paired b using (aircraft)
        where a.seq is null and (b.seq <= a.after_seq) != (b.sent < a.sent)""",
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
TOLD = """
    select avg((after_seq is not null)::int) from verdicts
    where seq is null and bytes in (select bytes from copies where flags & 5 != 4)"""
"""Of those that some copy dates. An undated message's place proves no `after_seq`."""
EARLY = "from paired where time < sent - if(time_basis = 'sent', 1, 0)"


@pytest.fixture(scope="module", params=[(name, seed) for name in WORLDS for seed in SEEDS], ids=str)
def world(request):
    name, seed = request.param
    return World(replace(WORLDS[name], seed=seed, world_seed=seed))


@pytest.mark.parametrize("both", [False, True], ids=["one connection", "two"])
@pytest.mark.parametrize("fault", FAILURES)
def test_every_message_gets_one_verdict_in_a_lawful_order(world, fault, both):
    db = run(world, fault, both)

    found = {name: db.sql(query).fetchall() for name, query in (BREACHES | INEXACT).items()}
    assert {name: (len(rows), rows[:3]) for name, rows in found.items() if rows} == {}
    judged, numbered = db.sql("select sum(judged), sum(numbered) from counts").fetchall()[0]
    if fault is healthy or both:
        assert numbered >= 0.999 * judged
    elif fault in (frozen, cut_off):
        assert numbered < judged - 100
        if world.frames["clock"].any() or fault is cut_off:
            assert db.sql(TOLD).fetchall()[0][0] > 0.8
    assert not db.sql(EARLY).fetchall()
