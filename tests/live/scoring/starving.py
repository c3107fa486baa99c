"""A starved ingest node beside a lost data centre, in a closed loop on a made-up clock.

The node's parcels and pace, and the pacer of one shard that stands for all, are the product's own.
The rates are those of one shard of `world`, and the starved node's turns are like those seen there.
"""

import heapq
import random
from dataclasses import dataclass, field
from itertools import count

import numpy as np

from skywatch.cluster.logs import Shard
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import BACKLOG, RECEPTION, TICK_S, empty_batch
from skywatch.formats.receptions import encode_entry
from skywatch.formats.tick import Consumed
from skywatch.live.ingest.for_scorers.headroom import Headroom, Headway
from skywatch.live.ingest.recording.parcels import Parcels
from skywatch.live.scoring.inputs import read_slice
from skywatch.live.scoring.pacer import Pacer, Slice
from tests.live.ingest.test_headroom import Bus

STARVED, LOGS, LOST = 0, 18, range(12, 18)
PER_LOG_S, EVERY_S = 21_000, 0.4
BEGINS_S, ENDS_S, UNTIL_S = 10, 130, 170


@dataclass
class Seen:
    waits_s: list = field(default_factory=list)  # the longest in each of the starved log's entries
    lags_s: list = field(default_factory=list)  # of each tick: when, and how far behind
    drained_s: float = 0.0  # the last tick at which the starved log lagged
    judged: int = 0
    read: int = 0


