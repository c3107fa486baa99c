"""Whatever one or two feeders send, aircraft that three honest receivers hear fare as before.

Two runs use the same model versions, so the liars are never set aside, and the engine stands alone.
They are receivers of the world, and go on sending what they really hear. To try more seeds, set
SKYWATCH_SEEDS.
"""

import os
from dataclasses import replace

import duckdb
import numpy as np
import pyarrow as pa
import pytest

from skywatch.base.records import join
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.tables import verdict_table
from skywatch.core.intake.records import FRAME, empty_batch, joined
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.scenario import JUMPS, SCENARIOS
from skywatch.testbed.simulator.simulation import START
from skywatch.testbed.simulator.squitter import write_positions
from tests.core.engine.worlds import World, table

SEEDS = range(int(os.environ.get("SKYWATCH_SEEDS", "1")))
SCENARIO = replace(
    SCENARIOS["honest"],
    **{"receivers": 60, "aircraft": 100, "copies": 10, "duration_s": 110, "other_frames": 0},
    **{"attacks": JUMPS[2:], "quiet_s": 45, "attacks_per_minute": 40, "attack_s": 20, "twins": 0},
)
LIES_FROM = START + 40
KM = 1 / 111.2


def lies(sent, liars, rng, north_km=0.0, times=1, truth=False):
    """Each liar reports each message `times` over, moved north, until the next is due."""
    sent = np.repeat(sent, times)
    lat, lon = (sent[f"true_{name}" if truth else name] for name in ("lat", "lon"))
    places = np.column_stack([lat + north_km * KM, lon, sent["true_alt_m"]])
    places[:, :2] += rng.normal(0, 0.02 * KM, (len(sent), 2))
    frames = np.zeros(len(sent), FRAME)
    write_positions(frames, sent["aircraft"].astype(int), places, rng.integers(0, 2, len(sent)))
    frames["server_time"], frames["signal"] = sent["time"] + rng.uniform(0, 0.5, len(sent)), 90
    copies = np.tile(frames, len(liars))
    copies["receiver"] = np.repeat(liars, len(frames))
    copies["clock"] = (copies["server_time"] - START + 1000 + copies["receiver"]) * 12e6
    return copies


def new_addresses(sent, liars, rng):
    invented = np.repeat(sent[sent["time"] < LIES_FROM + 10], 20)
    invented["aircraft"] = rng.integers(1, 1 << 24, len(invented))
    return lies(invented, liars[:1], rng)


def one_address_flooded(sent, liars, rng):
    victim = np.bincount(sent["aircraft"], sent["copies"] * (sent["episode"] >= 0)).argmax()
    own = sent[sent["aircraft"] == victim]
    onset = own["time"][own["episode"] >= 0][0]
    return lies(own[abs(own["time"] - onset) < 3], liars[:1], rng, times=5000)


ATTACKS = {
    "4,000 new addresses a second": new_addresses,
    "one address 10,000 times a second": one_address_flooded,
    "55 km away, ten times a second": lambda sent, liars, rng: lies(sent, liars[:1], rng, 55, 5),
    "moved 667 km": lambda sent, liars, rng: lies(sent, liars[:1], rng, 667),
    "two UUIDs, two wrong places": lambda sent, liars, rng: join(
        [lies(sent, liars, rng, km) for km in (80, -150)]
    ),
    "two UUIDs, 600 m off": lambda sent, liars, rng: lies(sent, liars, rng, 0.6),
    "two UUIDs, the truth during a spoof": lambda sent, liars, rng: lies(
        sent, liars, rng, truth=True
    ),
}


