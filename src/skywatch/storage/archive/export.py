"""Every recorded reception once, in the order of server time, from the archive and the logs."""

import math
from collections.abc import AsyncIterator
from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.intake.frames import frame_bytes
from skywatch.core.intake.records import FRAME, RECEPTION
from skywatch.storage.archive.history import History
from skywatch.storage.archive.receptions import merge_by_time

_PIECE_ROWS: Final = 500_000


async def recorded(history: History, lasts: dict[str, int]) -> AsyncIterator[tuple[Array, int]]:
    """FRAME arrays from these logs up to these entries, each with the entries read for it."""
    sources = [(await history.log(name)).batches(1, last) for name, last in lasts.items()]
    held, rows, entries = [np.zeros(0, RECEPTION)], 0, 0
    async for header, batch in merge_by_time(sources, lambda entry: entry[0].since):
        if rows >= _PIECE_ROWS:
            frames, later = _split(join(held), header.since)
            yield frames, entries
            held, rows, entries = [later], 0, 0
        held.append(batch.receptions)
        rows, entries = rows + len(batch.receptions), entries + 1
    yield _split(join(held), math.inf)[0], entries


def _split(receptions: Array, through: float) -> tuple[Array, Array]:
    """Those up to a time as frames in order, and the later ones."""
    ordered = receptions.take(np.argsort(receptions["server_time"], kind="stable"))
    count = np.searchsorted(ordered["server_time"], through, "right")
    due, frames = ordered[:count], np.zeros(count, FRAME)
    for name in ("id", "server_time", "clock", "receiver", "signal"):
        frames[name] = due[name]
    frames["length"], frames["data"] = 14, frame_bytes(due["head"], due["body"])
    return frames, ordered[count:]
