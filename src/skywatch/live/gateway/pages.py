"""An excerpt as a gateway holds it: each operator's share of each tick, ready to be spelled."""

from bisect import bisect_right
from collections.abc import Iterable, Mapping
from itertools import accumulate
from typing import Final, TypeAlias

import msgspec

from skywatch.base.jit import Array
from skywatch.cluster.registry import Registry
from skywatch.formats.routes import NOBODY, Recipients
from skywatch.live.delivery.excerpts import Excerpt, Part, Query, own_rows
from skywatch.live.gateway.encoding import no_fix_objects
from skywatch.live.gateway.events import Text
from skywatch.live.gateway.limits import limited
from skywatch.live.gateway.track_json import track_objects
from skywatch.live.gateway.verdict_json import Piece, VerdictJson

Share: TypeAlias = dict[int, Array | list[bytes]]
"""By rising place in `events.KINDS`: verdicts' rows, or other items as JSON."""
_AT_ONCE: Final = 4  # pieces of one share: few enough to stay in the cache


class Tick:
    """What the operators that were asked for are sent of one entry.

    Text is kept until each of an operator's streams has had it, so that it is spelled once.
    """

    def __init__(self, part: Part, readers: Mapping[str, int], points: list[bytes]) -> None:
        """`readers` has each operator's number of streams. `points` are its tracks, as JSON."""
        outcome, routes = part.outcome, part.routes
        self.number, self.issued = part.number, outcome.issued
        self._readers, self._json, self._is_begun = readers, VerdictJson(outcome), False
        self._wholes: dict[str, list[Text]] = {}  # once for each stream that has yet to have it
        self._kept: dict[object, tuple[Piece, int]] = {}  # with the number of such streams
        self._timely, late = _by_lateness(routes.verdicts, outcome.verdicts["late"])
        self._rest: dict[str, Share] = {
            n: {1: r} for n, r in own_rows(late, readers).items() if len(r)
        }
        lost = [b'"%06x"' % each for each in outcome.lost["aircraft"].tolist()]
        no_fix = [*map(msgspec.json.encode, no_fix_objects(outcome))]
        others = (lost, routes.lost), (no_fix, routes.no_fix), (points, routes.tracks)
        for kind, (objects, recipients) in enumerate(others, 2):
            for name, rows in own_rows(recipients, readers).items() if objects else ():
                if own := [objects[row] for row in rows.tolist()]:
                    self._rest.setdefault(name, {})[kind] = own

    def whole(self, operator: str, most_bytes: int) -> Text | None:
        """Its share, if that is one piece of timely verdicts and is at hand. Most are."""
        if not self._is_begun:
            self._begin(most_bytes)
        texts = self._wholes.get(operator)
        return texts.pop() if texts else None

    def share(self, operator: str) -> Share:
        timely = self._timely.of(operator) if operator in self._readers else NOBODY.rows
        rest = self._rest.get(operator, {})
        return {0: timely, **rest} if len(timely) else rest

    def piece(self, operator: str, kind: int, skip: int, most_bytes: int) -> Piece:
        """What follows the first `skip` items: as many as fit, and at least one."""
        if (key := (operator, kind, skip, most_bytes)) not in self._kept:
            self._spell(*key)
        piece, readers = self._kept.pop(key)
        if readers > 1:
            self._kept[key] = piece, readers - 1
        return piece

    def _spell(self, operator: str, kind: int, skip: int, most_bytes: int) -> None:
        items, pieces = self.share(operator)[kind], list[Piece]()
        if isinstance(items, list):
            sizes = accumulate(len(each) + 1 for each in items[skip:])
            count = max(bisect_right([*sizes], most_bytes), 1)
            pieces.append((b",".join(items[skip : skip + count]), count))
        else:
            pieces += self._json.pieces(
                items, [skip] * _AT_ONCE, [len(items)] * _AT_ONCE, most_bytes
            )
        for text, count in pieces:
            if count:
                self._kept[operator, kind, skip, most_bytes] = (
                    (text, count),
                    self._readers[operator],
                )
                skip += count

    def _begin(self, most_bytes: int) -> None:
        """Spell every operator's first piece in one call."""
        self._is_begun, readers, timely = True, self._readers, self._timely
        every = zip(timely.operators, timely.starts, timely.starts[1:], strict=False)
        if not (spans := [each for each in every if readers.get(each[0]) and each[2] > each[1]]):
            return
        names, starts, stops = zip(*spans, strict=True)
        pieces = self._json.pieces(timely.rows, starts, stops, most_bytes)
        for name, start, stop, piece in zip(names, starts, stops, pieces, strict=True):
            if piece[1] == stop - start and name not in self._rest:
                self._wholes[name] = [piece[0]] * readers[name]
            else:
                self._kept[name, 0, 0, most_bytes] = piece, readers[name]


def _by_lateness(sent: Recipients, is_late: Array) -> tuple[Recipients, Recipients]:
    """Who is sent the timely verdicts, and who the late ones."""
    return (sent.only(~is_late), sent.only(is_late)) if is_late.any() else (sent, NOBODY)


class Page:
    def __init__(self, query: Query, excerpt: Excerpt) -> None:
        self.query, self.excerpt = query, excerpt
        self.last, self.watermark = excerpt.last, excerpt.watermark
        self.ticks: list[Tick] | None = []  # None once dropped

    def covers(self, operator: str, after: int) -> bool:
        """Whether it has all of that operator's rows from there to its end."""
        return self.query.operators.get(operator, self.last) <= after


def share_out(pages: Iterable[Page], registry: Registry, readers: Mapping[str, int]) -> None:
    """Fill in their ticks."""
    for page in pages:
        asked = {name: readers.get(name, 0) for name in page.query.operators}
        page.ticks = [
            Tick(limited(part, registry), asked, track_objects(part.outcome))
            for part in page.excerpt.parts
        ]
