"""Verdicts as ASTERIX CAT021 edition 2.7 target reports, with the position validation state."""

import math
import struct
from collections.abc import Iterable, Iterator
from typing import Any

from skywatch.core.engine.position.cpr import altitude_m

CATEGORY = 21
MAX_BLOCK_BYTES = 1400
"""So that a block fits one datagram on Ethernet."""

_CONFIDENCE = {"clean": 0, "suspect": 1, "insufficient_coverage": 2}
_VALIDATION = {"insufficient_coverage": 1, "clean": 2, "suspect": 3}
_NUCP_OF_TYPE_CODE = {code: 18 - code for code in range(9, 19)} | {20: 9, 21: 8}
_MORE = 1  # the FX bit


def data_blocks(verdicts: Iterable[dict[str, Any]], sac: int, sic: int) -> Iterator[bytes]:
    """Revisions are left out: a tracker would take each for a new, stale position."""
    records = b""
    for verdict in verdicts:
        if verdict["revision"] == 0:
            record = _record(verdict, sac, sic)
            if 3 + len(records) + len(record) > MAX_BLOCK_BYTES:
                yield _block(records)
                records = b""
            records += record
    if records:
        yield _block(records)


def _block(records: bytes) -> bytes:
    return struct.pack(">BH", CATEGORY, 3 + len(records)) + records


def _record(verdict: dict[str, Any], sac: int, sic: int) -> bytes:
    frame, name = bytes.fromhex(verdict["frame"]), verdict["verdict"]
    type_code, altitude_ft = frame[4] >> 3, altitude_m(int.from_bytes(frame[4:11])) / 0.3048
    resolution = 2 if math.isnan(altitude_ft) else 1 - frame[5] % 2  # unknown, 100 ft or 25 ft
    quality = _NUCP_OF_TYPE_CODE.get(type_code, 0)
    items = {  # by field reference number
        1: bytes([sac, sic]),  # I021/010
        2: _extended(resolution << 3, _CONFIDENCE[name] << 1, (name == "suspect") << 5),  # 040
        11: frame[1:4],  # 080
        12: _whole(verdict["time"] % 86_400 * 128 // 1, 3),  # 073
        17: _extended(quality << 1, 0, 0, 0, 1 << 5 | _VALIDATION[name] << 3),  # 090
    }
    if verdict["lat"] is not None:
        items[6] = b"".join(_whole(verdict[key] * 2**23 / 180, 3) for key in ("lat", "lon"))  # 130
    if not math.isnan(altitude_ft):
        number, step_ft = (21, 25) if type_code <= 18 else (16, 6.25)  # 145 or 140
        items[number] = _whole(altitude_ft / step_ft, 2)
    present = [0] * ((max(items) + 6) // 7)
    for number in items:
        present[(number - 1) // 7] |= 0x80 >> (number - 1) % 7
    return _extended(*present) + b"".join(items[number] for number in sorted(items))


def _extended(*octets: int) -> bytes:
    return bytes([octet | _MORE for octet in octets[:-1]] + [octets[-1]])


def _whole(value: float, size: int) -> bytes:
    return (round(value) % (1 << 8 * size)).to_bytes(size)
