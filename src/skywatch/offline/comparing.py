"""What changed between a cluster's stored results and a new run over the same frames."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any, Final

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds

from skywatch.formats.alerts import Alert
from skywatch.history.archive.selection import Period

COLUMNS: Final = ["id", "aircraft", "frame", "time", "seq", "revision", "verdict"]
"""Of the verdicts that are compared."""
CHANGED_VERDICTS: Final = pa.schema(
    [
        *((name, pa.string()) for name in ("aircraft", "frame")),
        ("time", pa.float64()),
        *((name, pa.string()) for name in ("stored_id", "stored", "rescored_id", "rescored")),
    ]
)

_SLICE_S: Final = 60.0
_SAME_WITHIN_S: Final = 5.0  # two runs may date one message differently
_NONE: Final = "none"


def changed_verdicts(stored: Path, rescored: list[Path], period: Period) -> Iterator[pa.Table]:
    """Yields each message whose last verdict differs, or that only one of the two judged."""
    old, new = ds.dataset(stored), ds.dataset(rescored)
    for since in np.arange(period.since, period.until, _SLICE_S).tolist():
        own = Period(since, min(since + _SLICE_S, period.until))
        before, after = (_final(each, own.widened(2 * _SAME_WITHIN_S)) for each in (old, new))
        yield _differing(before, after, own)


def changed_incidents(
    stored: list[Alert], rescored: list[Alert], period: Period
) -> list[dict[str, Any]]:
    """Returns those with suspect verdicts in the period that the other run has no match for."""
    old, new = (_incidents(alerts) for alerts in (stored, rescored))
    changes = []
    for change, own, others in ("gone", old, new), ("new", new, old):
        for name, (last, span) in own.items():
            twins = (s for a, s in others.values() if a.aircraft == last.aircraft)
            if _overlap(span, period) and not any(_overlap(span.widened(30), it) for it in twins):
                told = {"incident": name, "aircraft": last.aircraft, "callsign": last.callsign}
                changes.append(
                    {"change": change, **told, **span._asdict(), "confidence": last.confidence}
                )
    return changes


def _incidents(alerts: list[Alert]) -> dict[str, tuple[Alert, Period]]:
    """Returns each one's last alert, and when it was suspect."""
    found: dict[str, tuple[Alert, Period]] = {}
    for alert in alerts:
        span = Period(alert.spoofed_from or alert.time, alert.last_suspect)
        _, known = found.get(alert.incident, (alert, span))
        found[alert.incident] = (
            alert,
            Period(min(span.since, known.since), max(span.until, known.until)),
        )
    return found


def _overlap(one: Period, other: Period) -> bool:
    return one.since <= other.until and other.since <= one.until


def _final(verdicts: ds.Dataset, period: Period) -> pa.Table:
    """Returns the last revision of each, in the order of frame and time."""
    time = ds.field("time")
    table = verdicts.to_table(COLUMNS, (time >= period.since) & (time < period.until))
    table = pa.table(
        {n: table[n].cast(pa.string()) if n == "verdict" else table[n] for n in COLUMNS}
    )
    table = table.sort_by(
        [("aircraft", "ascending"), ("seq", "ascending"), ("revision", "ascending")]
    )
    is_revised = np.append(table["revision"].to_numpy()[1:] > 0, False)[: len(table)]
    is_revised[:-1] &= np.diff(table["seq"].cast(pa.float64()).to_numpy()) == 0
    return table.filter(~is_revised).sort_by([("frame", "ascending"), ("time", "ascending")])


def _differing(before: pa.Table, after: pa.Table, period: Period) -> pa.Table:
    """Each verdict is set against the other run's nearest in time on the same bytes."""
    frames = pa.concat_arrays(
        [*before["frame"].chunks, *after["frame"].chunks, pa.array([], pa.string())]
    )
    codes = frames.dictionary_encode().indices.to_numpy() * 1000.0  # further apart than any times
    old_keys, new_keys = (
        code + table["time"].to_numpy() - period.since
        for code, table in zip(np.split(codes, [len(before)]), (before, after), strict=True)
    )
    twins, orphans = (
        after.take(_nearest(old_keys, new_keys)),
        after.filter(_nearest(new_keys, old_keys).is_null()),
    )
    nothing = pa.nulls(len(orphans), pa.string())
    rows = [
        [
            *before.select(["aircraft", "frame", "time", "id", "verdict"]).columns,
            twins["id"],
            twins["verdict"],
        ],
        [
            *orphans.select(["aircraft", "frame", "time"]).columns,
            nothing,
            nothing,
            orphans["id"],
            orphans["verdict"],
        ],
    ]
    table = pa.concat_tables(
        pa.table(each, CHANGED_VERDICTS.names).cast(CHANGED_VERDICTS) for each in rows
    )
    differs = pc.not_equal(*(table[name].fill_null(_NONE) for name in ("stored", "rescored")))
    return table.filter(differs.to_numpy() & period.has(table["time"].to_numpy())).sort_by("time")


def _nearest(keys: Any, others: Any) -> pa.Array:
    """Returns, for each key, the row of the nearest other, or null if none is near."""
    order = others.argsort()
    padded = np.concatenate([[-np.inf], others[order], [np.inf]])
    right = padded.searchsorted(keys)
    nearest = right - (keys - padded[right - 1] < padded[right] - keys)
    is_far = np.abs(padded[nearest] - keys) > _SAME_WITHIN_S
    return pa.array(np.concatenate([[0], order, [0]])[nearest], mask=is_far)
