"""Receptions for an export, with the little that it needs to know of their verdicts."""

from collections.abc import Iterable
from typing import Final, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.intake.records import RECEPTION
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
NAMED: Final = np.dtype([("id", "i8"), ("head", "u4")])

_NEEDED: Final = ("frame", "time", "receptions", "message")


class Heard(NamedTuple):
    receptions: Array  # RECEPTION
    named: Array = np.zeros(0, NAMED)  # by verdicts; they may be of other rows than these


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
    spelled = _named_by(verdicts, verdicts["frame"])
    return Heard(_with_others(receptions, others, period), join([implied, spelled]))


def of(
    receptions: Array, verdicts: pa.Table | None, others: Iterable[Array], period: Period
) -> Heard:
    """From records, and verdicts as the API gives them."""
    receptions = _with_others(receptions.compress(period.has(sent(receptions))), others, period)
    if not verdicts:
        return Heard(receptions)
    return Heard(receptions, _named_by(verdicts, from_hex(verdicts["frame"])))


def _named_by(verdicts: pa.Table, frames: pa.ChunkedArray) -> Array:
    (heads, _), lists = heads_and_bodies(frames), verdicts["receptions"]
    named = np.empty(len(ids := pc.list_flatten(lists)), NAMED)
    named["id"], named["head"] = ids, heads[pc.list_parent_indices(lists).to_numpy()]
    return named


def _with_others(receptions: Array, others: Iterable[Array], period: Period) -> Array:
    joined = [receptions]
    for frames in filter(len, others):
        rows = np.zeros(len(frames), RECEPTION)
        rows[list(frames.dtype.names or ())] = frames
        rows["id"] = NO_ID
        joined.append(rows.compress(period.has(sent(rows))))
    return join(joined) if len(joined) > 1 else receptions
