"""How well incidents are grouped into area events, on simulated runs that `score` has judged.

    python benchmarks/area_events.py WORLD...

Each WORLD is a folder from `skywatch simulate`, with the output of `score` in WORLD/out. Its alerts
are dispatched again, so a change to the grouping can be tried without judging anything again.
"""

import json
import sys
from collections import Counter
from itertools import groupby
from pathlib import Path

import msgspec
import numpy as np
import pyarrow.parquet as pq

from skywatch.core.engine.outcome import LOST, VERDICT, IncidentChange, Outcome
from skywatch.live.delivery.dispatch import Dispatcher


def grouping(events: dict[str, str | None], jammed: set[str]) -> str:
    own = Counter(event for name, event in events.items() if name[:6] in jammed)
    lone = [event for name, event in events.items() if name[:6] not in jammed]
    largest = max((count for event, count in own.items() if event), default=0)
    return (
        f"jammed in the largest event {largest}/{own.total()}, "
        f"unrelated in any event {sum(map(bool, lone))}/{len(lone)}"
    )


def measure(world: Path) -> None:
    episodes = json.loads((world / "truth" / "run.json").read_text())["episodes"]
    jammed = {f"{episode[0]:06x}" for episode in episodes if episode[4]}
    rows = pq.read_table(world / "out" / "alerts.parquet").to_pylist()
    changes = {(row["verdict_id"], row["state"] == "closed"): row for row in reversed(rows)}
    in_order = sorted(changes.values(), key=lambda row: row["issued"])
    dispatcher, alerts, notices = Dispatcher(), [], []
    for issued, tick in groupby(in_order, lambda row: row["issued"]):
        told = [msgspec.convert(row, IncidentChange) for row in tick]
        nothing = np.zeros(0, VERDICT), np.zeros(0, np.int64), np.zeros(0, LOST)
        alerts += [each.alert for each in dispatcher.dispatch(Outcome(issued, "", *nothing, told))]
        notices += [each.event for each in dispatcher.review(issued)]
    print(world.name)
    print("  as scored:", grouping({row["incident"]: row["area_event"] for row in rows}, jammed))
    print("  now:      ", grouping({each.incident: each.area_event for each in alerts}, jammed))
    announced = sum(each.state == "opened" for each in notices)
    print(f"  {announced} events announced, {len(alerts) - len(changes)} alerts only to rename")


if __name__ == "__main__":
    for folder in sys.argv[1:]:
        measure(Path(folder))
