"""Random networks with random faults, in simulated time, for the status that each operator gets.

Everything between a node's sweep and the status is the product's own: the signs of delay, the
parcels and their entries, the pacer, a shard's progress, and the gateway's answer. The feeders are
modelled, and so is the engine, which holds each message for as long as it may.

    python -m tests.live.scoring.lacking FIRST_SEED COUNT
"""

import sys
from collections import Counter, defaultdict, deque
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np

from skywatch.cluster.logs import Shard
from skywatch.cluster.registry import Change, Receiver, Registry, pack_region
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.sequencing.ordering import LONGEST_HOLD_S
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import BACKLOG, CLOCKED, RECEPTION, empty_batch
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.formats.receptions import Header, encode_entry
from skywatch.formats.tick import Bookmark, Consumed, Progress
from skywatch.history.models.parts import Saved
from skywatch.live.delivery.excerpts import Watermark
from skywatch.live.gateway.heard import heard, squares_of
from skywatch.live.ingest.connections.connection import Sweep
from skywatch.live.ingest.delays import awaited
from skywatch.live.ingest.recording.parcels import Parcels
from skywatch.live.scoring.inputs import read_slice
from skywatch.live.scoring.lacks import Lacks
from skywatch.live.scoring.pacer import Pacer
from skywatch.live.scoring.state import ShardState

START, TICK_S, TICKS, CALM_S = 1000.0, 0.2, 400, 16.0
REGIONS, EACH = 5, 12  # receivers
FRAMES = 6  # from each receiver in a tick
FAULTS = "cut", "crash", "stall", "queue", "choke"
"""A node holds what it reads, or dies. A region's feeds stop, or slow. So do one node's."""


@dataclass
class Fault:
    kind: str
    victim: int  # a node or a region
    since: float
    until: float

    def is_on(self, clock):
        return self.since <= clock < self.until


class Node:
    def __init__(self, count):
        self.fed = np.zeros(count, bool)
        self.ways = defaultdict(deque)  # by receiver: (sent, messages) for each tick on its way
        self.number, self.live_at = 0, np.zeros(count)
        self.last = Header(0.0, START, 0, 0)
        self.restart()

    def restart(self):
        rows = np.arange(len(self.fed))
        feeds = SimpleNamespace(receivers=rows, all_open=lambda: (rows[self.fed], rows[self.fed]))
        self.batcher = SimpleNamespace(feeds=feeds, is_thawing=False)
        self.awaited = awaited.Awaited([], self.batcher, lambda _: {}, Path("/nonexistent"))
        self.parcels = Parcels(0.0)
        self.parcels.begin(self.last, [], 0.0)
        self.parcels.pace = 0.02  # so that so small a backlog takes a while

    def read(self, clock, tick, allowed):
        """Each receiver's way lets so many ticks' frames pass. Returns the messages."""
        self.batcher.frames_by_feed, copies = np.zeros(len(self.fed), int), []
        for row in np.flatnonzero(self.fed).tolist():
            for _ in range(min(allowed[row], len(way := self.ways[row]))):
                sent, messages = way.popleft()
                flags = CLOCKED | BACKLOG * (clock - sent > LIVE_S)
                self.live_at[row] = self.live_at[row] if flags & BACKLOG else clock
                self.batcher.frames_by_feed[row] += FRAMES
                copies += [(message, row, flags) for message in (-1, *messages)]
        receptions = np.zeros(len(copies), RECEPTION)
        receptions["server_time"] = clock
        if copies:
            receptions["clock"], receptions["receiver"], receptions["flags"] = np.array(copies).T
        receptions["body"], receptions["clock"] = receptions["clock"] + 1, 0
        batch = empty_batch()._replace(receptions=receptions)
        self.awaited.note_silences(clock, connected=True)
        self.awaited.note_sweep(Sweep([]), batch, records=True)
        self.parcels.roster.held_up = self.awaited.held_up
        if tick % 5 == 0:
            sending = np.flatnonzero(self.fed & (self.live_at > clock - LIVE_S))
            self.parcels.roster.call(np.flatnonzero(self.fed), sending, sending[:0])
        self.parcels.add(batch, clock, self.awaited.on_beast)
        return {message for message, _, _ in copies} - {-1}

    def commit(self):
        """Returns the entry, or None if a watermark will do."""
        ticks, entry = self.parcels.begin_turn(), None
        if self.parcels.has_news:
            plan = self.parcels.plan_entry()
            fetched = {number: each.batch for number, each in plan.chosen.items()}
            self.last, batch = self.parcels.make_entry(plan, fetched)
            batch.receptions["id"] = self.last.first_id + np.arange(self.last.count)
            self.parcels.note_committed(self.last, [*fetched])
            self.number, entry = self.number + 1, encode_entry(self.last, batch, 1)
        self.parcels.end_turn(ticks)
        return entry


