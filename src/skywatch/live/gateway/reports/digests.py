"""An hour's spells in columns, so that a month of them can be added up at once."""

import re
from collections.abc import Iterable
from typing import Final, NamedTuple, get_args

import msgspec
import numpy as np

from skywatch.base.jit import Array
from skywatch.base.packing import pack, unpack
from skywatch.base.records import join
from skywatch.formats.spells import Effect, Spell

EFFECTS: Final[tuple[Effect, ...]] = get_args(Effect)
ROW: Final = np.dtype(
    [
        ("since", "f8"),
        *((name, "f4") for name in ("lasted_s", "lat", "lon", "altitude_ft")),
        ("aircraft", "u4"),
        ("callsign", "S8"),
        ("airline", "S3"),
        ("effect", "u1"),
    ]
)

_FORMAT: Final = "digest/1"
_AIRLINE: Final = re.compile(r"[A-Z]{3}(?=[0-9])")  # a registration has no digit there


class _Digest(NamedTuple):
    rows: Array
    sent: dict[str, msgspec.Raw]  # each operator's list of rows, of which a reader wants one


def digest_of(spells: list[Spell]) -> bytes:
    sent: dict[str, list[int]] = {}
    for row, spell in enumerate(spells):
        for operator in spell.operators:
            sent.setdefault(operator, []).append(row)
    return pack(_FORMAT, (np.array([*map(_row, spells)], ROW), sent))


def own_rows(digests: Iterable[bytes], operator: str) -> Array:
    decoded = (unpack(_FORMAT, each, _Digest) for each in digests)
    own = ((each.rows, each.sent[operator]) for each in decoded if operator in each.sent)
    return join([rows.take(np.fromiter(msgspec.msgpack.decode(it), int)) for rows, it in own], ROW)


def _row(spell: Spell) -> tuple[object, ...]:
    struck, callsign, airline = spell.struck, spell.callsign, _AIRLINE.match(spell.callsign or "")
    lat, lon, altitude_ft = (struck.lat, struck.lon, struck.altitude_ft) if struck else [None] * 3
    if altitude_ft is None and spell.levels_ft:
        altitude_ft = spell.levels_ft[1]
    return (
        *(spell.since, spell.last_seen - spell.since, lat, lon, altitude_ft),
        *(int(spell.aircraft, 16), callsign or "", airline[0] if airline else ""),
        EFFECTS.index(spell.effect),
    )