class Baseline:
    def __init__(self, seed):
        self.world = world = World(replace(SCENARIO, seed=seed, world_seed=seed))
        rng = np.random.default_rng(seed)
        self.liars = rng.choice(SCENARIO.receivers, 2, replace=False)
        sent = world.messages[world.messages["time"] > LIES_FROM]
        self.lies = {attack: attack(sent, self.liars, rng) for attack in ATTACKS.values()}
        self.batches, self.models = list(world.take_in(world.frames)), []
        pipeline = Pipeline(world.model)
        for batch, now in zip(self.batches, world.times, strict=True):
            self.models.append(pipeline.model)
            pipeline.judge(batch, now)
        self.outcomes = self.run([empty_batch()] * len(self.batches))

    def run(self, extras):
        engine, ticks = (
            Engine(),
            zip(self.batches, extras, self.models, self.world.times, strict=True),
        )
        return [
            engine.tick(
                joined([batch, extra._replace(uptimes=batch.uptimes[:0])]), model, now, now
            )[0]
            for batch, extra, model, now in ticks
        ]

    def attacked(self, attack):
        sent, frames = self.world.messages, self.lies[attack]
        frames["id"] = len(self.world.frames) + np.arange(len(frames))
        db = duckdb.connect(config={"threads": 1})
        db.register("sent_rows", table(sent))
        db.register(
            "lies", pa.table({"bytes": [row[:11].tobytes().hex() for row in frames["data"]]})
        )
        for name, outcomes in (
            ("fair", self.outcomes),
            ("foul", self.run(self.world.take_in(frames, 1))),
        ):
            rows = join([outcome.verdicts for outcome in outcomes])
            verdicts = verdict_table(*outcomes)
            for column in "route_lat", "route_true_lat":
                verdicts = verdicts.append_column(column, [np.ascontiguousarray(rows[column])])
            db.register(f"{name}_rows", verdicts)
            changes = [change for outcome in outcomes for change in outcome.incidents]
            fields = "aircraft", "state", "issued", "lat", "heard_lat"
            alerts = {field: [getattr(change, field) for change in changes] for field in fields}
            db.register(f"{name}_alerts", pa.table(alerts))
        db.execute(TABLES)
        return db


TABLES = """
create table sent as select *, printf('%08x%014x', head, body) as bytes from sent_rows;
create table crowded as select printf('%06x', aircraft) as aircraft from sent
    group by all having quantile_disc(copies, 0.1) >= 5 and count(*) > 200;
create table fair as select *, frame[:22] as bytes from fair_rows
    semi join crowded using (aircraft);
create table foul as select *, frame[:22] as bytes from foul_rows
    semi join crowded using (aircraft);
create table both_runs as
    select a as fair, b as foul from fair a left join foul b on a.bytes = b.bytes and b.revision = 0
    where a.revision = 0 and a.bytes in (
        select bytes from sent group by all having count(*) = 1 and min(copies) >= 5
    ) and a.bytes not in (from lies);  -- one can happen to have a true message's bytes
create table openings as
    select aircraft, a.issued as fair, b.issued as foul
    from (from fair_alerts where state = 'opened') a
    full join (from foul_alerts where state = 'opened') b using (aircraft)
    semi join crowded using (aircraft);
"""

CHANGES = {
    "a message has no seq": "from both_runs where fair.seq is not null and foul.seq is null",
    "a message is outvoted": "from both_runs where foul.outvoted and not fair.outvoted",
    "a verdict is over a second later": "from both_runs where foul.issued > fair.issued + 1.05",
    "a verdict differs for over a second": """
        from both_runs where not exists (
            from fair near where near.aircraft = foul.aircraft and near.verdict = foul.verdict
            and abs(near.time - foul.time) < 1.25
        )""",
    "an alert is missing, extra or late": """
        from openings where fair is null or foul is null or foul > fair + 1.05""",
    "an incident is routed elsewhere": """
        from foul a where incident is not null and not exists (
            from fair b where a.aircraft = b.aircraft and abs(a.time - b.time) < 2
            and abs(a.route_lat - b.route_lat) < 0.05
        )""",
    "a lie is the aircraft's standing": """
        from (
            from foul where seq is not null and revision = 0
            qualify seq = max(seq) over (partition by aircraft, issued)
        ) a where bytes not in (select bytes from sent) and not exists (
            from fair b where a.aircraft = b.aircraft and b.verdict = a.verdict
            and abs(a.issued - b.issued) < 1.25
        ) and not exists (
            from foul b where a.aircraft = b.aircraft and b.seq > a.seq
            and b.issued < a.issued + 1.05
        ) and issued < (select max(time) from sent)""",
}


@pytest.fixture(scope="module", params=SEEDS)
def baseline(request):
    return Baseline(request.param)


@pytest.mark.parametrize("attack", ATTACKS)
def test_the_crowds_aircraft_keep_their_standing_alerts_and_routes(baseline, attack):
    db = baseline.attacked(ATTACKS[attack])

    assert len(db.sql("from openings where fair is not null").fetchall()) >= 5
    found = {name: db.sql(query).fetchall() for name, query in CHANGES.items()}
    assert {name: (len(rows), rows[0]) for name, rows in found.items() if rows} == {}
