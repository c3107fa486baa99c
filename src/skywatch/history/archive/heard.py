"""Receptions for an export, with the little that it needs to know of their verdicts."""

from collections.abc import Iterable
from typing import Final, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.intake.records import BACKLOG, CLOCKED, RECEPTION, TURN
from skywatch.history.archive.manifest import OTHER_FRAMES
from skywatch.history.archive.selection import ALWAYS, Period
from skywatch.history.archive.sources import Fetched
from skywatch.history.archive.tables import parts
from skywatch.history.archive.tables.contents import sent
from skywatch.history.archive.tables.frames import Aircraft, among, from_hex, heads_and_bodies
from skywatch.history.archive.tables.linking import unlink
from skywatch.history.archive.tables.records import records_of
from skywatch.history.archive.tables.verdicts import with_floats

NO_ID: Final = -1
"""Of a recorded frame that is no reception."""
NEAR_S: Final = 8.0
"""Twins are this close in time, if either has a verdict within half of it."""
NAMED: Final = np.dtype([("id", "i8"), ("head", "u4")])

_JUDGED: Final = np.dtype([("time", "f8"), ("body", "u8"), ("head", "u4")])
_NEEDED: Final = ("frame", "time", "issued", "receptions", "message")
_MIXER: Final = np.uint64(0x9E3779B97F4A7C15)


class Heard(NamedTuple):
    receptions: Array  # RECEPTION
    named: Array = np.zeros(0, NAMED)  # by verdicts; they may be of other rows than these
    judged: Array = np.zeros(0, _JUDGED)


def in_part(fetched: Fetched, aircraft: Aircraft, period: Period) -> Heard:
    part, files = fetched
    if parts.is_first_format(part):
        contents = parts.decode_part(fetched, aircraft)
        return of(contents.receptions, contents.verdicts, (), period)
    others = [records_of(parts.table_of(files[n]), RECEPTION) for n in OTHER_FRAMES if n in files]
    if aircraft is not None:
        others = [rows.compress(among(aircraft)(rows["head"])) for rows in others]
    verdicts = with_floats(parts.stored_verdicts(files, aircraft, _NEEDED))
    receptions, _, used = unlink(
        parts.stored_receptions(files), verdicts, aircraft, None if period == ALWAYS else period
    )
    implied = np.empty(used.sum(), NAMED)
    implied["id"], implied["head"] = receptions["id"][used], receptions["head"][used]
    spelled, judged = _of_verdicts(verdicts, verdicts["frame"], period)
    return Heard(_with_others(receptions, others, period), join([implied, spelled]), judged)


def of(
    receptions: Array, verdicts: pa.Table | None, others: Iterable[Array], period: Period
) -> Heard:
    """From records, and verdicts as the API gives them."""
    receptions = _with_others(receptions.compress(period.has(sent(receptions))), others, period)
    if not verdicts:
        return Heard(receptions)
    return Heard(receptions, *_of_verdicts(verdicts, from_hex(verdicts["frame"]), period))


class Doubts:
    """Finds the receptions of a period that may have a twin which was dated long before them."""

    def __init__(self, period: Period) -> None:
        self._period = period
        self._rows: list[Array] = []
        self._judged: list[Array] = []

    def add(self, heard: Heard) -> None:
        rows = heard.receptions
        rows = rows.compress(self._period.has(sent(rows)) & (rows["id"] != NO_ID))
        self._rows.append(_in_doubt(rows, heard.judged))
        self._judged.append(heard.judged)

    def aircraft(self) -> frozenset[int]:
        rows = _in_doubt(join(self._rows, RECEPTION), join(self._judged, _JUDGED))
        return frozenset(np.unique(rows["head"] & 0xFFFFFF).tolist())


def _in_doubt(rows: Array, judged: Array) -> Array:
    """Those with no verdict of about their time, and those that no counter dates if they came in
    a backlog or repeat their bytes."""
    if not len(rows) or not len(judged):
        return rows
    judged = judged.compress(np.isfinite(judged["time"]))
    keys = np.sort(np.append(_keys(judged, judged["time"]), np.inf))
    wanted = _keys(rows, sent(rows))
    after = keys[np.searchsorted(keys, wanted - NEAR_S / 2 * 1j)]
    found = (after.real == wanted.real) & (after.imag <= wanted.imag + NEAR_S / 2)
    flags = rows["flags"]
    return rows.compress(
        ~found | (flags & CLOCKED == 0) & ((flags & BACKLOG != 0) | (flags >= TURN))
    )


def _keys(rows: Array, times: Array) -> Array:
    """NumPy orders these by frame, and then by time."""
    keys: Array = ((rows["body"] * _MIXER ^ rows["head"]) * _MIXER >> np.uint64(11)).astype(complex)
    keys.imag = times
    return keys


def _of_verdicts(
    verdicts: pa.Table, frames: pa.ChunkedArray, period: Period
) -> tuple[Array, Array]:
    judged, lists = np.empty(len(verdicts), _JUDGED), verdicts["receptions"]
    judged["head"], judged["body"] = heads_and_bodies(frames)
    judged["time"] = verdicts["time"].to_numpy()
    named = np.empty(len(ids := pc.list_flatten(lists)), NAMED)
    named["id"], named["head"] = ids, judged["head"][pc.list_parent_indices(lists).to_numpy()]
    is_prompt = verdicts["issued"].to_numpy() < period.until  # or it may name a copy from after it
    return named, judged.compress(period.has(judged["time"]) & is_prompt)


def _with_others(receptions: Array, others: Iterable[Array], period: Period) -> Array:
    joined = [receptions]
    for frames in filter(len, others):
        rows = np.zeros(len(frames), RECEPTION)
        rows[list(frames.dtype.names or ())] = frames
        rows["id"] = NO_ID
        joined.append(rows.compress(period.has(sent(rows))))
    return join(joined) if len(joined) > 1 else receptions