class World:
    def __init__(self, seed):
        self.random = draw = random.Random(seed)
        self.clock, self.seen = 0.0, Seen()
        self.pacer = Pacer(0.0, dict.fromkeys(range(LOGS), Consumed()))
        self.parcels, self.bus = Parcels(EVERY_S), Bus()
        self.headroom = Headroom(self.bus)
        self.transit_s, self.engine_per_s = draw.uniform(0.2, 0.6), draw.uniform(1e6, 2.5e6)
        self.longest_turn_s, self.queue_s = draw.uniform(0.5, 2), draw.uniform(1, 6)
        self.says_it_is_stalled = draw.random() < 0.5
        self.pauses = [(draw.uniform(20, 120), draw.uniform(1.5, 4)) for _ in range(3)]
        self._due, self._order = [], count()
        self._coming = [[] for _ in range(LOGS)]  # each log's slices, with when they arrive
        self._entry, self._numbers, self._told = None, count(1), []

    async def run(self):
        self._at(EVERY_S, self._well_nodes)
        self._at(TICK_S, self._turn, 0.0)
        self._at(0.0, self._propose)
        while self.clock < UNTIL_S:
            self.clock, _, step, arguments = heapq.heappop(self._due)
            await step(*arguments)
        return self.seen

    def _at(self, time, step, *arguments):
        heapq.heappush(self._due, (time, next(self._order), step, arguments))

    def _turn_s(self):
        is_starved = BEGINS_S < self.clock < ENDS_S
        return max(self.random.random() * self.longest_turn_s * is_starved, TICK_S)

    async def _well_nodes(self):
        receptions = np.broadcast_to(np.zeros(1, RECEPTION), round(PER_LOG_S * EVERY_S))
        through, batch = round(self.clock, 1), empty_batch()._replace(receptions=receptions)
        piece = Slice(round(through / EVERY_S), through - TICK_S, through, batch)
        for log in range(1, LOGS):
            if log not in LOST or through < 5:
                self._send(log, piece, self.transit_s + 0.1 * self.random.random())
        self._at(through + EVERY_S, self._well_nodes)

    async def _turn(self, read_to):
        """A sweep, and then one step of a commit, which a starved node needs a turn for."""
        now, parcels, next_s = self.clock, self.parcels, self._turn_s()
        starved_s = max(min(now - BEGINS_S, ENDS_S - now), 0.0)
        reads_to = max(now - min(starved_s / 2, self.queue_s), read_to)  # its sockets hold the rest
        sent = np.arange(round(read_to * PER_LOG_S), round(reads_to * PER_LOG_S)) / PER_LOG_S
        sent = sent[sent < UNTIL_S - 10]
        copies = np.zeros(len(sent), RECEPTION)
        copies["server_time"], copies["lag_s"] = now, now - sent
        copies["flags"] = BACKLOG * (copies["lag_s"] > LIVE_S)
        self.seen.read += len(copies)
        through = (now + 0.01) // TICK_S * TICK_S
        while self._told and self._told[0][0] <= (parcels.through if starved_s else now):
            await self._told.pop(0)[1].send(self.bus)  # what came in its last turn is still unread
        parcels.set_pace(self.headroom, through)
        parcels.add(empty_batch()._replace(receptions=copies), through, more_to_come=False)
        if self._entry:
            self._end_commit(next_s)
        if parcels.is_entry_due:
            ticks, plan = parcels.begin_turn(), parcels.plan_entry()
            fetched = {number: each.batch for number, each in plan.chosen.items()}
            self._entry = ticks, [*fetched], *parcels.make_entry(plan, fetched)
            if not starved_s:
                self._end_commit(0.0)
        if self.says_it_is_stalled and starved_s:
            self.pacer.note_stalled(STARVED, now)
        self._at(now + next_s, self._turn, reads_to)

    def _end_commit(self, served_in_s):
        (ticks, numbers, header, batch), self._entry = self._entry, None
        self.parcels.note_committed(header, numbers)
        self.parcels.end_turn(ticks)
        piece = read_slice(next(self._numbers), encode_entry(header, batch, 1), Shard(0, 0, 1))
        self._send(STARVED, piece, self.transit_s + 2 * served_in_s * self.random.random())

    def _send(self, log, piece, takes_s):
        self._coming[log].append((self.clock + takes_s, piece))

    def _offer(self):
        for log, coming in enumerate(self._coming):
            while coming and coming[0][0] <= self.clock and self.pacer.has_room(log):
                arrived, piece = coming.pop(0)
                self.pacer.offer(log, piece, max(arrived, self.clock - 0.3))

    async def _propose(self):
        for began, lasts_s in self.pauses:  # as in a takeover
            if began < self.clock < began + lasts_s:
                return self._at(began + lasts_s, self._propose)
        self._offer()
        if not (due := self.pacer.propose(self.clock, self.clock)):
            return self._at(self.clock + 0.03, self._propose)
        busy_s = 0.1 + sum(each.size for each in due.slices) / self.engine_per_s
        return self._at(self.clock + busy_s, self._commit, due)

    async def _commit(self, due):
        pacer, seen = self.pacer, self.seen
        self._offer()
        pacer.advance(due.now, due.consumed)
        if pacer.backlogs:
            self._told.append((self.clock, Headway(0, pacer.kept_up_until, pacer.backlogs)))
        seen.lags_s.append((self.clock, self.clock - due.now))
        seen.drained_s = self.clock if due.logs[STARVED].lags else seen.drained_s
        for copies in (each.batch.receptions for each in due.slices if each.oldest < np.inf):
            seen.judged += len(copies)
            sent = (copies["server_time"] - copies["lag_s"]).min(initial=self.clock)
            seen.waits_s.append(self.clock - sent)
        await self._propose()

    def steady_lag_s(self):
        """The longest beyond the way here, but for the five seconds after each pause."""
        return max(
            lag_s - self.transit_s
            for at, lag_s in self.seen.lags_s
            if at > 8 and not any(0 < at - began < lasts_s + 5 for began, lasts_s in self.pauses)
        )

    def own_delay_s(self):
        """The most that its sockets, a sweep, a commit, the serving of it and a pause can take."""
        return self.queue_s + 4 * self.longest_turn_s + max(s for _, s in self.pauses)
