"""Turns what a sweep has read into a batch. It uses no socket and no clock."""

import math
import operator
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from itertools import chain
from typing import Final

import numpy as np
import prometheus_client

from skywatch.base.jit import Array, kernel
from skywatch.base.records import join
from skywatch.cluster.registry import source_digest
from skywatch.core.intake.floods import LONG_STEP_S
from skywatch.core.intake.intake import Intake
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import BACKLOG, CLOCKED, EXCESS, GPS_CLOCK, Batch
from skywatch.core.intake.spans import STEPS_PER_S
from skywatch.core.intake.stamps import stamp
from skywatch.live.ingest.batching.feeds import Feeds
from skywatch.live.ingest.batching.parser import Parser, Piece
from skywatch.live.ingest.batching.quarantines import Quarantines
from skywatch.live.ingest.batching.siblings import Siblings
from skywatch.live.ingest.batching.spool_limits import SpoolLimits
from skywatch.live.ingest.connections.connection import Connection, Sweep
from skywatch.live.ingest.connections.direct import Reads
from skywatch.live.ingest.connections.unknown_feeders import UnknownFeeders
from skywatch_feed.decoder import whole_frames

MOST_STRANGERS: Final = 10_000
"""Unknown receivers that are listed for one hub."""

_STAMPS_PER_S = 1024.0  # server times are whole steps of this size, which store well
_OLDEST_S = 1e7  # that a relay's piece is believed to be
_CALM_SWEEPS = 3  # a thaw ends after this many have emptied the sockets
_LONGEST_THAW_S = 15.0  # or after this, since one flooding feeder's socket is never empty

FRAMES = prometheus_client.Counter("skywatch_frames", "Frames of every kind read from feeders")
UNKNOWN = prometheus_client.Counter(
    "skywatch_hub_frames_unknown", "Frames from receivers that their hub has not enrolled", ["hub"]
)

_IS_CLOSED = operator.attrgetter("closed")


