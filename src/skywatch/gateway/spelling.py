"""The rows of `verdict_table` as JSON, written by compiled code with no object for each value."""

from enum import IntEnum, auto

import msgspec
import numpy as np

from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.engine.outcome import Outcome, Verdict
from skywatch.intake.frames import frame_bytes


class _Field(IntEnum):
    """In a template, each is a control character, which JSON has no other use for."""

    AIRCRAFT = auto()
    SEQ = auto()
    REVISION = auto()
    VERDICT = auto()
    RESOLUTION = auto()
    FRAME = auto()
    TIME = auto()
    LAT = auto()
    LON = auto()
    RECEPTIONS = auto()
    INCIDENT = auto()
    TRUE_LAT = auto()
    TRUE_LON = auto()
    TRUE_RADIUS = auto()


_TEMPLATE = (
    '{{"id":"{AIRCRAFT}-{SEQ}-{REVISION}-%d","aircraft":"{AIRCRAFT}","seq":{SEQ},'
    '"revision":{REVISION},"verdict":"{VERDICT}","resolution_km":{RESOLUTION},"frame":"{FRAME}",'
    '"time":{TIME},"issued":%b,"lat":{LAT},"lon":{LON},"model":%b,"receptions":[{RECEPTIONS}],'
    '"incident":{INCIDENT},"true_lat":{TRUE_LAT},"true_lon":{TRUE_LON},'
    '"true_radius_km":{TRUE_RADIUS}}},'
).format_map({field.name: chr(field) for field in _Field})
_NAMES = np.array([name.lower().encode() for name in Verdict.__members__])[:, None].view(np.uint8)
_HEX, _NULL = np.frombuffer(b"0123456789abcdef", np.uint8), np.frombuffer(b"null", np.uint8)
_SPACE, _QUOTE, _COMMA, _MINUS, _POINT, _ZERO = b' ",-.0'
_FIELD_BYTES = 28  # of the longest field, or of one reception
_FIELDS = sum(character < " " for character in _TEMPLATE)


def spell(outcome: Outcome) -> tuple[memoryview, Array]:
    """An object and a comma for each verdict; and where each begins, and the last ends."""
    shared = msgspec.json.encode(outcome.issued), msgspec.json.encode(outcome.model)
    template = np.frombuffer(_TEMPLATE.encode() % (outcome.issued, *shared), np.uint8)
    verdicts = outcome.verdicts
    count, used = len(verdicts), len(outcome.receptions)
    text = np.empty(count * len(template) + (count * _FIELDS + used) * _FIELD_BYTES, np.uint8)
    starts = np.zeros(count + 1, np.int64)
    frames = frame_bytes(verdicts["head"], verdicts["body"])
    _fill(template, verdicts, frames, outcome.receptions, text, starts)
    return text.data, starts


@kernel
def _fill(
    template: Array, verdicts: Array, frames: Array, receptions: Array, text: Array, starts: Array
) -> None:
    at = first = 0
    for index, row in enumerate(verdicts):
        for byte in template:
            if byte >= _SPACE:
                at = _put(text, at, byte)
            elif byte != _Field.RECEPTIONS:
                at = _field(text, at, byte, row, frames[index])
            else:
                for place in range(first, first + row.used):
                    at = _put(text, at, _COMMA) if place > first else at
                    at = _integer(text, at, receptions[place])
        starts[index + 1], first = at, first + row.used


@inner
def _field(text: Array, at: int, field: int, row: Record, frame: Array) -> int:
    if field == _Field.AIRCRAFT:
        at = _hex(text, at, frame[1:4])
    elif field in (_Field.SEQ.value, _Field.REVISION.value):
        at = _integer(text, at, row.seq if field == _Field.SEQ else row.revision)
    elif field == _Field.VERDICT:
        at = _word(text, at, _NAMES[row.verdict])
    elif field == _Field.FRAME:
        at = _hex(text, at, frame)
    elif field == _Field.INCIDENT:
        at = (
            _incident(text, at, frame[1:4], row.incident)
            if row.incident
            else _word(text, at, _NULL)
        )
    elif field == _Field.RESOLUTION:
        at = _decimal(text, at, np.ceil(np.float64(row.resolution_km) * 100) / 100, 2)
    elif field == _Field.TIME:
        at = _decimal(text, at, row.time, 3)
    elif field in (_Field.LAT.value, _Field.LON.value):
        at = _decimal(text, at, row.lat if field == _Field.LAT else row.lon, 6)
    elif field == _Field.TRUE_RADIUS:
        at = _decimal(text, at, row.true_radius_km, 2)
    else:
        at = _decimal(text, at, row.true_lat if field == _Field.TRUE_LAT else row.true_lon, 4)
    return at


@inner
def _incident(text: Array, at: int, address: Array, began: int) -> int:
    at = _hex(text, _put(text, at, _QUOTE), address)
    return _put(text, _integer(text, _put(text, at, _MINUS), began), _QUOTE)


@inner
def _decimal(text: Array, at: int, value: float, places: int) -> int:
    """Rounded as NumPy rounds, and without trailing zeros."""
    scaled = np.rint(np.float64(value) * 10**places)
    if not abs(scaled) < 2.0**62:
        return _word(text, at, _NULL)
    at = _put(text, at, _MINUS) if np.signbit(scaled) else at
    whole, fraction = divmod(np.int64(abs(scaled)), 10**places)
    point = _integer(text, at, whole)
    at = _integer(text, point, 10**places + fraction)  # whose leading 1 makes room for the point
    text[point] = _POINT
    while at > point + 2 and text[at - 1] == _ZERO:
        at -= 1
    return at


@inner
def _integer(text: Array, at: int, value: int) -> int:
    """Not a negative one."""
    ten, rest, end = np.uint64(10), np.uint64(value), at + 1
    while rest >= ten:
        rest, end = rest // ten, end + 1
    rest = np.uint64(value)
    for place in range(end - 1, at - 1, -1):
        text[place], rest = np.uint64(_ZERO) + rest % ten, rest // ten
    return end


@inner
def _hex(text: Array, at: int, data: Array) -> int:
    for byte in data:
        at = _put(text, _put(text, at, _HEX[byte >> 4]), _HEX[byte & 15])
    return at


@inner
def _word(text: Array, at: int, word: Array) -> int:
    for byte in word:
        at = _put(text, at, byte) if byte else at
    return at


@inner
def _put(text: Array, at: int, byte: int) -> int:
    text[at] = byte
    return at + 1
