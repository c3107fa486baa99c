"""Runs the archive's compiled code on a few rows, to fill Numba's cache.

An archiver does not do this as it starts, since one that never writes need not load Numba at all.
"""

import tempfile
from pathlib import Path

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.engine.outcome import LOST, VERDICT, Outcome
from skywatch.core.intake import stamps
from skywatch.core.intake.records import RECEPTION, UPTIME, Batch
from skywatch.formats.receptions import Header, encode_entry, numbered
from skywatch.formats.routes import NOBODY, Routes
from skywatch.formats.tick import Bookmark, Progress, SavedTick, encode_tick
from skywatch.history.archive.heard import NAMED, Heard
from skywatch.history.archive.manifest import Part
from skywatch.history.archive.recording import Recording
from skywatch.history.archive.tables import contents
from skywatch.history.archive.tables.entries import Row
from skywatch.history.archive.tables.parts import decode_part, encode_part


def warm() -> None:
    """Writes a part, and reads it back."""
    receptions = numbered(_twins(), 0)
    batch, header = Batch(receptions, np.zeros(1, UPTIME)), Header(0.0, 1.0, 0, len(receptions))
    heard = [Row("receptions-0", 1, encode_entry(header, batch, 1))]
    verdicts = np.zeros(1, VERDICT)
    verdicts["used"] = 1
    outcome = Outcome(1.0, "", verdicts, receptions["id"][:1].copy(), np.zeros(0, LOST), [])
    progress = Progress(1.0, 1.0, {}, 0, Bookmark(0, 0))
    tick = encode_tick(SavedTick(progress, outcome, Routes(NOBODY, NOBODY, NOBODY)))
    gathered = contents.traffic(heard, [Row("shard-0-0", 1, tick)], 0, 1)
    for each in (contents.index(heard, []), gathered):
        part, data = encode_part(Part("traffic", {}), (1, 0), each, ["warm"])
        decode_part((part, {table: data[file.name] for table, file in part.files.items()}))


def warm_export() -> None:
    """This takes longer, so only a wheel is built with it."""
    rows = _twins()
    with tempfile.TemporaryDirectory() as folder:
        recording = Recording(Path(folder), len(rows), ["warm"])
        recording.add(Heard(rows, np.zeros(0, NAMED)))
        list(recording.pieces())
        recording.close()


def _twins() -> Array:
    """Two messages with no counter, on each of two connections."""
    rows = np.zeros(4, RECEPTION)
    rows["id"], rows["connection"], rows["body"] = range(4), (0, 0, 1, 1), (0, 1, 0, 1)
    rows["server_time"], rows["stamp"] = (1.0, 2.0, 1.0, 2.0), stamps.WHOLE
    return rows


if __name__ == "__main__":
    warm_export()
