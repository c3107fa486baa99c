"""An aircraft's verdicts round the start of its incident, with who did and did not hear it."""

from typing import Any

import numpy as np

from skywatch.cluster.logs import shard_log
from skywatch.core.engine.sequencing.ordering import JUDGED_BY_S
from skywatch.core.engine.sharding import shard_of
from skywatch.formats.alerts import Alert
from skywatch.history.archive.past import History, Past
from skywatch.live.gateway.gateway import Gateway
from skywatch.live.gateway.limits import limit_rows

BEFORE_S, AFTER_S = 30, 90
BACKLOG_S = 120
"""If an ingest node is behind at the end, its backlog is waited for this much longer."""
_ON_TIME_S = 5


async def read_evidence(
    gateway: Gateway, operator: str, opened: Alert, began: int
) -> dict[str, Any]:
    """One sample for each second in which a message was sent, however late it was judged."""
    node, feed, aircraft = gateway.node, gateway.feed, int(opened.aircraft, 16)
    onset = min(began, int(opened.time) + _ON_TIME_S)
    since, until = onset - BEFORE_S, onset + AFTER_S
    history, judged_by = (
        History(node.config, node.store, node.registry),
        began + AFTER_S + JUDGED_BY_S,
    )
    # An idle shard gets past a time without committing a tick that shows it.
    heard = feed.heard(operator)
    complete = heard.through >= judged_by and not (heard.partial or heard.delayed)
    newest: dict[object, dict[str, Any]] = {}  # each message's last revision
    partial = False
    for generation, count in enumerate(node.newest_layout.shard_counts):
        log = await history.log(shard_log(generation, shard_of(np.array([aircraft]), count)[0]))
        last = await log.last_hint()
        end, partial = await _reaching(log, judged_by, last)
        if partial:
            end, partial = await _reaching(log, judged_by + BACKLOG_S, last)
        first = await log.first_issued(began - BEFORE_S)
        spans = [(first, min(end, last))]
        if onset < began:  # the ticks of the messages' own time too, but not the hours between
            due, _ = await _reaching(log, until + JUDGED_BY_S, last)
            spans.insert(0, (await log.first_issued(since), min(due, first - 1)))
        rows = [
            (row["tick"], row)
            for span in spans
            async for table in log.brief_verdicts(*span, frozenset([aircraft]))
            for row in table.to_pylist()
            if since <= row["time"] < until and not row["outvoted"]
        ]
        await limit_rows(rows, log, operator, node.registry)
        newest |= {(int(row["time"]), row["seq"] or row["id"]): row for _, row in rows}
        if end <= last:
            complete = True
            break
    samples = {int(row["time"]): row for row in sorted(newest.values(), key=_precedence)}
    return {
        "samples": [_sample(second, row) for second, row in sorted(samples.items())],
        "complete": complete,
        "partial": partial,
    }


def _precedence(row: dict[str, Any]) -> tuple[bool, bool]:
    """A suspect verdict stands for its second, and then one that is not late."""
    return row["verdict"] == "suspect", row["seq"] is not None


async def _reaching(log: Past, time: float, last: int) -> tuple[int, bool]:
    """The first entry whose watermark has reached that time, and whether it is `partial`."""
    number = await log.first_where(lambda summary: summary.progress.now >= time)
    return number, number <= last and (await log.progress_at(number)).partial


def _sample(second: int, row: dict[str, Any]) -> dict[str, Any]:
    return {
        "time": second,
        "verdict": row["verdict"],
        "heard": row["witnesses"],
        "unexpected": row["unexpected"],
        "missing": row["missing"],
    }
