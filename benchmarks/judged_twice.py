"""Traces the messages that a run of `skywatch bench --out FOLDER` judged twice.

python -m benchmarks.judged_twice FOLDER

It prints when they were sent. For a few it prints the verdicts, and each copy as the engine saw it.
Times are in seconds after the sending. A copy is: its region, its flags,
when it arrived, when the engine took it, its lag, the time by its zero, and how young that was.
"""

import asyncio
import sys
from collections import Counter
from pathlib import Path

import duckdb
import numpy as np

from skywatch.cluster.config import load_config
from skywatch.cluster.logs import Shard
from skywatch.cluster.supervision.stopped import reading
from skywatch.core.engine.sharding import shard_of
from skywatch.core.intake.clock import clock_seconds
from skywatch.core.intake.records import joined
from skywatch.core.learning.regions.division import division_of
from skywatch.history.archive.opening import THREADS
from skywatch.history.archive.past import History
from skywatch.history.replay.tape import Tape
from skywatch.testbed.bench.plan import message_keys

TRACED, COPIES_A_VERDICT, BEFORE_S = 3, 3, 5.0
TWICE = """
    with sent as (from '{0}/sent-0.parquet'),
    judged as (select distinct key, seq, issued from '{0}/verdicts-*.parquet' where revision = 0)
    select key, aircraft, time, time - (select min(time) from sent), hub, max(issued)
    from judged join (from sent qualify count(*) over (partition by key) = 1) using (key)
    group by all having count(*) > 1 order by time"""


async def trace(history, shards, key, aircraft, time, issued):
    shard = Shard(0, int(shard_of(np.array([aircraft], np.uint32), shards)[0]), shards)
    log, tape = await history.log(shard.log), Tape(history, frozenset([aircraft]))
    first, last = await log.first_issued(time - BEFORE_S), await log.first_issued(issued)
    consumed, rows, frame = None, {}, ""
    async for summary in log.summaries(max(first - 1, 1), last):
        progress = summary.progress
        reached = {ingest: read.number for ingest, read in progress.consumed.items()}
        copies = joined(await tape.taken(consumed or reached, reached)).receptions
        consumed, model = reached, await tape.model(progress.calibration)
        for copy in copies[message_keys(copies["head"], copies["body"]) == key]:
            radio, frame = model.radios[copy["receiver"]], f"{copy['head']:08x}{copy['body']:014x}"
            by_zero = radio["zero"] + clock_seconds(copy["clock"], copy["flags"]) - time
            rows[copy["id"]] = (
                f"r{division_of(model.sites).homes[copy['receiver']]} f{copy['flags']} "
                f"{copy['server_time'] - time:.2f} {progress.now - time:.1f} {copy['lag_s']:.1f} "
                f"z{by_zero if radio['zero'] else np.nan:.2f} y{radio['young']}"
            )
    await tape.aclose()
    print(f"{aircraft:06x}, with {len(rows)} copies:")
    async for table in log.verdicts(first, last):
        for each in table.filter(np.array(table["aircraft"]) == f"{aircraft:06x}").to_pylist():
            if each["frame"].startswith(frame) and not each["revision"]:
                named = [row for copy, row in rows.items() if copy in each["receptions"]]
                when = f"{each['time'] - time:.2f} {each['time_basis']} {each['issued'] - time:.1f}"
                print(f" seq {each['seq']} {when} {'outvoted ' * each['outvoted']}{len(named)}:")
                print("  " + "; ".join(named[:COPIES_A_VERDICT]))


async def main(folder):
    twice = duckdb.sql(TWICE.format(folder)).fetchall()
    seconds = dict(Counter(int(row[3]) for row in twice))
    print(f"{len(twice)} twice, {sum(row[4] for row in twice)} at the hub; by second: {seconds}")
    if twice:
        async with reading(load_config(folder / "cluster")) as (config, store, registry):
            history = History(config, store, registry)
            history.archive.threads = THREADS
            for key, aircraft, time, _, _, issued in twice[:: -(-len(twice) // TRACED)]:
                await trace(history, config.layout.shard_counts[0], key, aircraft, time, issued)


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1])))
