"""Where a shard may lack messages, beyond those that only one failure domain heard.

It goes by receivers. One is *covered* while some log that keeps up brings its frames, and is
otherwise *owed* by each lagging log that it fed. A place lacks messages if it is within reach of:

- receivers that are owed by logs of two domains, since a message may have come to just those; or
- a district where most receivers are held up on their way to nodes that are well.

So does the place that a suspect aircraft claims, if it was last heard in one of those.
"""

import math
from collections.abc import Collection, Mapping
from itertools import repeat
from typing import Final

import numpy as np

from skywatch.base import squares
from skywatch.base.jit import Array
from skywatch.base.spreading import failure_domains
from skywatch.cluster.config import Layout
from skywatch.cluster.registry import Registry
from skywatch.core.engine.outcome import Outcome
from skywatch.core.intake.records import TICK_S
from skywatch.formats.roster import Feeding, decode_rows
from skywatch.live.ingest.delays.congestion import TAIL_S
from skywatch.live.ingest.delays.spools import REDIAL_S
from skywatch.live.scoring.pacer import STRIDE_S, Standing

REACH_KM: Final = 480.0
"""No receiver hears further."""
DISTRICTS_KM: Final = 100.0, 350.0
"""Around a receiver that is held up: one size for a dense crowd, and one for a sparse one."""
MAJORITY: Final = 3
"""By which those held up in a district outnumber those on time. Lone slow feeders seldom do."""

_CLAIM_KM: Final = 100.0  # a claim moves on while it is unheard
_CLAIM_STANDS_S: Final = 1800.0  # as long as an unheard incident stays open
_ROSTER_STANDS_S: Final = 3.0  # a node that hears nothing writes no entry to renew it