class Batcher:
    def __init__(self, ingest: int, row_behind: Callable[[str, int], int | None]) -> None:
        """`row_behind` gives the receiver that a hub means by a receiver id."""
        self.intake, self.feeds = Intake(), Feeds(ingest)
        self.strangers: defaultdict[str, Counter[int]] = defaultdict(Counter)  # frames, by hub
        self.dropped: list[Connection] = []  # the last cut's that broke their protocol or a limit
        self.frames_by_feed: Array = np.zeros(0, np.int64)  # how many the last cut had, of any kind
        self.unknown = UnknownFeeders()
        self.quarantines = Quarantines(self.intake, self.feeds)
        self._unsure: list[int] = []  # the last cut's feeds whose frames' ages are in doubt
        self.on_probation: Array = np.zeros(0, np.int64)  # receivers
        self._parting: dict[tuple[Connection, int], int] = {}  # see `delist`; by hub and its id
        self._parted: list[Connection] = []  # the last cut's stand-ins for their hubs
        self.delisted: dict[tuple[str, bytes], int] = {}  # by hub and `source_digest`
        self._row_behind, self._spool_limits = row_behind, SpoolLimits()
        self._time = self._frozen = self._thawed = -math.inf
        self._calm_sweeps = _CALM_SWEEPS
        self._parser, self._siblings = Parser(), Siblings(self.intake, self.feeds)

    @property
    def is_thawing(self) -> bool:
        """The node was frozen, and the sockets may still hold what came meanwhile."""
        return self._calm_sweeps < _CALM_SWEEPS and self._time - self._thawed < _LONGEST_THAW_S

    def cut(self, sweep: Sweep, now: float) -> Batch:
        """Take a sweep that ended at `now`."""
        if now - self._time > LIVE_S and self._time > 0.0:
            self._frozen, self._thawed, self._calm_sweeps = self._time, now, 0
        self._time = max(math.ceil(now * _STAMPS_PER_S) / _STAMPS_PER_S, self._time)
        self.dropped, self._unsure, self._parted = [], [], []
        self.unknown.now = self._time
        longer = [*filter(_only_has_more, sweep.changed)]
        # Those that have closed go first, so that the feeds which they leave go to open ones.
        changed = [each for each in sweep.changed if not _only_has_more(each)]
        changed = sorted(changed + self.unknown.release_named(), key=_IS_CLOSED, reverse=True)
        pieces = [piece for each in changed for piece in self._pieces_of(each)]
        frames = self._parse_pieces(pieces)
        changed += self._parted
        if released := self.unknown.release():
            frames = join([*(self._listed(*each) for each in released.items()), frames])
            changed += released
        for stale in (each for each in changed if each.is_stale):
            self._unsure += stale.feeds.values()
            stale.is_stale = sweep.behind
        self.frames_by_feed = np.bincount(frames["receiver"], minlength=len(self.feeds.table))
        self.quarantines.spread(self._time)
        self.intake.set_probation(np.isin(self.feeds.table["receiver"], self.on_probation))
        parts = chain([frames], self._parse_unread(longer), self._parse_sweep(sweep))
        batch = self.intake.take_parts(parts, self._time)
        self._siblings.flag_excess(batch.receptions, self._time)
        for copies in (batch.receptions, batch.unplaced):
            self._date(copies)
        stamp(batch.receptions, self.feeds.table, self._frozen if self.is_thawing else -math.inf)
        if self.is_thawing:
            self.intake.interrupted()
            batch = batch._replace(uptimes=batch.uptimes[:0])
            self._calm_sweeps = 0 if sweep.behind else self._calm_sweeps + 1
        batch = self._without_judging_revoked(batch, changed)
        batch.squitters["server_time"] = self._time
        for copies in (batch.receptions, batch.unplaced):
            _name_senders(copies, self.feeds.table)
        for records in (batch.uptimes, batch.squitters):
            records["receiver"] = self.feeds.table["receiver"][records["receiver"]]
        for connection in filter(_IS_CLOSED, changed):
            self.feeds.close(connection, connection.feeds)
        return batch

    def delist(self, hub: Connection) -> None:
        """End the feeds of those that a hub may no longer forward, but for what is unread."""
        for source, receiver in list(hub.behind.items()):
            if (listed := self._row_behind(str(hub.sender), source)) != receiver:
                self.feeds.close(hub, [hub.behind.pop(source)])
                if listed is None:  # otherwise it has moved, and goes on in a new row
                    self._parting[hub, source] = receiver

    def _without_judging_revoked(self, batch: Batch, changed: list[Connection]) -> Batch:
        """Nothing shows which of their last bytes came before the revocation."""
        feeds = [feed for each in changed if each.revoked for feed in each.feeds.values()]
        if not self.is_thawing:  # so the sockets hold nothing more from before
            self._parting.clear()
            self.delisted.clear()
        if not feeds:
            return batch
        for copies in (batch.receptions, batch.unplaced):
            copies["flags"][np.isin(copies["receiver"], feeds)] |= EXCESS
        uptimes, squitters = (
            records[~np.isin(records["receiver"], feeds)]
            for records in (batch.uptimes, batch.squitters)
        )
        return batch._replace(uptimes=uptimes, squitters=squitters)

    def _parse_sweep(self, sweep: Sweep) -> Iterator[Array]:
        yield from self._parse_reads(sweep.reads, sweep.feeds, sweep.plain)
        sweep.unfinished[[*self._parser.unfinished]] = True

    def _parse_unread(self, connections: list[Connection]) -> Iterator[Array]:
        if connections:
            reads = Reads.joined([each.unread for each in connections])
            for each in connections:
                each.unread = b""
            feeds = np.array([each.feed for each in connections], np.int64)
            yield from self._parse_reads(reads, feeds, connections)

    def _parse_reads(
        self, reads: Reads, feeds: Array, connections: list[Connection] | Array
    ) -> Iterator[Array]:
        yield from self._parser.parse_reads(reads, feeds, self._time)
        for index, rest in self._parser.unfinished.items():
            connections[index].unread = rest
        counts = self._parser.frames_by_read
        self.frames_by_feed[feeds[counts > 0]] += counts[counts > 0]
        FRAMES.inc(int(counts.sum()))

    def _parse_pieces(self, pieces: list[Piece]) -> Array:
        """The FRAMEs, each with its feed as `receiver`. Unfinished ones are left for next time."""
        has_hubs = False
        for connection, rest, source, frames in self._parser.parse_pieces(pieces):
            if connection.is_hub:
                has_hubs = True
                self._split(connection, frames)
                listed = int(np.count_nonzero(frames["receiver"] >= 0))
                connection.owed = len(connection.unread) * listed // max(len(frames), 1)
                connection.owed_for_strangers = len(connection.unread) - connection.owed
            connection.unread, connection.source = rest, source
        frames = self._parser.frames
        FRAMES.inc(len(frames))
        return frames.compress(frames["receiver"] >= 0) if has_hubs else frames

    def _pieces_of(self, connection: Connection) -> list[Piece]:
        if connection.relay:
            return self._unframe(connection)
        early = self._take_early(connection) if connection.early else []
        if isinstance(connection.sender, int):
            began = early[0][0] if early else self._time
            connection.feed = self._feed(connection, connection.sender, began)
        last = Piece(connection.feed, self._time, connection.unread, connection)
        return [*(Piece(connection.feed, *each) for each in early), last]

    def _take_early(self, connection: Connection) -> list[tuple[float, bytes]]:
        """What was read before it was known whose it is, in whole frames. A hub's is not dated."""
        pieces, rest = [], b""
        for time, data in connection.early:
            rest += data
            if not connection.is_hub:
                whole, rest = whole_frames(rest)
                age_s = int(max(self._time - time, 0.0) * STEPS_PER_S) / STEPS_PER_S
                pieces.append((self._time - age_s, whole))
        connection.early, connection.unread = [], rest + connection.unread
        return pieces

    def _feed(self, connection: Connection, receiver: int, time: float) -> int:
        if (feed := connection.feeds.get(receiver)) is None:
            # Frames that were already on their way elsewhere as it opened are not on it.
            opened = self._time - max(connection.waited_s - LIVE_S, 0.0) * self.is_thawing
            feed = connection.feeds[receiver] = self.feeds.open(receiver, connection, opened)
            self.intake.reconnected(feed, time)
        return feed

    def _unframe(self, connection: Connection) -> list[Piece]:
        """A relay's frames are taken at the time that it got them, as if they had come then."""
        assert connection.relay and isinstance(connection.sender, int)
        try:
            pieces, connection.unread = connection.relay.pieces(connection.unread)
        except ConnectionError:
            pieces, connection.unread = [], b""
            self.dropped.append(connection)
        ages_s = (min(age_s, _OLDEST_S) for age_s in connection.relay.ages_s(pieces, self._time))
        times = [self._time - int(age_s * STEPS_PER_S) / STEPS_PER_S for age_s in ages_s]
        feed = self._feed(connection, connection.sender, times[0] if times else self._time)
        if times and min(times) < self._time - LONG_STEP_S:
            met = int(self.intake.addresses_met(self.feeds.of(connection.sender)).sum())
            if not self._spool_limits.admits(connection.sender, met, self._time):
                connection.relay.refuse()
                self.dropped.append(connection)
                return []
        if not all(piece.is_sure for piece in pieces):
            self._unsure.append(feed)
        return [Piece(feed, time, piece.data) for time, piece in zip(times, pieces, strict=True)]

    def _split(self, hub: Connection, frames: Array) -> None:
        """Give each of a hub's frames the feed of the receiver whose id came before it."""
        name = str(hub.sender)
        sources, each, counts = np.unique(frames["id"], return_inverse=True, return_counts=True)
        feeds, strangers = np.full(len(sources), -1), self.strangers[name]
        for index, source in enumerate(sources.view(np.uint64).tolist()):
            if (receiver := self._row_behind(name, source)) is not None:
                feeds[index] = self._feed(hub, receiver, self._time)
                hub.behind[source] = receiver
                strangers.pop(source, None)
            elif (receiver := self._delisted_behind(hub, source)) is not None:
                # A feed of its own, since the same receiver may be listed under another id.
                self._parted.append(Connection(hub.socket, name, closed=True, revoked=True))
                feeds[index] = self._feed(self._parted[-1], receiver, self._time)
            elif source and (source in strangers or len(strangers) < MOST_STRANGERS):
                strangers[source] += int(counts[index])
        UNKNOWN.labels(name).inc(int(counts[(feeds < 0) & (sources != 0)].sum()))
        frames["receiver"] = feeds[each]
        self.unknown.keep(hub, frames)
        hub.copies.note(frames, self._time)

    def _listed(self, hub: Connection, frames: Array) -> Array:
        """Those of the frames that passed for strangers' whose receivers have proved listed."""
        sources, each = np.unique(frames["id"], return_inverse=True)
        rows = (self._row_behind(str(hub.sender), s) for s in sources.view(np.uint64).tolist())
        feeds = np.array([-1 if row is None else self._feed(hub, row, self._time) for row in rows])
        frames["receiver"] = feeds[each]
        frames["server_time"] = np.minimum(frames["server_time"], self._time)
        return frames.compress(frames["receiver"] >= 0)

    def _delisted_behind(self, hub: Connection, source: int) -> int | None:
        if self.delisted and (key := (str(hub.sender), source_digest(source))) in self.delisted:
            self._parting.setdefault((hub, source), self.delisted[key])
        return self._parting.get((hub, source))

    def _date(self, copies: Array) -> None:
        if self._unsure:
            _undate(copies, np.isin(copies["receiver"], self._unsure))
        if self.is_thawing:  # what it reads may be old, and only a clock that it knew can tell
            is_new = self.intake.are_new(copies["receiver"], self._thawed)
            _undate(copies, is_new | (copies["flags"] & CLOCKED == 0))
        _add_time_held(copies, self._time)


def _only_has_more(connection: Connection) -> bool:
    """Whether nothing is unusual but that its bytes are in `unread`, as after a late sweep."""
    is_unusual = connection.closed or connection.early or connection.is_stale
    return connection.is_plain and connection.feed >= 0 and not is_unusual


@kernel
def _add_time_held(copies: Array, now: float) -> None:
    """The time for which a relay held a frame becomes part of its lag."""
    for copy in copies:
        if copy.server_time != now:
            copy.lag_s, copy.server_time = copy.lag_s + (now - copy.server_time), now
            copy.flags |= BACKLOG * (copy.lag_s > LIVE_S)


@kernel
def _name_senders(copies: Array, feeds: Array) -> None:
    """Until now, each has had its feed as `receiver`."""
    for copy in copies:
        feed = feeds[copy.receiver]
        copy.receiver, copy.connection = feed.receiver, feed.connection


def _undate(receptions: Array, chosen: Array) -> None:
    flags = receptions["flags"]
    flags[chosen] = flags[chosen] & ~np.uint8(CLOCKED | GPS_CLOCK) | BACKLOG
