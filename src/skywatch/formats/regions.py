"""A region as the registry holds it: a GeoJSON Polygon or MultiPolygon, in MessagePack.

Decoding a large one in one call would hold the interpreter's lock for a second, and with it every
stream or tick of the process. So these work in pieces, and are meant for a thread.
"""

from collections.abc import Iterator
from typing import Any, Final

import msgspec
import numpy as np
import shapely

from skywatch.base.jit import Array

_PIECE_VERTICES: Final = 2000
_items = msgspec.msgpack.Decoder(list[msgspec.Raw]).decode


class _Geometry(msgspec.Struct):
    type: str
    coordinates: msgspec.Raw


def region_json(region: msgspec.Raw) -> bytes:
    def ring(packed: msgspec.Raw) -> msgspec.Raw:
        pieces = (msgspec.json.encode(piece)[1:-1] for piece in _pieces(packed))
        return msgspec.Raw(b"[%b]" % b",".join(pieces))

    kind, polygons = _polygons(region)
    rings = [[*map(ring, polygon)] for polygon in polygons]
    return msgspec.json.encode(
        {"type": kind, "coordinates": rings[0] if kind == "Polygon" else rings}
    )


def region_polygons(region: msgspec.Raw) -> Array:
    def ring(packed: msgspec.Raw) -> Any:
        return shapely.linearrings(np.concatenate([*map(np.array, _pieces(packed))]))

    polygons = _polygons(region)[1]
    return np.array([shapely.polygons(ring(o), [*map(ring, h)] or None) for o, *h in polygons])


def _polygons(region: msgspec.Raw) -> tuple[str, Iterator[list[msgspec.Raw]]]:
    """Its type, and each polygon's rings."""
    geometry = msgspec.msgpack.decode(region, type=_Geometry)
    packed = geometry.coordinates
    return geometry.type, map(_items, [packed] if geometry.type == "Polygon" else _items(packed))


def _pieces(ring: msgspec.Raw) -> Iterator[list[list[float]]]:
    vertices = _items(ring)
    for start in range(0, len(vertices), _PIECE_VERTICES):
        piece = vertices[start : start + _PIECE_VERTICES]
        yield msgspec.msgpack.decode(msgspec.msgpack.encode(piece))