class World:
    def __init__(self, seed, faults=None, twice=None, nodes=None):
        self.rng = rng = np.random.default_rng(seed)
        self.clock, self.count = START, REGIONS * EACH
        self.lat = rng.uniform(-45, 45)
        self.west = (rng.uniform(0, 300) + 25 * np.arange(REGIONS)) % 355 - 180
        self.region = np.arange(self.count) // EACH
        lat = self.lat + rng.uniform(0, 4, self.count)
        lon = self.west[self.region] + rng.uniform(0, 4, self.count)
        self.sites, self.registry = np.column_stack([lat, lon]), Registry()
        listed = [Receiver(str(row), *site, 0.0, None) for row, site in enumerate(self.sites)]
        self.registry.apply(Change(dict(enumerate(listed))))
        self.domains = {n: "abc"[n % 3] for n in range(nodes or rng.choice([3, 6]))}
        with patch.object(awaited, "uptime", lambda: self.clock):
            self.nodes = [Node(self.count) for _ in self.domains]
        self.twice = rng.random(self.count) < (rng.choice([0, 0.7, 1]) if twice is None else twice)
        # Half the regions feed only the nodes that are near them.
        self.near = [{*rng.permutation(len(self.nodes))[: rng.choice([3, 6])]} for _ in self.west]
        self.faults = self._draw_faults() if faults is None else faults
        self.dials_at = np.zeros(self.count)
        self.sent, self.operator, self.heard_by = [], [], []  # by message
        self.judged = {}
        self.statuses = []  # (time, each operator's)
        self.troubled = []  # at each of those: by operator, whether any of its frames were owed

    def _draw_faults(self):
        rng, faults, began = self.rng, [], START + CALM_S + self.rng.uniform(0, 1)
        for kind in rng.choice(FAULTS, rng.integers(1, 4), p=[0.4, 0.2, 0.15, 0.15, 0.1]):
            since = began + rng.choice([0, rng.uniform(0, 12)])
            victim = rng.integers(REGIONS if kind in ("stall", "queue") else len(self.nodes))
            faults.append(Fault(kind, victim, since, since + rng.uniform(6, 26)))
        return faults

    def _victims(self, *kinds):
        return {f.victim for f in self.faults if f.kind in kinds and f.is_on(self.clock)}

    def _dial(self):
        dead = self._victims("crash")
        for n in dead:
            node = self.nodes[n]
            self.dials_at[node.fed] = self.clock + self.rng.uniform(0, 8, node.fed.sum())
            node.fed[:] = False
            node.ways.clear()
            node.restart()
        lacking = sum(node.fed for node in self.nodes) < 1 + self.twice
        for row in np.flatnonzero(lacking & (self.dials_at <= self.clock)):
            has = {self.domains[n] for n, node in enumerate(self.nodes) if node.fed[row]}
            free = [n for n in self.near[self.region[row]] - dead if self.domains[n] not in has]
            if free:
                self.nodes[self.rng.choice(free)].fed[row] = True

    def _send(self):
        heard_now, deaf = defaultdict(list), np.isin(self.region, [*self._victims("deaf")])
        for region, west in enumerate(self.west):
            place = self.rng.uniform(0, 4, 2) + np.array([self.lat, west])
            hearers = np.argsort(np.hypot(*(self.sites - place).T))[: self.rng.integers(1, 6)]
            for row in hearers.tolist():
                heard_now[row].append(len(self.sent))
            self.sent.append(self.clock)
            self.operator.append(region)
            self.heard_by.append(set())
        for node in self.nodes:
            for row in np.flatnonzero(node.fed & ~deaf).tolist():
                node.ways[row].append((self.clock, heard_now[row]))

    def _allowed(self, n, tick):
        slowed = np.isin(self.region, [*self._victims("queue")]) | (n in self._victims("choke"))
        stalled = np.isin(self.region, [*self._victims("stall")])
        return np.where(stalled, 0, np.where(slowed, (tick + np.arange(self.count)) % 3 == 0, 8))

    def _is_owed(self):
        """By operator: whether frames of one of its receivers are overdue, or it is dialling."""
        silent, has_way = self._victims("cut", "crash"), np.zeros(self.count, bool)
        for n, node in enumerate(self.nodes):
            queued = np.array([len(node.ways[row]) > 5 for row in range(self.count)])
            if n not in silent and not node.parcels.backlog:
                has_way |= node.fed & ~queued
        self._gaps |= ~has_way
        if not any(node.parcels.backlog for node in self.nodes):
            self._gaps = ~has_way
        return np.bincount(self.region, self._gaps) > 0

    def run(self):
        pacer = Pacer(START, dict.fromkeys(self.domains, Consumed(0, START)))
        pacer.domains, lacks = self.domains, Lacks(self.registry)
        progress = Progress(START, START, {}, 1, Bookmark(0, 0))
        current = Saved(1, 0, Model.blank(make_sites([], [], [], [])))
        shard = SimpleNamespace(
            models=SimpleNamespace(current=current),
            bookmark=None,
            has_lent_log=False,
            engine=Engine(),
        )
        boxes = (
            [(w, self.lat), (w + 4, self.lat), (w + 4, self.lat + 4), (w, self.lat + 4)]
            for w in self.west.tolist()
        )
        places = [
            squares_of(pack_region({"type": "Polygon", "coordinates": [[*b, b[0]]]})) for b in boxes
        ]
        held, self._gaps = {}, np.zeros(self.count, bool)
        with patch.object(awaited, "uptime", lambda: self.clock):
            for tick in range(TICKS):
                self.clock = clock = START + (tick + 1) * TICK_S
                self._dial()
                self._send()
                self._record(pacer, tick)
                while due := pacer.step(clock, clock):
                    lacks.note(due.now, due.logs, ())
                    due = due._replace(lacking=lacks.places(self.domains))
                    shard._announced = shard.progress = progress
                    progress = ShardState._progress_after(shard, due, clock, None)
                    for each in due.slices:
                        for message in (each.batch.receptions["body"].astype(int) - 1).tolist():
                            if message >= 0 and message not in self.judged:
                                held.setdefault(message, due.now + LONGEST_HOLD_S)
                    for message in [m for m, until in held.items() if until <= due.now]:
                        self.judged[message] = clock
                        del held[message]
                shards = [Watermark.of(progress)]
                self.statuses.append((clock, [heard(shards, each, clock) for each in places]))
                self.troubled.append(self._is_owed())
        return self

    def _record(self, pacer, tick):
        for n, node in enumerate(self.nodes):
            if n in self._victims("crash"):
                continue
            for message in node.read(self.clock, tick, self._allowed(n, tick)):
                self.heard_by[message].add(self.domains[n])
            if n in self._victims("cut"):
                continue
            if entry := node.commit():
                pacer.offer(n, read_slice(node.number, entry, Shard(0, 0, 1)), self.clock)
            else:
                pacer.offer_watermark(n, node.number, self.clock, self.clock)

    def count_up(self):
        """A late verdict is `hidden` by a status that does not cover it."""
        times, counts = np.array([time for time, _ in self.statuses]), Counter()
        for message, judged in self.judged.items():
            first, end = times.searchsorted([self.sent[message] + 5.01, judged])
            statuses = [each[self.operator[message]] for _, each in self.statuses[first:end]]
            is_one_domain = len(self.heard_by[message]) == 1
            counts["late"] += bool(statuses)
            counts["hidden"] += not all(
                s.delayed or (s.partial and is_one_domain) for s in statuses
            )
        for at, (time, each) in enumerate(self.statuses):
            lately = np.any(self.troubled[max(at - round(6 / TICK_S), 0) : at + 1], axis=0)
            is_keeping_up = time - each[0].through < 1.75
            for status, is_troubled in zip(each, lately, strict=True):
                counts["delayed"] += status.delayed
                counts["lacking nothing"] += not is_troubled
                counts["needless"] += status.delayed and is_keeping_up and not is_troubled
        return counts


if __name__ == "__main__":
    first, count, total = *map(int, sys.argv[1:]), Counter()
    for seed in range(first, first + count):
        total += (counts := (world := World(seed).run()).count_up())
        if counts["hidden"] or counts["needless"] > 20:
            print(seed, dict(counts), len(world.nodes), world.twice.mean(), world.faults)
    print(dict(total))
