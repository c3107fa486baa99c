"""An ingest node's part in the exchange of reports."""

from collections import defaultdict
from itertools import compress, count

import numpy as np
from msgspec.structs import replace
from prometheus_client import Counter

from skywatch.base.jit import Array, kernel
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import BACKLOG, Batch
from skywatch.live.ingest.batching.batcher import Batcher
from skywatch.live.ingest.connections.connection import PROBE_S, Connection
from skywatch.live.ingest.connections.sweep import Feeders
from skywatch.live.ingest.peers.reports import Peers, Report, as_bits
from skywatch.live.ingest.stance import Health

_ALL_CALL = 11  # its downlink format
_MOST_DESCRIBED = 500  # in one report. More take turns.
_DEAF_REPORTS = 4  # longer than a live frame can be on its way
_Numbered = list[tuple[int, Connection]]

SENT_ON = Counter("skywatch_feeders_sent_on", "Feeders asked to move to another node")


class Gossip:
    def __init__(self, ingest: int, domain: str, feeders: Feeders, batcher: Batcher) -> None:
        self.peers = Peers(ingest, domain)
        self._hubs = Peers(ingest, domain)  # to which each hub is one receiver
        self._hub_numbers: defaultdict[str, int] = defaultdict(count().__next__)
        self._ingest = ingest
        self._feeders, self._batcher = feeders, batcher
        self._count = 0
        self._ignoring: dict[Connection, int] = {}  # for how many reports
        self._hearing: Array = np.zeros(0, bool)  # by receiver, since the last report
        self._more_to_come = False  # so a silent feeder may hold frames

    @property
    def is_parting(self) -> bool:
        return self.peers.is_parting or self._hubs.is_parting

    @property
    def unparted(self) -> str:
        """Who keeps two connections to this machine, and none to another."""
        counts = (self.peers.pairs.unparted, "receivers"), (self._hubs.pairs.unparted, "hubs")
        return " and ".join(f"{number:,} {kind}" for number, kind in counts if number)

    def note(self, batch: Batch, *, more_to_come: bool = False) -> None:
        """Only a long frame with a sound checksum shows an antenna. Noise passes for short ones."""
        self._more_to_come = more_to_come
        for copies in (batch.receptions, batch.unplaced):
            while (more := _note_hearing(copies, self._hearing)) > 0:
                self._hearing = np.pad(self._hearing, (0, more))

    def exchange(self, heard: list[Report], now: float, health: Health) -> Report:
        """Act on the reports since the last call, this node's own among them, and make the next."""
        self.peers.hear(heard, now)
        if health.is_well:
            self.peers.said_well_at = now
        feeds, receivers = self._batcher.feeds.all_open()
        for report in heard:
            self._compare(report, feeds, receivers, now)
            self._batcher.quarantines.hear(report.quarantines, now)
        self._hubs.domain = self.peers.domain
        self._hubs.hear(map(self._of_hubs, heard), now)
        roll, sending = self._feeders.roll, self._sending(now)
        are_live = roll.feeds >= 0
        are_live[are_live] = self._batcher.intake.are_live(roll.feeds[are_live], now)
        sound = self._keeping_up(self.peers, roll.staying, roll.receivers, are_live, sending)
        spare = self.peers.to_send_on(sound, sending, slow=health.slow, spooling=roll.spooling)
        if spare := spare + self._spare_hubs(sending, now):
            self._feeders.send_away(spare)
            SENT_ON.inc(len(spare))
            sending = self._sending(now)
        roll, is_calm = self._feeders.roll, health.prompt and not self._more_to_come
        self._reset_deaf(roll.away if is_calm else [], now)
        chosen = self._to_describe(receivers)
        stations = self._batcher.intake.describe(feeds[chosen], now)
        feeders = len(roll.staying) if health.has_room else None
        hearing, self._hearing[:] = as_bits(np.flatnonzero(self._hearing)), False
        return Report(
            self._ingest,
            health.prompt,
            feeders,
            as_bits(sending),
            receivers[chosen],
            stations,
            self._batcher.quarantines.current,
            as_bits(np.append(sending, roll.receivers)),
            self.peers.domain,
            health.is_well,
            health.steady_ticks,
            hearing,
            now,
            health.only_lags,
            {str(each.sender): False for each in roll.hubs}
            | {str(each.sender): True for each in self._live(roll.hubs, now)},
            flowing_ticks=health.flowing_ticks,
        )

    def sending_at(self, time: float) -> dict[Connection, bool]:
        """The Beast connections that were, and whether each has a receiver that feeds only here."""
        feeds, receivers = self._batcher.feeds.all_open()
        live = self._batcher.intake.are_live(feeds, time)
        sending = set(feeds[live].tolist())
        alone = set(feeds[live & (self.peers.elsewhere(receivers) < 0)].tolist())
        return {
            each: not alone.isdisjoint(each.feeds.values())
            for each in self._feeders
            if not each.relay and not sending.isdisjoint(each.feeds.values())
        }

    def covered(self, now: float) -> list[Connection]:
        """The plain connections that owe no backlog, and whose receivers feed a well node too."""
        roll = self._feeders.roll
        covered = compress(roll.staying, self.peers.are_covered(roll.receivers, now))
        return self._live([each for _, each in covered if each.is_plain], now)

    def _live(self, connections: list[Connection], now: float) -> list[Connection]:
        return [*compress(connections, self._are_live(connections, now))]

    def _are_live(self, connections: list[Connection], now: float) -> Array:
        feeds = np.array([each.feed for each in connections], np.int64)
        live = feeds >= 0
        live[live] = self._batcher.intake.are_live(feeds[live], now)
        for place in np.flatnonzero(feeds < 0).tolist():
            if (each := connections[place]).is_hub:
                live[place] = len(self._sending_on(each, now)) > 0
        return live

    def _sending_on(self, connection: Connection, now: float) -> Array:
        receivers, feeds = np.array([*connection.feeds.items()], np.int64).reshape(-1, 2).T
        return np.asarray(receivers[self._batcher.intake.are_live(feeds, now)])

    def _of_hubs(self, report: Report) -> Report:
        numbers = np.array([self._hub_numbers[name] for name in report.hubs], np.int64)
        sending = numbers.compress([*report.hubs.values()])
        return replace(report, connected=as_bits(sending), attached=as_bits(numbers))

    def _spare_hubs(self, sending: Array, now: float) -> list[Connection]:
        """Two programs may share a hub's UUID, so most of its receivers must be heard twice."""

        def is_doubled(hub: Connection) -> bool:
            rows = self._sending_on(hub, now)
            twice = np.isin(rows, np.flatnonzero(np.bincount(sending) > 1))
            twice |= self.peers.elsewhere(rows, here=True) >= 0
            return 2 * int(twice.sum()) >= len(rows)

        hubs = self._feeders.roll.hubs
        staying = [(self._hub_numbers[str(each.sender)], each) for each in hubs]
        rows, are_live = np.array([n for n, _ in staying], np.int64), self._are_live(hubs, now)
        sound = self._keeping_up(self._hubs, staying, rows, are_live, live := rows[are_live])
        return [*filter(is_doubled, self._hubs.to_send_on(sound, live, slow=False))]

    def _keeping_up(
        self, peers: Peers, staying: _Numbered, rows: Array, is_live: Array, sending: Array
    ) -> _Numbered:
        """Leaves out Beast connections that lag behind another of the same sender, or may do.

        Such a one must stay, since its feeder would drop what it has yet to deliver. Nor can it
        stand in for the other.
        """
        is_heard = (peers.elsewhere(rows) >= 0) | (peers.elsewhere(rows, here=True) >= 0)
        doubted = np.flatnonzero((is_heard | (np.bincount(rows)[rows] > 1)) & ~is_live)
        is_busy = is_heard[doubted] | np.isin(rows[doubted], sending)
        twins = (staying[place][1] for place in doubted.tolist())
        stalled = {
            each
            for each, busy in zip(twins, is_busy.tolist(), strict=True)
            if not each.relay and (busy or self._more_to_come or each.unheard_s > PROBE_S + 1)
        }
        return [each for each in staying if each[1] not in stalled] if stalled else staying

    def _sending(self, now: float) -> Array:
        feeds = self._batcher.feeds.all_open()[0]
        leaving = [feed for each in self._feeders.leaving for feed in each.feeds.values()]
        staying = feeds[~np.isin(feeds, leaving)]
        live = staying[self._batcher.intake.are_live(staying, now)]
        return np.asarray(self._batcher.feeds.table["receiver"][live])

    def _reset_deaf(self, leaving: list[Connection], now: float) -> None:
        """A feeder that never reads moves only when a write fails.

        That loses nothing while its other connection to this node is sending the same, or
        both have been idle since the same heartbeat.
        """
        staying = {c.sender: c for c in self._feeders if not c.sent_away} if leaving else {}
        away = {each: staying[each.sender] for each in leaving if each.sender in staying}
        idle = np.array([_idle_together(*pair) for pair in away.items()], bool)
        is_busy = [len(self._sending_on(each, now)) > 0 for each in away.values()]
        spare = np.where(is_busy, self._are_live([*away], now), idle)
        self._ignoring = {each: self._ignoring.get(each, 0) + 1 for each in compress(away, spare)}
        self._feeders.close(c for c, reports in self._ignoring.items() if reports >= _DEAF_REPORTS)

    def _compare(self, report: Report, feeds: Array, receivers: Array, now: float) -> None:
        if len(report.described):
            shared = np.isin(receivers, report.described, kind="table")
            stations = report.stations[np.searchsorted(report.described, receivers[shared])]
            self._batcher.intake.compare(feeds[shared], stations, now)

    def _to_describe(self, receivers: Array) -> Array:
        """Places in `receivers`, by receiver. One with several feeds here has each in its turn."""
        self._count += 1
        twice = np.bincount(receivers)[receivers] > 1
        for here in (False, True):
            twice |= self.peers.elsewhere(receivers, here=here) >= 0
        groups = 1 + int(np.count_nonzero(twice)) // _MOST_DESCRIBED
        rounds, group = divmod(self._count, groups)
        due = np.flatnonzero(twice & (receivers % groups == group))[:: 1 if rounds % 2 else -1]
        return np.asarray(due[np.unique(receivers[due], return_index=True)[1]])


@kernel
def _note_hearing(copies: Array, hearing: Array) -> int:
    """Returns how many more receivers it needs room for."""
    needed = len(hearing)
    for copy in copies:
        needed = max(needed, copy.receiver + 1)
        if copy.receiver < len(hearing) and copy.head >> 27 != _ALL_CALL:
            hearing[copy.receiver] |= copy.flags & BACKLOG == 0
    return needed - len(hearing)


def _idle_together(one: Connection, other: Connection) -> bool:
    return one.quiet_s > LIVE_S > abs(one.quiet_s - other.quiet_s)
