"""What ingest nodes tell one another once a second, and what each makes of it.

Feeders move when a node fails, and never back, so a few faults would leave them all on one node. A
node with more than its share therefore sends on those that lose nothing by it. Time is counted in
the reports that this node has made, so its own freeze blames nobody.
"""

import math
from collections.abc import Container, Iterable, Sequence
from statistics import median_low
from typing import Final, TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from skywatch.base.jit import Array, kernel
from skywatch.base.packing import pack, unpack
from skywatch.live.ingest.batching.quarantines import Quarantine
from skywatch.live.ingest.peers.pairs import Pairs

SUBJECT: Final = "ingest.reports.2"
SPARE_FEEDERS: Final = 5
"""Above an even share, or an eighth of that share if it is more. A move costs a reconnection."""
MOST_FEEDERS: Final = 4500
"""As many as a node is planned for. Only beyond that is one of two plain Beast connections sent on,
since its feeder is down to one while it dials again. An only one would drop what it hears."""
SETTLED_REPORTS: Final = 4
"""With the same nodes taking feeders, before any is moved to even them out."""
WORD_S: Final = 2.0
"""Another node may close a receiver's other connection for this long after a report that has it."""

_FORMAT = "ingest-report/2"
_GONE_REPORTS = 3
_CROWDED_REPORTS = 3  # by then the other nodes have said what became of them at the same time
_FEWEST_MOVES = 20  # at a time; of a large excess, a third

_C = TypeVar("_C")


class Report(msgspec.Struct, frozen=True, array_like=True):
    ingest: int
    prompt: bool  # its log has kept up for the last few seconds
    feeders: int | None  # None while it wants no more
    connected: Array  # a bit for each receiver that is sending to it, and has not been sent away
    described: Array  # some of the receivers that feed it and have another connection too
    stations: Array  # a STATION for each of those
    quarantines: Sequence[Quarantine] = ()  # all that it knows of
    attached: Array | None = None  # like `connected`, but with those that are idle
    domain: str = ""
    is_well: bool = False  # it takes feeders and keeps up, though it may not want a share yet
    steady_ticks: int = 2**31  # it has run and kept up for this long; an older node does not say
    hearing: Array | None = None  # a bit for each that sent live ADS-B since the last report
    time: float | None = None  # at which it was made; an older node does not say
    only_lags: bool = False  # if it wants no more feeders, it has lost none by that
    hubs: dict[str, bool] = {}  # those that are attached, and whether each is sending
    holds_from: float = math.inf  # it may yet ask for the receipts of what was heard after then
    has_receipts: bool = False  # and answers those who ask for them
    flowing_ticks: int = 0  # it has run for this long with no outage


def encode_report(report: Report) -> bytes:
    return pack(_FORMAT, report)


def decode_report(data: bytes) -> Report:
    return unpack(_FORMAT, data, Report)


def as_bits(receivers: Array) -> Array:
    return np.packbits(np.bincount(receivers) > 0)


def _nodes_fed_by(receivers: Array, reports: Iterable[Report]) -> Array:
    nodes, receivers = np.full(len(receivers), -1), receivers.astype(np.int64)
    for report in reports:
        _mark(receivers, report.connected, report.ingest, nodes)
    return nodes


@kernel
def _mark(receivers: Array, bits: Array, node: int, nodes: Array) -> None:
    for place, receiver in enumerate(receivers):
        if receiver >> 3 < len(bits) and bits[receiver >> 3] >> (7 - (receiver & 7)) & 1:
            nodes[place] = node


def _listed_in(bits: Array) -> Array:
    return np.flatnonzero(np.unpackbits(bits).view(bool))


