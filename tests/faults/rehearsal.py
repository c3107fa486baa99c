"""Ingest nodes, a pacer and the engine on a fake clock, for the three inferred promises.

A real cluster takes minutes and never repeats its timing. This takes seconds, and is exact.
"""

import contextlib
import resource
import socket
from collections import defaultdict
from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

import duckdb
import numpy as np
import pyarrow as pa

from skywatch.base.records import join
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.tables import verdict_table
from skywatch.core.intake.records import TICK_S, Batch, joined
from skywatch.core.learning.teacher import Calibrator, Learner
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.formats.receptions import numbered
from skywatch.formats.tick import Consumed
from skywatch.live.ingest.cutter import Cutter
from skywatch.live.ingest.door import HANDSHAKE_BYTES
from skywatch.live.ingest.sweep import Feeders
from skywatch.live.scoring.pacer import Pacer, Slice
from skywatch.testbed.simulator import beast
from skywatch.testbed.simulator.simulation import START, Simulation
from tests.faults.promises import PROMISES
from tests.faults.tables import add_tables

BEGINS_S, CALM_S = 30, 25
INFERRED = [name for name in PROMISES if "(inferred)" in name]
_NODES = 3
_SWEEP_S = 0.01  # before the tick


class Mishap(NamedTuple):
    """What holds while it lasts. Receiver `row` feeds node `row % 3` until it moves."""

    lasts_s: float = 15.0
    frozen: tuple[int, ...] = ()
    cut_off: tuple[int, ...] = ()  # their entries are committed afterwards
    slow_s: float = 0.0  # afterwards node 0 commits nothing for this long, but is heard from
    stalled: Callable[[int], bool] = lambda row: False  # these receivers' bytes wait
    moves: Callable[[int], tuple[float, int] | None] = lambda row: None  # when, and to which node
    joins: Callable[[int], float | None] = lambda row: None  # it sends nothing until then


def _leaving_at(since_s):
    return lambda row: (since_s, 1) if row % 3 == 0 else None


MISHAPS = {
    "none": Mishap(),
    "hiccup": Mishap(2.0, frozen=(0,)),
    "freeze": Mishap(frozen=(0,)),
    "freeze-all": Mishap(frozen=(0, 1, 2)),
    "long-freeze": Mishap(90.0, frozen=(0,)),
    "join-frozen": Mishap(frozen=(0,), moves=lambda row: (row % 14, 0) if row % 3 == 1 else None),
    "start-frozen": Mishap(frozen=(0,), joins=lambda row: 8 if row % 3 == 0 else None),
    "move": Mishap(moves=_leaving_at(0.0)),
    "move-late": Mishap(0.35, stalled=lambda row: True, moves=_leaving_at(0.0)),
    "stall": Mishap(stalled=lambda row: row % 4 == 0),
    "long-stall": Mishap(90.0, stalled=lambda row: row % 4 == 0),
    "cut-off": Mishap(cut_off=(0,), moves=_leaving_at(0.6)),
    "slow-commit": Mishap(0.0, slow_s=4.0, moves=_leaving_at(2.0)),
    "slow-thaw": Mishap(frozen=(0,), slow_s=4.0, moves=_leaving_at(17.0)),
}


class _Node:
    def __init__(self, index):
        self.feeders, self.cutter = Feeders(), Cutter(START)
        self.unsent = defaultdict(bytearray)
        self.entries, self.recorded, self.newest = [], [], 0.0
        self._sockets, self._next_id = {}, index << 40

    def read(self, now, stalled):
        for row, data in self.unsent.items():
            if data and not stalled(row):
                self._write(row, data, now)
        self.cutter.add(now - _SWEEP_S, self.feeders.sweep(), self.feeders.behind)
        through, batch, _, thawing = self.cutter.cut(now + 0.001)
        receptions = numbered(batch.receptions, self._next_id)
        self._next_id += len(receptions)
        self.recorded.append(receptions)
        self.newest = through if len(receptions) else self.newest
        begins = receptions["server_time"].min(initial=through)
        self.entries.append(
            Slice(len(self.recorded), begins, through, Batch(receptions, batch.uptimes), thawing)
        )

    def close(self):
        self.feeders.close()
        for each in self._sockets.values():
            each.close()

    def _write(self, row, data, now):
        if row not in self._sockets:
            self._sockets[row], ours = socket.socketpair(
                type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK
            )
            self.cutter.intake.reconnected(row)
            self.cutter.mark_young(row, now)
            self.feeders.add(ours, row, bytes(data[:HANDSHAKE_BYTES]))
            del data[:HANDSHAKE_BYTES]
        with contextlib.suppress(BlockingIOError):
            del data[: self._sockets[row].send(data)]


