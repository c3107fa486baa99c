"""An excerpt as a gateway holds it: each operator's share of each tick, ready to send."""

import asyncio
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import islice
from typing import Final, NamedTuple

import msgspec
from msgspec.structs import replace

from skywatch.cluster.registry import Registry
from skywatch.formats.routes import Recipients
from skywatch.live.delivery.excerpts import Excerpt, Part, Query
from skywatch.live.gateway.encoding import no_fix_objects, track_objects
from skywatch.live.gateway.limits import limited
from skywatch.live.gateway.verdict_json import VerdictJson

BATCH_VERDICTS: Final = 8000
"""Encoded in one turn of the event loop, in a few ms. A tick may take it past this.

After a stall, seconds of work come at once, and every stream must still give signs of life."""


class Share(NamedTuple):
    """One operator's part of one tick. Each kind is a JSON array without its brackets."""

    number: int
    issued: float
    verdicts: bytes
    late: bytes
    lost: bytes
    no_fix: bytes
    tracks: bytes

    @property
    def texts(self) -> tuple[bytes, ...]:
        """In the order of `events.KINDS`."""
        return self[2:]


class Page:
    def __init__(self, query: Query, excerpt: Excerpt) -> None:
        self.query, self.excerpt = query, excerpt
        self.last, self.watermark = excerpt.last, excerpt.watermark
        self.shares: defaultdict[str, list[Share]] | None = defaultdict(list)  # None once dropped

    def covers(self, operator: str, after: int) -> bool:
        """Whether it has all of that operator's rows from there to its end."""
        return self.query.operators.get(operator, self.last) <= after


async def encode(pages: Sequence[Page], registry: Registry) -> None:
    """Fill in their shares."""
    for batch in _batches(pages):
        parts = [limited(_asked_for(part, page.query), registry) for page, part in batch]
        verdicts, first = VerdictJson([part.outcome for part in parts]), 0
        points = iter(track_objects([part.outcome for part in parts]))
        for (page, _), part in zip(batch, parts, strict=True):
            assert page.shares is not None
            own = verdicts.shares(part.routes.verdicts, first)
            for name, share in _shares(part, own, [*islice(points, len(part.outcome.tracks))]):
                page.shares[name].append(share)
            first += len(part.outcome.verdicts)
        await asyncio.sleep(0)


def _asked_for(part: Part, query: Query) -> Part:
    sent = part.routes.verdicts
    if query.operators.keys() >= {*sent.operators}:
        return part
    own = {name: sent.rows[span] for name, span in sent.spans() if name in query.operators}
    return replace(part, routes=replace(part.routes, verdicts=Recipients.each(own)))


def _batches(pages: Sequence[Page]) -> Iterator[list[tuple[Page, Part]]]:
    batch, verdicts = [], 0
    for page in pages:
        for part in page.excerpt.parts:
            batch.append((page, part))
            if (verdicts := verdicts + len(part.routes.verdicts.rows)) >= BATCH_VERDICTS:
                yield batch
                batch, verdicts = [], 0
    if batch:
        yield batch


def _shares(
    part: Part, verdicts: dict[str, tuple[bytes, bytes]], points: list[bytes]
) -> Iterator[tuple[str, Share]]:
    outcome, routes = part.outcome, part.routes
    lost = _joined([b'"%06x"' % each for each in outcome.lost["aircraft"].tolist()], routes.lost)
    no_fix = _joined([*map(msgspec.json.encode, no_fix_objects(outcome))], routes.no_fix)
    tracks = _joined(points, routes.tracks)
    for name in {*verdicts, *lost, *no_fix, *tracks}:
        rest = lost.get(name, b""), no_fix.get(name, b""), tracks.get(name, b"")
        yield name, Share(part.number, outcome.issued, *verdicts.get(name, (b"", b"")), *rest)


def _joined(objects: list[bytes], recipients: Recipients) -> dict[str, bytes]:
    sent = [objects[row] for row in recipients.rows.tolist()]
    return {name: b",".join(sent[span]) for name, span in recipients.spans()}
