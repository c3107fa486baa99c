"""DuckDB views of an archive's files, which fill in what those store only once."""

import glob
from pathlib import Path
from string import Template
from typing import Final

from skywatch.base.errors import InputError
from skywatch.history.archive.folder import Folder

_LINKED: Final = Template(Path(__file__).with_name("views.sql").read_text())
_PLAIN: Final = "tracks", "alerts", "area_events", "uptimes"
_OPTIONS: Final = "union_by_name = true, hive_partitioning = false"  # or a folder id=7 is a column
_SEGMENTS: Final = "segments", "archive/segments", "*/segments", "data/*/segments"


def views_sql(folder: Path | str, days: str = "*") -> str:
    """Returns the SQL for `receptions`, `verdicts` and each other table that has files.

    `folder` is a cluster's, a backup's or an archiver's. `days` is a pattern such as "2027-01-*".
    """
    root = Path(folder).resolve()
    if (root / "encrypted").exists():
        raise InputError(f"{folder} is an encrypted backup: make one with --no-encrypt to read it")
    found = (it for under in _SEGMENTS for it in root.glob(f"{under}/{days}/{'[0-9]' * 8}"))
    copies = sorted(found)  # each segment is on several machines
    segments = {int(each.name): each for each in copies if _is_whole(each)}
    if damaged := [each for each in copies if int(each.name) not in segments]:
        raise InputError(f"{damaged[0]} lacks a file or part of one, and has no whole copy here")
    if not segments:
        raise InputError(f"{folder} holds no segment of an archive for the days {days}")
    if days.strip("*") == "" and (missing := max(segments) - min(segments) + 1 - len(segments)):
        raise InputError(
            f"{folder} lacks {missing:,} segments. A large cluster spreads them out, "
            "and `skywatch backup` gathers them. To read what is here, name the days"
        )
    files = {name: _listed(segments, name) for name in ("receptions", "verdicts", *_PLAIN)}
    plain = (
        f"create or replace view {name} as from read_parquet({files[name]}, {_OPTIONS});\n"
        for name in _PLAIN
        if files[name]
    )
    if not (files["receptions"] and files["verdicts"]):
        raise InputError(f"{folder} holds no reception with a verdict for the days {days}")
    return _LINKED.substitute(files, options=_OPTIONS) + "".join(plain)


def _is_whole(segment: Path) -> bool:
    return Folder(segment.parents[2]).manifest(f"{segment.parent.name}/{segment.name}") is not None


def _listed(segments: dict[int, Path], table: str) -> str:
    paths = (
        path for _, each in sorted(segments.items()) for path in each.glob(f"{table}-*.parquet")
    )
    quoted = ["'" + glob.escape(str(path)).replace("'", "''") + "'" for path in paths]
    return f"[{', '.join(quoted)}]" if quoted else ""
