"""Worlds in which a seed mixes whatever can upset dates, identity and order, and their breaches.

`python -m benchmarks.mixed_faults` runs many. A seed draws a sky and its lines. Each connection is
a stream, as TCP is, to one of three ingest nodes.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from skywatch.core.engine.engine import Engine
from skywatch.core.engine.sequencing.ordering import LONGEST_HOLD_S
from skywatch.core.engine.tables import verdict_table
from skywatch.core.intake.clock import COUNTS_PER_S
from skywatch.core.intake.intake import Intake
from skywatch.core.intake.records import TICK_S, empty_batch, joined
from skywatch.core.learning.teacher import Calibrator
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.scenario import JUMPS, SCENARIOS, Attack, Spoof
from skywatch.testbed.simulator.simulation import START
from tests.core.engine.failures import as_tables
from tests.core.engine.test_promises import BREACHES
from tests.core.engine.worlds import World, looping, repeating, replaying, table

SKY = replace(
    SCENARIOS["mixed"],
    **{"receivers": 30, "aircraft": 50, "duration_s": 100, "quiet_s": 30, "other_frames": 1},
    **{"attacks_per_minute": 8, "attack_s": 40, "twins": 0},
)
SECONDS = np.arange(SKY.duration_s + 10.0)
NODES = 3
CUT, HEALED, DRAINED = 500, 700, 710  # ticks


def _wandering(random, most_s, step_s):
    free_s = random.uniform(0, 2 * most_s) + random.normal(0, step_s, len(SECONDS)).cumsum()
    return np.abs(free_s % (2 * most_s) - most_s)


def _after(random):
    return np.maximum(SECONDS - random.uniform(15, 45), 0)


LAGS = {
    "none": lambda random: 0 * SECONDS,
    "steady": lambda random: 0 * SECONDS + random.uniform(0, 10),
    "wandering": lambda random: np.minimum(_wandering(random, 9, 0.7), _after(random)),
    "swinging": lambda random: np.minimum(_wandering(random, 20, 2), 3 * _after(random)),
    "stalled": lambda random: np.minimum(100 * _after(random), random.uniform(3, 30)),
    "slipping": lambda random: _after(random) * random.uniform(0.1, 0.6),
}
"""One group of feeders' delay, at each second of the sky."""


class Mixture(NamedTuple):
    seed: int
    lag: str
    prompt_share: float  # of the feeders, which have no lag
    redial_s: float  # the mean life of a connection
    second_paths: float  # the share of feeders that have one, up to 1.4 s slower
    clocks: str
    claims: str
    cut: bool  # one node's log is out of reach for a while
    failover: bool  # of the calibrator and of the scorer
    step_share: float = 0.0  # of the counters, which step back at once and alike
    aircraft: int = SKY.aircraft
    copies: float = SKY.copies
    lap: int = 0  # of messages, which half the aircraft replay if their claims are "replaying"
    flush_share: float = 0.0  # of the feeders, which send only every 0.3 to 1.5 s
    stalls_per_minute: float = 0.0  # of each feeder, for 1 to 3 s


def draw(seed):
    random = np.random.default_rng([seed, 41])

    def one_of(*choices):
        return choices[random.integers(len(choices))]

    return Mixture(
        seed,
        lag=one_of("none", *LAGS),
        prompt_share=one_of(0.0, 0.3, 0.7),
        redial_s=one_of(np.inf, 20.0),
        second_paths=one_of(0.0, 0.5),
        clocks=one_of("sound", "sound", "sound", "stepping", "some missing", "missing"),
        claims=one_of("moving", "moving", "frozen", "looping"),
        cut=one_of(False, False, True),
        failover=one_of(False, True),
        step_share=one_of(*[0.0] * 8, 0.5, 1.0),
    )


def harsh(seed):
    """The seed's faults in a sky that may be empty or thinly heard, on feeds that are uneven."""
    random, mixture = np.random.default_rng([seed, 44]), draw(seed)
    return mixture._replace(
        lag=mixture.lag if random.random() < 0.6 else "none",
        claims=str(random.choice([mixture.claims, "frozen", "replaying"], p=[0.5, 0.25, 0.25])),
        aircraft=int(random.choice([1, 3, 12, 50, 50])),
        copies=round(1.5 * 10 ** random.random(), 1),
        lap=int(random.integers(20, 101)),
        flush_share=round(random.random(), 2),
        stalls_per_minute=round(random.uniform(0, 2), 1),
    )


def calm(seed):
    """The seed's sky with no fault."""
    return Mixture(seed, "none", 1.0, np.inf, 0.0, "sound", draw(seed).claims, False, False)


