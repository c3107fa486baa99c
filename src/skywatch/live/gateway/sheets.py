"""Excerpts as a gateway sends them: each item is spelled once, whoever is sent it."""

import math
from collections.abc import Collection, Mapping, Sequence
from itertools import accumulate
from typing import Final, NamedTuple

import msgspec
import numpy as np

from skywatch.base import edition
from skywatch.base.jit import Array
from skywatch.cluster.registry import Registry
from skywatch.core.engine.outcome import Outcome
from skywatch.formats.routes import Recipients
from skywatch.live.delivery.answers import NOTHING
from skywatch.live.delivery.excerpts import Excerpt, Part, Query
from skywatch.live.gateway import verdict_json
from skywatch.live.gateway.encoding import no_fix_objects
from skywatch.live.gateway.events import Place, Text
from skywatch.live.gateway.framing import (
    KINDS,
    Items,
    add_picks,
    head_bytes,
    write_events,
    write_id,
)
from skywatch.live.gateway.limits import limited
from skywatch.live.gateway.track_json import track_objects

DATA_BYTES: Final = 56 << 10
"""An event's data is no longer, since many clients take no line or event of over 64 KiB."""
_NONE_LATE: Final = np.zeros(0, bool)


class Page(NamedTuple):
    query: Query
    excerpt: Excerpt

    def after(self, operator: str) -> int:
        """It has all of that operator's rows from this entry to its end."""
        return self.query.operators.get(operator, self.excerpt.last)


class Sheet:
    """The JSON of one page of each of some shards. Any thread may make it."""

    def __init__(
        self, pages: Mapping[int, Page], operators: Collection[str], registry: Registry
    ) -> None:
        self._operators = {name: at for at, name in enumerate(operators)}
        self._excerpts = {shard: at for at, shard in enumerate(pages)}
        ticks, parts = list[tuple[int, int, int]](), dict[int, Part]()
        for at, (shard, (_, excerpt)) in enumerate(pages.items()):
            for part in excerpt.parts:
                parts[len(ticks)] = limited(part, registry)
                ticks.append((shard, part.number, at))
            ticks.append((shard, excerpt.last, at))  # with no items, so that streams get to the end
        issued = [parts[n].outcome.issued if n in parts else math.inf for n in range(len(ticks))]
        self.issued = sum(issued[n] for n in parts) / max(len(parts), 1)  # on average
        outcomes = [part.outcome for part in parts.values()]
        others = _other_objects(outcomes)
        starts = np.zeros(1 + sum(len(each.verdicts) for each in outcomes) + len(others), np.int64)
        picks, spans = self._share_out(parts, len(ticks), starts[1:])
        text = _spell(outcomes, others, starts[1:])
        afters = [[page.after(name) for name in operators] for page in pages.values()]
        tables = np.array(ticks, np.int64), np.array(issued), np.array(afters, np.int64)
        self._items = Items(text, starts, picks, spans, *tables)
        self._longest, self.size = int(np.diff(starts).max(initial=0)), len(text)

    def covers(self, operator: str, shard: int, after: int) -> bool:
        """Whether it has all of that operator's rows from there to its end."""
        at = self._excerpts.get(shard), self._operators.get(operator)
        return None not in at and bool(self._items.afters[at] <= after)

    def events(
        self, operator: str, place: Place, room: int, status: bytes = b"", written: int = 0
    ) -> tuple[Text, bool]:
        """Those that follow the place, which it moves. See `framing.write_events`."""
        if (at := self._operators.get(operator)) is None:
            return b"", True
        # A gateway of an earlier edition refuses an id from inside one kind of a tick.
        may_split = edition.in_force >= 3
        last_bytes = DATA_BYTES + (self._longest if may_split else self.size) + len(status)
        out = np.empty(room + last_bytes + 2 * head_bytes(place.sent.shape[1]), np.uint8)
        stream, limits = (place.prefix, place.sent, place.since), (room, DATA_BYTES, may_split)
        size, is_all = write_events(out, self._items, at, *stream, *limits, status, written)
        return out.data[:size], is_all

    def _share_out(self, parts: dict[int, Part], ticks: int, wanted: Array) -> tuple[Array, Array]:
        """Returns the `picks` and `spans` of `Items`, and marks the items that anybody is sent."""
        tables: list[tuple[int, int, int, Recipients, Array]] = []
        for kind, name in (0, "verdicts"), (2, "lost"), (3, "no_fix"), (4, "tracks"):
            for tick, part in parts.items():
                outcome, routes = part.outcome, part.routes
                if len(rows := getattr(outcome, name)):
                    is_late = _NONE_LATE if kind else rows["late"].copy()
                    tables.append((tick, kind, len(rows), getattr(routes, name), is_late))
        picks = np.empty(sum(len(sent.rows) for *_, sent, _ in tables), np.uint32)
        spans = np.zeros((len(self._operators), ticks, len(KINDS), 2), np.uint32)
        place_of, first, filled = self._operators.get, 0, 0
        for tick, kind, count, sent, is_late in tables:
            who = np.array([*(place_of(name, -1) for name in sent.operators), *sent.starts], int)
            filled = add_picks(
                picks, filled, spans, tick, kind, who, sent.rows, is_late, first, wanted
            )
            first += count
        return picks, spans


def warm() -> None:
    sent, picks = np.zeros((3, 1), np.int64), np.zeros(0, np.uint32)
    text, spans = _spell([NOTHING], [], sent[0]), picks.reshape(0, 0, 0, 0)
    add_picks(picks, 0, spans, 0, 0, sent[0], picks, _NONE_LATE, 0, sent[0])
    items = Items(text, sent[0], picks, spans, sent.reshape(1, 3)[:0], np.zeros(0), sent)
    write_events(text, items, 0, b"", sent, 0.0, 0, 0, True, b"", 0)
    write_id(np.empty(head_bytes(1), np.uint8), b"", sent, 0.0)


def _other_objects(outcomes: Sequence[Outcome]) -> list[bytes]:
    """Of every kind but verdicts, kind by kind."""
    return [
        *(b'"%06x"' % each for outcome in outcomes for each in outcome.lost["aircraft"].tolist()),
        *map(msgspec.json.encode, no_fix_objects(*outcomes)),
        *(each for outcome in outcomes for each in track_objects(outcome)),
    ]


def _spell(outcomes: Sequence[Outcome], others: list[bytes], ends: Array) -> Array:
    """`ends` marks the verdicts that are wanted, and gets where each item ends."""
    rest = np.frombuffer(b",".join([*others, b""]), np.uint8)
    text, at = np.empty(sum(map(verdict_json.most_bytes, outcomes)) + len(rest), np.uint8), 0
    for each in outcomes:
        at, ends = verdict_json.write_verdicts(text, at, ends, each), ends[len(each.verdicts) :]
    text[at : at + len(rest)] = rest
    ends[: len(others)] = [at + end for end in accumulate(len(each) + 1 for each in others)]
    text.resize(at + len(rest), refcheck=False)
    return text