class Lacks:
    """It outlasts tenures, and a standby keeps it too, since a gap shows only while it opens."""

    def __init__(self, registry: Registry) -> None:
        self._registry, self._now = registry, 0.0
        self._squares: Array = np.zeros(0, np.int64)  # by receiver, as are the other arrays
        self._rosters: dict[int, tuple[float, bytes]] = {}  # by log, as are the next two
        self._gaps_s: dict[int, Array] = {}  # for how long each was uncovered while that log lagged
        self._owed: dict[int, Array] = {}
        self._suspects: dict[int, tuple[int, int, float]] = {}  # squares heard and claimed; when
        self._queued_at: dict[int, float] = {}  # by receiver
        self._on_time = self._held_up = self._held_from_well = np.zeros(0, bool)

    def note(self, now: float, logs: Mapping[int, Standing], lent: Collection[int]) -> None:
        """Call it for every tick. The `lent` logs go on without their machines, which are lost."""
        elapsed_s, self._now = min(max(now - self._now, TICK_S), STRIDE_S), now
        self._rosters |= {n: log.roster for n, log in logs.items() if log.roster is not None}
        is_calm = not lent and not any(log.lags or log.held_up for log in logs.values())
        count = 0 if is_calm else len(self._registry.receivers)
        held_up, held_from_well = np.zeros((2, count), bool)
        best, fed = np.zeros(count, np.uint8), {}  # the best way in which each feeds in time
        for n, log in ({} if is_calm else logs).items():
            # A log that has never moved has no feeders, since a new node first waits for it.
            told_at, roster = self._rosters.get(n, (-math.inf if n in lent else 0.0, b""))
            is_known = told_at > (-math.inf if n in lent else log.through - _ROSTER_STANDS_S)
            feeding = decode_rows(roster * is_known, count)
            held = decode_rows(log.held_up * is_known, count) > 0
            if log.is_behind or n in lent:
                held |= feeding > 0
            else:
                np.maximum(best, feeding * ~held, out=best)
                held_up |= held
                held_from_well = held_from_well if log.lags else held_from_well | held
            if log.lags or n in lent:
                fed[n] = held if is_known else np.ones(count, bool)  # any may feed it
        self._on_time = best == Feeding.LIVE.value
        covered = self._on_time | ((best == Feeding.IDLE.value) & ~held_up)
        self._held_up = held_up & ~covered
        self._held_from_well = held_from_well & ~covered
        before, self._gaps_s, self._owed = self._gaps_s, {}, {}
        for n, its_own in fed.items():
            uncovered, earlier_s = its_own & ~covered, before.get(n, np.zeros(0, np.float32))
            gaps_s = self._gaps_s[n] = uncovered * np.float32(elapsed_s)
            gaps_s[: len(earlier_s)] += earlier_s
            # One that was soon heard elsewhere was hung up on, or has sent it all again there.
            harmless_s = math.inf if n in lent else 0.0 if logs[n].is_draining else REDIAL_S
            self._owed[n] = uncovered | (gaps_s > harmless_s)

    def note_suspects(self, outcome: Outcome) -> None:
        """Call it for every committed tick, after `note`."""
        rows = outcome.verdicts
        rows = rows[np.isfinite(rows["route_true_lat"] + rows["route_lat"])]
        heard = squares.squares_at(rows["route_true_lat"], rows["route_true_lon"]).tolist()
        claimed = squares.squares_at(rows["route_lat"], rows["route_lon"]).tolist()
        addresses = (rows["head"] & 0xFFFFFF).tolist()
        self._suspects |= zip(addresses, zip(heard, claimed, repeat(self._now)), strict=True)
        if closed := {int(it.aircraft, 16) for it in outcome.incidents if it.state == "closed"}:
            since = self._now - _CLAIM_STANDS_S  # a standby may have missed a closing
            self._suspects = {
                a: it for a, it in self._suspects.items() if a not in closed and it[2] > since
            }

    def places(self, domains: Mapping[int, str]) -> bytes:
        """The runs of those squares, as last noted. A log with no domain is on its own."""
        by_domain: dict[str | int, Array] = {}
        for n, owed in self._owed.items():
            if owed.any():
                by_domain[domains.get(n, n)] = by_domain.get(domains.get(n, n), False) | owed
        queued = self._queued()
        if len(by_domain) < 2 and not len(queued):
            return b""
        reached = sum(_reach(self._squares_of(owed)).astype("u1") for owed in by_domain.values())
        lacking = (reached > 1) | _reach(queued)
        claims = [claimed for heard, claimed, _ in self._suspects.values() if lacking[heard]]
        return squares.as_runs(lacking | squares.within(np.array(claims, np.int64), _CLAIM_KM))

    def _queued(self) -> Array:
        """The squares of receivers that are or just were held up with most of their district."""
        rows = np.flatnonzero(self._held_from_well)
        doubted, held_up = map(self._squares_of, (self._held_from_well, self._held_up))
        if len(doubted) > np.count_nonzero(self._on_time):
            return doubted[:0]  # the sky has emptied, since nodes would notice so large a queue
        for km in DISTRICTS_KM if len(held_up) >= MAJORITY else ():
            counts = squares.count_near(doubted, held_up, km)
            if len(many := np.flatnonzero(counts >= MAJORITY)):
                on_time = squares.count_near(doubted[many], self._squares_of(self._on_time), km)
                outnumbering = many[counts[many] - on_time >= MAJORITY]
                self._queued_at |= dict.fromkeys(rows[outnumbering].tolist(), self._now)
        self._queued_at = {r: at for r, at in self._queued_at.items() if at > self._now - TAIL_S}
        return np.asarray(doubted[np.isin(rows, [*self._queued_at])])

    def _squares_of(self, chosen: Array) -> Array:
        """A receiver that moves gets a new row, so only new ones need placing."""
        if new := self._registry.receivers[len(self._squares) : len(chosen)]:
            lat, lon = np.array([(each.lat, each.lon) for each in new]).T
            self._squares = np.append(self._squares, squares.squares_at(lat, lon))
        return np.asarray(self._squares[: len(chosen)][chosen])


def _reach(sites: Array) -> Array:
    return squares.within(sites, REACH_KM)


def lent_logs(layout: Layout) -> dict[int, str]:
    """Those of the lost machines that took feeders, each with its machine's failure domain."""
    lost = layout.lost
    domains = failure_domains(layout.places | {name: it.machine.place for name, it in lost.items()})
    nodes = ((name, each) for name, it in lost.items() for each in it.nodes)
    return {each.index: domains[name] for name, each in nodes if "feed" in each.ports}