def world_of(mixture):
    sky = replace(SKY, seed=mixture.seed, world_seed=mixture.seed)
    sky = replace(sky, aircraft=mixture.aircraft, copies=mixture.copies)
    if mixture.clocks == "stepping":
        sky = replace(sky, faults_per_hour=60)
    if mixture.claims == "frozen":
        sky = replace(sky, slow_fixes=0.3, attacks=(Attack(Spoof.FROZEN),))
    if mixture.claims in ("looping", "replaying"):  # they need bytes that were sent once
        sky = replace(sky, slow_fixes=0, attacks=JUMPS, mishaps_per_hour=0)
    world = World(sky)
    if mixture.claims == "looping":
        honest = world.messages["body"].copy()
        repeating(world, looping).messages["error_m"][world.messages["body"] != honest] = np.inf
    if mixture.claims == "replaying":
        replaying(world, mixture.lap)
    if mixture.step_share:
        step_together(world.frames, mixture)
    every = {"missing": 1, "some missing": 3}.get(mixture.clocks)
    if every:
        world.frames["clock"][world.frames["receiver"] % every == 0] = 0
    return world


def step_together(frames, mixture):
    """Of the 12 MHz counters, that is. A Radarcape's stamps run far faster."""
    random = np.random.default_rng([mixture.seed, 43])
    at, counts = START + random.uniform(20, 70), int(random.uniform(1, 6) * COUNTS_PER_S)
    for receiver in np.flatnonzero(random.random(SKY.receivers) < mixture.step_share):
        after = (frames["receiver"] == receiver) & (frames["server_time"] > at)
        after &= frames["clock"] > counts
        clocks, times = frames["clock"][after], frames["server_time"][after]
        if after.any() and clocks[-1] - clocks[0] < 2 * COUNTS_PER_S * (times[-1] - times[0]):
            frames["clock"][after] -= counts


def unevenly(times, mixture, receiver):
    """When a feeder sends the frames that it has at these times."""
    random = np.random.default_rng([mixture.seed, 45, receiver])
    if random.random() < mixture.flush_share:
        flush_s, since = random.uniform(0.3, 1.5), START - random.uniform(0, 1.5)
        times = since + flush_s * np.ceil((times - since) / flush_s)
    count = random.poisson(mixture.stalls_per_minute * SKY.duration_s / 60)
    for since in START + random.uniform(0, SKY.duration_s, count):
        times = np.where(times > since, np.maximum(times, since + random.uniform(1, 3)), times)
    return times


def lines(world, mixture):
    """The frames as they arrive, with the number and the node of each one's connection."""
    random, parts = np.random.default_rng([mixture.seed, 42]), []
    groups = [LAGS[mixture.lag](random) for _ in range(4)]
    for receiver in np.unique(world.frames["receiver"]):
        delays_s = groups[receiver % len(groups)] * (random.random() >= mixture.prompt_share)
        frames = world.frames[world.frames["receiver"] == receiver]
        frames["server_time"] = unevenly(frames["server_time"], mixture, receiver)
        arrivals = START + np.maximum.accumulate(SECONDS + delays_s)
        frames["server_time"] = np.interp(frames["server_time"] - START, SECONDS, arrivals)
        for path in range(1 + (random.random() < mixture.second_paths)):
            own = frames.copy()
            own["server_time"] += path * random.uniform(0, 1.4)
            own["id"] += path * len(world.frames)
            own["receiver"] += path * SKY.receivers
            dials = START + random.exponential(mixture.redial_s, 40).cumsum()
            number = dials.searchsorted(own["server_time"])
            parts.append((own, 1 + 2 * number + path, random.integers(NODES, size=41)[number]))
    frames, numbers, nodes = map(np.concatenate, zip(*parts, strict=True))
    order = np.argsort(frames["server_time"], kind="stable")
    return frames[order], numbers[order], nodes[order]


