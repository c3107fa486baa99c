"""The file beside an export of receptions, with the recorded frames that are no receptions.

They give callsigns, and show the aircraft that have no fix. `score` reads both files as one.
"""

import logging
from collections.abc import Iterator, Sequence
from itertools import chain
from pathlib import Path
from typing import Final

import numpy as np
import pyarrow.parquet as pq

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.intake.records import FRAME
from skywatch.offline.files.recordings import read_frames
from skywatch.offline.files.tables import is_parquet

EXPORT_COLUMN: Final = "logged_ids"
"""Only an export has it, so any other recording that takes its name is read alone."""

_HEADER_BYTES = 4096
_log = logging.getLogger(__name__)


def other_frames_of(export: Path) -> Path:
    """Returns its path, which no pattern for Parquet or CSV files matches."""
    return export.with_name(f"{export.name}.others")


def read_with_other_frames(paths: Sequence[Path], ids: Sequence[str]) -> Iterator[Array]:
    """Like `read_frames`. Each of the other frames has the id of the row before it."""
    beside = {other_frames_of(path): path for path in paths}
    paths = [path for path in paths if path not in beside]
    wanted = [file for file, path in beside.items() if path in paths and _is_export(path)]
    for missing in (file for file in wanted if not file.exists()):
        _log.warning(
            "Warning: %s is missing. Without it, an export shows no callsign and no aircraft "
            "that lost its fix, unless it was made with --all-frames.",
            missing,
        )
    others = read_frames([file for file in wanted if file.exists()], ids)
    return _interleaved(read_frames(paths, ids), others)


def _is_export(path: Path) -> bool:
    if not path.is_file():  # a pipe can be read only once
        return False
    if is_parquet(path):
        return EXPORT_COLUMN in pq.read_schema(path).names
    with path.open("rb") as file:
        return EXPORT_COLUMN.encode() in file.readline(_HEADER_BYTES)


def _interleaved(chunks: Iterator[Array], others: Iterator[Array]) -> Iterator[Array]:
    waiting, last_id = np.zeros(0, FRAME), 0
    for frames in chunks:
        until, last_id = frames["server_time"][-1], frames["id"][-1]
        while (
            not np.any(waiting["server_time"] > until) and (more := next(others, None)) is not None
        ):
            waiting = join([waiting, more])
        is_due = waiting["server_time"] <= until
        due, waiting = waiting[is_due], waiting[~is_due]
        places = np.searchsorted(frames["server_time"], due["server_time"], "right")
        due["id"] = frames["id"][np.maximum(places - 1, 0)]
        yield np.insert(frames, places, due) if len(due) else frames
    for rest in filter(len, chain([waiting], others)):
        rest["id"] = last_id
        yield rest