class Peers:
    def __init__(self, ingest: int, domain: str = "") -> None:
        self._ingest = ingest
        self.domain = domain  # its machine, or its data centre if the cluster can lose one
        self._count = self._changed = self._disturbed = 0
        self._heard: dict[int, tuple[int, Report]] = {}
        self._feeders: dict[int, int] = {}  # of the others that take feeders
        self._settled: set[int] = set()  # those, and the ones that have since only lagged
        self._asked: set[int] = set()
        self._refuges: set[int] = set()  # the nodes on other machines that are well
        self.pairs = Pairs()
        self._paired: set[tuple[int, object]] = set()  # connections with another to this machine
        self._even = 0  # the last report at which this node had no more than its share
        self._now = 0.0
        self.said_well_at = -math.inf

    def hear(self, reports: Iterable[Report], now: float) -> None:
        """Take what has been said since this node's last report."""
        self._count, self._now = self._count + 1, now
        reports = (replace(each, time=each.time or now) for each in reports)
        self._heard |= {each.ingest: (self._count, each) for each in reports}
        self._heard = {
            ingest: (count, report)
            for ingest, (count, report) in self._heard.items()
            if self._count - count < _GONE_REPORTS and ingest != self._ingest
        }
        feeders = {i: r.feeders for i, (_, r) in self._heard.items() if r.feeders is not None}
        if feeders.keys() != self._feeders.keys():
            self._changed = self._count
            self._asked.clear()
        lagging = {i for i in self._settled if i in self._heard and self._heard[i][1].only_lags}
        if (settled := {*feeders, *lagging}) != self._settled:
            self._disturbed = self._count
        self._feeders, self._settled = feeders, settled
        others = self._reports(here=False)
        self._refuges = {each.ingest for each in others if each.is_well or each.ingest in feeders}

    @property
    def most_steady_ticks(self) -> int:
        """For how long most of those that are heard have kept up, or -1 if they do not."""
        ticks = [each.steady_ticks if each.prompt else -1 for _, each in self._heard.values()]
        return median_low(ticks or [-1])

    @property
    def most_flowing_ticks(self) -> int:
        return median_low([each.flowing_ticks for _, each in self._heard.values()] or [0])

    @property
    def any_keeps_up(self) -> bool:
        return any(report.prompt for _, report in self._heard.values())

    @property
    def is_parting(self) -> bool:
        """Whether this machine's failure would cut off receivers that will soon feed two."""
        return self.pairs.parting if self._refuges & self._feeders.keys() else self.pairs.exposed

    def elsewhere(self, receivers: Array, *, here: bool = False) -> Array:
        """For each receiver, a node that it feeds on another machine or else `here`, or -1."""
        return _nodes_fed_by(receivers, self._reports(here=here))

    def are_covered(self, receivers: Array, now: float) -> Array:
        """Whether each is sending to a node on another machine, that has just said it is well.

        It must have said so after this node's own word ran out, or each might rely on the other.
        """
        since = max(now - WORD_S, self.said_well_at + WORD_S)
        return _nodes_fed_by(receivers, self._of_refuges(since)) >= 0

    def to_send_on(
        self,
        connections: list[tuple[int, _C]],
        sending: Array,
        *,
        slow: bool,
        spooling: Container[int] = (),
    ) -> list[_C]:
        """Of this node's connections, given oldest first with their receivers.

        A receiver with one is asked once, since it may know no other address.
        A `slow` node has no share. `spooling` receivers keep what they hear while they dial.
        """
        own = np.array([row for row, _ in connections], np.int64)
        here = np.bincount(np.append(own, self._attached(here=True)))
        elsewhere = np.bincount(self._attached(here=False))
        beside = [_listed_in(r.connected) for r in self._reports(here=True)]
        doubled = np.flatnonzero(np.bincount(np.concatenate([sending, *beside])) > 1)
        self.pairs.note(here, elsewhere, sending, doubled, self._count - self._disturbed)
        paired: set[tuple[int, object]] = {connections[at] for at in np.flatnonzero(here[own] > 1)}
        self.pairs.put_off(np.array([row for row, _ in paired - self._paired], np.int64))
        self._paired = paired
        chosen = self._to_part(connections) if here.max(initial=0) > 1 else {}
        if not self._feeders or self._count - self._changed < SETTLED_REPORTS:
            return list(chosen.values())
        share = (len(connections) + sum(self._feeders.values())) // (len(self._feeders) + 1)
        share = 0 if slow else share
        excess = len(connections) - len(chosen) - share
        if excess <= max(SPARE_FEEDERS, share // 8):
            self._even = self._count
        elif slow or self._count - self._even >= _CROWDED_REPORTS:
            crowded = len(connections) - len(chosen) > MOST_FEEDERS
            twice, once = self._movable(newest := dict(connections))
            rows = [row for row in twice if slow or crowded or row in spooling]
            rows += [row for row in once if row in spooling]
            rows = [row for row in rows if row not in chosen]
            chosen |= {
                row: newest[row] for row in rows[: min(excess, max(excess // 3, _FEWEST_MOVES))]
            }
        self._asked.update(chosen)
        return list(chosen.values())

    def _to_part(self, connections: list[tuple[int, _C]]) -> dict[int, _C]:
        """Two connections to one machine would fail together, and moving one loses nothing.

        The older moves, or the one at the node with the lower number.
        """
        if not self._refuges:
            return {}
        newest = dict(connections)
        rows = np.array([*newest], np.int64)
        beside = _nodes_fed_by(rows, self._newest(self._now - WORD_S, here=True)) > self._ingest
        spare = {row: newest[row] for row in rows[beside].tolist()}
        spare |= {row: each for row, each in connections if newest[row] is not each}
        return {row: spare[row] for row in self.pairs.ask(np.array([*spare], np.int64)).tolist()}

    def _reports(self, *, here: bool) -> list[Report]:
        """Of the other nodes of this failure domain, or of other ones."""
        return [
            report
            for _, report in self._heard.values()
            if here == (bool(report.domain) and report.domain == self.domain)
        ]

    def _newest(self, since: float, *, here: bool) -> list[Report]:
        """Those just heard that were made after a time, and did not wait out a pause or a queue."""
        heard = (r for r in self._reports(here=here) if self._heard[r.ingest][0] == self._count)
        return [report for report in heard if (report.time or 0.0) > since]

    def _of_refuges(self, since: float) -> list[Report]:
        return [each for each in self._newest(since, here=False) if each.ingest in self._refuges]

    def _attached(self, *, here: bool) -> Array:
        """Each receiver, once for each of those nodes that it has a connection to."""
        bits = [r.connected if r.attached is None else r.attached for r in self._reports(here=here)]
        return np.concatenate([np.zeros(0, np.int64), *map(_listed_in, bits)])

    def _movable(self, receivers: Iterable[int]) -> tuple[list[int], list[int]]:
        """Those that feed twice, and those that feed once.

        One that feeds twice must lose nothing, so its other connection must be working.
        A node's failure is what crowds the others, so the other node must have just spoken.
        Only one of the two may move it, or both might at once.
        """
        rows = np.array([row for row in receivers if row not in self._asked], np.int64)
        other = _nodes_fed_by(rows, self._of_refuges(self._now - WORD_S))
        ours = (other >= 0) & ((other > self._ingest) == (rows % 2 == 0))
        return rows[ours].tolist(), rows[self.pairs.are_single(rows)].tolist()