class _Shard:
    def __init__(self, model):
        self.pacer = Pacer(START, dict.fromkeys(range(_NODES), Consumed(0, START)))
        self.outcomes = []
        self._engine, self._model = Engine(), model
        self._teachers = Calibrator(model), Learner(model)

    def catch_up(self, clock):
        while step := self.pacer.step(clock, clock):
            batch = joined(each.batch for each in step.slices)
            outcome, training = self._engine.tick(batch, self._model, step.now, clock)
            self.outcomes.append(outcome)
            for teacher in self._teachers:
                teacher.observe(training, self._engine.listening.spans, self._model)
                if step.now >= teacher.due:
                    self._model = self._model.with_parts(**teacher.publish(step.now))


def rehearse(scenario, mishap):
    """A database with `messages`, `verdicts` and `receptions`, for `breaches`."""
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
    duration_s = round(BEGINS_S + mishap.lasts_s + CALM_S)
    simulation = Simulation(replace(scenario, duration_s=duration_s))
    seconds = list(simulation)
    frames = join([second.frames for second in seconds])
    nodes = [_Node(index) for index in range(_NODES)]
    shard = _Shard(Model.blank(make_sites(*simulation.listed)))
    ticks = START + TICK_S * np.arange(1, (len(seconds) + 5) / TICK_S)
    edges = np.searchsorted(frames["server_time"], ticks - _SWEEP_S)
    for now, written in zip(ticks.tolist(), np.split(frames, edges), strict=False):
        since_s = now - START - BEGINS_S
        harm = mishap if 0 <= since_s < mishap.lasts_s else MISHAPS["none"]
        for row, data in _by_receiver(written):
            move, joins_s = mishap.moves(row), mishap.joins(row)
            if joins_s is not None and since_s < joins_s:
                continue
            nodes[move[1] if move and since_s >= move[0] else row % _NODES].unsent[row] += data
        for index, node in enumerate(nodes):
            if index not in harm.frozen:
                node.read(now, harm.stalled)
            if index == 0 and 0 <= since_s - mishap.lasts_s < mishap.slow_s:
                continue
            while node.entries and index not in harm.cut_off:
                shard.pacer.offer(index, node.entries.pop(0), now)
        shard.catch_up(now + 0.02)
    for node in nodes:
        node.close()
    receptions = join([each for node in nodes for each in node.recorded])
    return _tables(join([second.messages for second in seconds]), receptions, shard, mishap)


def breaches(db):
    """How many messages break each inferred promise."""
    return {name.removesuffix(" (inferred)"): len(db.sql(PROMISES[name])) for name in INFERRED}


def _by_receiver(frames):
    frames = frames.take(np.argsort(frames["receiver"], kind="stable"))
    data, offsets = beast.encode(frames)
    rows, firsts = np.unique(frames["receiver"], return_index=True)
    return zip(rows.tolist(), map(bytes, np.split(data, offsets[firsts[1:]])), strict=False)


def _tables(sent, receptions, shard, mishap):
    db = duckdb.connect(config={"threads": 1})
    for name, rows in {"sent": sent, "receptions": receptions}.items():
        db.register(name, pa.table({field: rows[field] for field in rows.dtype.names}))
    db.register("judged", verdict_table(*shard.outcomes))
    began = START + BEGINS_S
    db.execute(f"""
        create macro excused(t) as t between {began - 5} and {began + mishap.lasts_s + 20};
        create macro bytes(head, body) as hash(printf('%08x%014x', head, body));
        create table verdicts as
        select * rename (time as dated), hash(frame[:22]) as bytes from judged;
        create table transmitted as
        select bytes(head, body) as bytes, printf('%06x', aircraft) as aircraft, flight, time,
            episode, error_m / 1000 as error_km
        from sent;
        create table copies as
        select *, bytes(head, body) as bytes, 1 as recorded, server_time as written from receptions;
    """)
    add_tables(db, "messages")
    return db
