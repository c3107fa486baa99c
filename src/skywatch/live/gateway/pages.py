"""An excerpt as a gateway holds it: each operator's share of each tick, ready to be spelled."""

from bisect import bisect_right
from collections.abc import Container, Mapping, Sequence
from itertools import accumulate, islice

import msgspec

from skywatch.base.jit import Array
from skywatch.cluster.registry import Registry
from skywatch.formats.routes import Recipients
from skywatch.live.delivery.excerpts import Excerpt, Part, Query, own_rows
from skywatch.live.gateway.encoding import no_fix_objects, track_objects
from skywatch.live.gateway.limits import limited
from skywatch.live.gateway.verdict_json import VerdictJson

Piece = tuple[bytes | memoryview, int]
"""Some items of a JSON array, without its brackets, and how many they are."""


class Tick:
    """What the operators that were asked for are sent of one entry."""

    def __init__(self, part: Part, operators: Container[str], points: list[bytes]) -> None:
        """`points` are its tracks, as JSON."""
        outcome, routes = part.outcome, part.routes
        self.number, self.issued = part.number, outcome.issued
        self.shares: dict[str, dict[int, Array | list[bytes]]] = {}
        """By operator, and by rising place in `events.KINDS`: verdicts' rows, or other items."""
        self._json, self._kept = VerdictJson(outcome), dict[object, tuple[Piece, int]]()
        is_late = outcome.verdicts["late"]
        any_late = is_late.any()
        for name, rows in own_rows(routes.verdicts, operators).items():
            if any_late and (late := is_late[rows]).any():
                self._add(name, 0, rows[~late])
                self._add(name, 1, rows[late])
            else:
                self._add(name, 0, rows)
        lost = [b'"%06x"' % each for each in outcome.lost["aircraft"].tolist()]
        no_fix = [*map(msgspec.json.encode, no_fix_objects(outcome))]
        others = (lost, routes.lost), (no_fix, routes.no_fix), (points, routes.tracks)
        for kind, (objects, recipients) in enumerate(others, 2):
            self._add_objects(kind, objects, recipients, operators)

    def piece(self, operator: str, kind: int, skip: int, most_bytes: int, readers: int) -> Piece:
        """What follows the first `skip` items: as many as fit, and at least one.

        It is kept until `readers` streams have had it, so an operator's are spelled once.
        """
        key = operator, kind, skip, most_bytes
        if kept := self._kept.pop(key, None):
            piece, readers = kept
        elif isinstance(items := self.shares[operator][kind][skip:], list):
            count = max(bisect_right([*accumulate(len(e) + 1 for e in items)], most_bytes), 1)
            piece = b",".join(items[:count]), count
        else:
            piece = self._json.piece(items, most_bytes)
        if readers > 1:
            self._kept[key] = piece, readers - 1
        return piece

    def _add(self, operator: str, kind: int, items: Array | list[bytes]) -> None:
        if len(items):
            self.shares.setdefault(operator, {})[kind] = items

    def _add_objects(
        self, kind: int, objects: list[bytes], recipients: Recipients, operators: Container[str]
    ) -> None:
        for name, rows in own_rows(recipients, operators).items():
            self._add(name, kind, [objects[row] for row in rows.tolist()])


class Page:
    def __init__(self, query: Query, excerpt: Excerpt) -> None:
        self.query, self.excerpt = query, excerpt
        self.last, self.watermark = excerpt.last, excerpt.watermark
        self.ticks: list[Tick] | None = []  # None once dropped
        self.readers: Mapping[str, int] = {}  # by operator, the streams that are expected

    def covers(self, operator: str, after: int) -> bool:
        """Whether it has all of that operator's rows from there to its end."""
        return self.query.operators.get(operator, self.last) <= after


def share_out(pages: Sequence[Page], registry: Registry, readers: Mapping[str, int]) -> None:
    """Fill in their ticks. Give many pages, since spelling track points has a fixed cost."""
    points = iter(track_objects([part.outcome for p in pages for part in p.excerpt.parts]))
    for page in pages:
        page.readers, asked = readers, page.query.operators
        page.ticks = [
            Tick(limited(part, registry), asked, [*islice(points, len(part.outcome.tracks))])
            for part in page.excerpt.parts
        ]