def logs(times, frames, numbers, nodes):
    """Each tick's batch from each node. A connection has a feed of its own, or an ended one's."""
    intakes, held = [Intake() for _ in range(NODES)], np.zeros((NODES, 4 * SKY.receivers), int)
    frames["receiver"] += 2 * SKY.receivers * ((numbers - 1) // 2 % 2)
    parts = np.split(np.arange(len(frames)), frames["server_time"].searchsorted(times, "right"))
    for now, rows in zip(times, parts, strict=False):
        batches = []
        for node, intake in enumerate(intakes):
            own = rows[nodes[rows] == node]
            for row in own[held[node, frames["receiver"][own]] != numbers[own]]:
                feed = int(frames["receiver"][row])
                if held[node, feed] != numbers[row]:
                    held[node, feed] = numbers[row]
                    intake.reconnected(feed, frames["server_time"][row])
            batches.append(batch := intake.take(frames[own], now))
            batch.receptions["connection"] = held[node, batch.receptions["receiver"]]
            for records in batch:
                records["receiver"] %= SKY.receivers
        yield batches


def batches_of(world, mixture):
    frames, numbers, nodes = lines(world, mixture)
    ticks = (frames["server_time"][-1] + 12 - START) / TICK_S
    world.times = (START + TICK_S * np.arange(1, ticks)).round(3)
    by_node = [list(log) for log in zip(*logs(world.times, frames, numbers, nodes), strict=True)]
    if mixture.cut:
        first, last, log = CUT, HEALED, by_node[0]
        held, log[first:last] = log[first:last], [empty_batch()] * (last - first)
        for tick, start in enumerate(range(0, len(held), 20), last):
            log[tick] = joined([log[tick], *held[start : start + 20]])
    return [*map(joined, zip(*by_node, strict=True))]


class FailingOver(Pipeline):
    """It takes no second looks, which change no verdict."""

    def __init__(self, model):
        super().__init__(model)
        self._engine = Engine()

    def fail_over(self, now):
        self._engine = Engine.restore([self._engine.snapshot()])
        self._calibrator = Calibrator(self.model)
        self._calibrator.resume(now, now)


def outcomes_of(mixture, world, batches):
    pipeline = FailingOver(world.model)
    for tick, (batch, now) in enumerate(zip(batches, world.times, strict=True)):
        if mixture.failover and tick == 600:
            pipeline.fail_over(now)
        yield pipeline.judge(batch, now, held_from(mixture, world, tick))


def held_from(mixture, world, tick):
    return world.times[CUT - 1 if mixture.cut and CUT <= tick < DRAINED else tick]


def run(mixture, world=None):
    """Returns a database of what was sent, heard and judged, which `WRONG` can be asked of."""
    world = world or world_of(mixture)
    batches = batches_of(world, mixture)
    return with_dates(as_tables(world, batches, [*outcomes_of(mixture, world, batches)]), world)


def with_dates(db, world):
    db.register("frame_rows", table(world.frames[["id", "server_time"]]))
    db.execute(DATED.format(frames=len(world.frames)))
    return db


def untaught_verdicts(seeds=(8023, 8036, 8021)):
    """Yields the verdicts of these worlds, as dicts, from a model that learning has no part in.

    Each counter's zero is that of its first frame. A third of the feeds are known to be queued.
    """
    for mixture in map(draw, seeds):
        world, engine = world_of(mixture), Engine()
        counted, radios = world.frames[world.frames["clock"] > 0], world.model.radios
        rows, first = np.unique(counted["receiver"], return_index=True)
        zeros = (counted["server_time"] - counted["clock"] / COUNTS_PER_S)[first]
        radios["zero"][rows], radios["zero_ends"][rows] = zeros.round(2), START + 1000
        radios["delay_spread_s"], radios["queued"][rows[::3]] = 0.1, 30
        outcomes = []
        for tick, batch in enumerate(batches_of(world, mixture)):
            now, held = world.times[tick], held_from(mixture, world, tick)
            outcomes.append(engine.tick(batch, world.model, now, now, held_from=held)[0])
        yield from verdict_table(*outcomes).to_pylist()


def count(mixture, queries):
    """Returns how many rows each of these named queries finds in the mixture's world."""
    db = run(mixture)
    return {name: db.sql(each).count("*").fetchall()[0][0] for name, each in queries.items()}


DATED = f"""
-- `unlagged` is when it would have come with no lag on its line.
create table heard as select c.*, f.server_time as unlagged
    from copies c join frame_rows f on f.id = c.id % {{frames}};
-- Each verdict with the sending that suits its time best, if its bytes were sent more than once.
-- `least_s` is the delay that all feeds have always had.
create table dated as
    select v.id, v.bytes, v.time, issued, time_basis, counted, seq is null as late, least_s,
        arg_min(s.time, (
            s.time > v.time + 1 or (time_basis = 'sent' and s.time < v.time - least_s - 1),
            abs(s.time - v.time)
        )) as sent
    from verdicts v asof join (
        select seen, min(seen - sent) over (order by seen) as least_s from paired where seen > sent
    ) l on v.issued >= l.seen
    join sent s on s.bytes = v.bytes
    join (select bytes, max(clock) > 0 as counted from copies group by bytes) c on c.bytes = v.bytes
    where revision = 0 group by all;
-- Each copy by which one source showed that it had heard its bytes before.
create table again as
    select bytes, given, turn, server_time - lag(server_time) over source as apart_s
    from (
        select bytes, receiver, if(clock = 0, connection, -1) as path, min(given) as given,
            min(server_time) as server_time, max(flags // 64) as turn
        from copies where flags & 8 = 0 group by bytes, receiver, path, if(clock = 0, id, clock)
    ) window source as (partition by bytes, receiver, path order by given, server_time)
    qualify apart_s is not null;
-- Copies with no counter, whose sending came over 2 s after the last verdict on its bytes.
-- One is `unshown` if no source had yet counted a repeat of them, or a lap since they were first
-- sent. Then the same input comes from a slow copy of an aircraft that repeats nothing.
create table silent as
    select h.id, h.bytes, unlagged, given, issued as last_issued, not exists (
        from again a where a.given < h.given and a.bytes[3:8] = h.bytes[3:8] and (
            a.bytes = h.bytes or apart_s > 5 and turn = 0
            and a.given > (select min(given) from copies c where c.bytes = h.bytes)
        )
    ) as unshown
    from heard h asof join sent s on h.bytes = s.bytes and unlagged >= s.time
    asof join verdicts v on h.bytes = v.bytes and given + {LONGEST_HOLD_S} >= issued
    where clock = 0 and flags & 12 = 0 and issued < s.time - 2;  -- neither a backlog nor an echo
"""
AMBIGUOUS = """counterless and (
    bytes not in (select bytes from copies where clock > 0)
    or bytes[3:8] in (select bytes[3:8] from counts where sent > 1)
)"""
"""Bytes of which a copy has no counter, and may be of a repeat for all that it shows."""
WRONG = {
    "short": BREACHES["no verdict"],
    "second seq": "from counts where numbered > sent and (sent = 1 or not counterless)",
    "spare": f"from counts where judged > if({AMBIGUOUS}, copies, sent)",
    "2 s unjudged": "from silent where not unshown",
    "silence": """
        with prompt as (
            select distinct h.bytes[3:8] as aircraft, s.time as sent
            from heard h asof join sent s on h.bytes = s.bytes and unlagged >= s.time
            where given < s.time + 2
        )
        from prompt p anti join verdicts v on p.aircraft = v.aircraft and abs(time - sent) <= 2""",
    "order": """
        select distinct a.id from paired a join paired b using (aircraft)
        where a.seq > b.seq and b.sent > a.sent and b.seen >= a.seen + 0.1""",
    "by counter": BREACHES["a seq against one connection's counter"],
    "after_seq": f"select distinct id from ({BREACHES['a wrong after_seq']})",
    "seq skipped": BREACHES["a seq skipped or used twice"],
    "postdated": BREACHES["dated after its first arrival, by more than keeps the times in order"],
    "early": "from dated where time < sent - 1",
    "before its run": f"""
        select distinct d.id from dated d join copies using (bytes)
        where time < greatest({START}, sent - nullif(clock, 0) / {COUNTS_PER_S}) - 1""",
    "false sent": """
        from dated
        where time_basis = 'sent' and time not between sent - 1 and sent + least_s + 1""",
    "false alert": """
        select aircraft from alerts
        except select printf('%06x', head & 16777215) from sent_rows where error_m > 300""",
}
"""Each finds the breaches of one promise. Whatever its basis, no `time` may be `early`."""
COSTS = {
    "2 s, unshown": "from silent where unshown",
    "uncounted twice": f"from counts where sent = 1 and judged > 1 and {AMBIGUOUS}",
    "unjudged repeats": "select unnest(range(judged, sent)) from counts",
    "outvoted": "from paired where outvoted and error_m < 300",
    "misdated": """
        from dated semi join paired using (id)
        where counted and time not between sent - 1 and sent + least_s + 1""",
    "late": "from verdicts where seq is null",
}
"""Less is better, and test_mixed_faults.py caps each. The first is of bytes alone, whose aircraft
mostly has other verdicts. `silence` above allows no such case for an aircraft.
"""
GAINS = {
    "messages": "from sent",
    "counted": "from dated where counted",
    "of those, sent": "from dated where counted and time_basis = 'sent'",
    "after_seq told": "from verdicts where after_seq is not null",
    "clean": "from verdicts where verdict = 'clean' and revision = 0",
    "suspect": "from verdicts where verdict = 'suspect' and revision = 0",
    "alerted": "select distinct aircraft from alerts",
}
