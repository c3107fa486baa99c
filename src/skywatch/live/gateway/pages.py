"""An excerpt as a gateway holds it: each operator's share of each tick, ready to be spelled."""

from bisect import bisect_right
from collections.abc import Mapping, Sequence
from itertools import accumulate, islice

import msgspec
import numpy as np

from skywatch.base.jit import Array
from skywatch.cluster.registry import Registry
from skywatch.formats.routes import Recipients
from skywatch.live.delivery.excerpts import Excerpt, Part, Query, own_rows
from skywatch.live.gateway.encoding import no_fix_objects, track_objects
from skywatch.live.gateway.limits import limited
from skywatch.live.gateway.verdict_json import Piece, VerdictJson


class Tick:
    """What the operators that were asked for are sent of one entry."""

    def __init__(self, part: Part, readers: Mapping[str, int], points: list[bytes]) -> None:
        """`readers` has each operator's number of streams. `points` are its tracks, as JSON."""
        self._readers, self._is_begun = readers, False
        outcome, routes = part.outcome, part.routes
        self.number, self.issued = part.number, outcome.issued
        self.shares: dict[str, dict[int, Array | list[bytes]]] = {}
        """By operator, and by rising place in `events.KINDS`: verdicts' rows, or other items."""
        self._json, self._kept = VerdictJson(outcome), dict[object, tuple[Piece, int]]()
        is_late = outcome.verdicts["late"]
        any_late = is_late.any()
        for name, rows in own_rows(routes.verdicts, readers).items():
            if any_late and (late := is_late[rows]).any():
                self._add(name, 0, rows[~late])
                self._add(name, 1, rows[late])
            else:
                self._add(name, 0, rows)
        lost = [b'"%06x"' % each for each in outcome.lost["aircraft"].tolist()]
        no_fix = [*map(msgspec.json.encode, no_fix_objects(outcome))]
        others = (lost, routes.lost), (no_fix, routes.no_fix), (points, routes.tracks)
        for kind, (objects, recipients) in enumerate(others, 2):
            self._add_objects(kind, objects, recipients)

    def piece(self, operator: str, kind: int, skip: int, most_bytes: int) -> Piece:
        """What follows the first `skip` items: as many as fit, and at least one.

        It is kept until each of the operator's streams has had it, so that it is spelled once.
        """
        if not self._is_begun:
            self._begin(most_bytes)
        key = operator, kind, skip, most_bytes
        if kept := self._kept.pop(key, None):
            piece, readers = kept
        else:
            items, readers = self.shares[operator][kind][skip:], self._readers[operator]
            if isinstance(items, list):
                count = max(bisect_right([*accumulate(len(e) + 1 for e in items)], most_bytes), 1)
                piece = b",".join(items[:count]), count
            else:
                (piece,) = self._json.pieces([items], most_bytes)
        if readers > 1:
            self._kept[key] = piece, readers - 1
        return piece

    def _begin(self, most_bytes: int) -> None:
        """Spell every operator's first piece, which is all that most have, in one call."""
        self._is_begun, readers = True, self._readers
        firsts = {
            name: rows
            for name, share in self.shares.items()
            if readers[name] and isinstance(rows := share.get(0), np.ndarray)
        }
        pieces = self._json.pieces([*firsts.values()], most_bytes) if firsts else []
        for name, piece in zip(firsts, pieces, strict=True):
            self._kept[name, 0, 0, most_bytes] = piece, readers[name]

    def _add(self, operator: str, kind: int, items: Array | list[bytes]) -> None:
        if len(items):
            self.shares.setdefault(operator, {})[kind] = items

    def _add_objects(self, kind: int, objects: list[bytes], recipients: Recipients) -> None:
        for name, rows in own_rows(recipients, self._readers).items() if objects else ():
            self._add(name, kind, [objects[row] for row in rows.tolist()])


class Page:
    def __init__(self, query: Query, excerpt: Excerpt) -> None:
        self.query, self.excerpt = query, excerpt
        self.last, self.watermark = excerpt.last, excerpt.watermark
        self.ticks: list[Tick] | None = []  # None once dropped

    def covers(self, operator: str, after: int) -> bool:
        """Whether it has all of that operator's rows from there to its end."""
        return self.query.operators.get(operator, self.last) <= after


def share_out(pages: Sequence[Page], registry: Registry, readers: Mapping[str, int]) -> None:
    """Fill in their ticks. Give many pages, since spelling track points has a fixed cost."""
    points = iter(track_objects([part.outcome for p in pages for part in p.excerpt.parts]))
    for page in pages:
        asked = {name: readers.get(name, 0) for name in page.query.operators}
        page.ticks = [
            Tick(limited(part, registry), asked, [*islice(points, len(part.outcome.tracks))])
            for part in page.excerpt.parts
        ]
