"""The ingest role: reads feeders, and commits an entry to its reception log every tick.

It takes feeders only while it can record. Otherwise it keeps what it has read, and closes its
port and its connections, so that feeders try another node.
"""

import asyncio
import socket
import time
from collections.abc import Callable
from typing import Final

import msgspec
from prometheus_client import Counter, Gauge

from skywatch.cluster.config import Port
from skywatch.cluster.logs import reception_log
from skywatch.cluster.node import Node
from skywatch.core.intake.records import TICK_S, Batch
from skywatch.formats.receptions import Header, decode_header, encode_entry, first_id_of, numbered
from skywatch.live.ingest.cutter import Cutter, tick_before
from skywatch.live.ingest.door import HANDSHAKE_S, MOST_HANDSHAKES, Door
from skywatch.live.ingest.enquiry import SUBJECT, ReceiverState
from skywatch.live.ingest.holding import Holding
from skywatch.live.ingest.peers import Peers
from skywatch.live.ingest.pulse import Pulse, decode_pulse, publish_pulse, subscribe_to_pulses
from skywatch.live.ingest.recorder import STALLED_TICKS, Recorder
from skywatch.live.ingest.relays import Relays
from skywatch.live.ingest.slices import SliceServer
from skywatch.live.ingest.sweep import Feeders
from skywatch.storage.log import Inbox, Writer

HANG_UP_SWEEPS: Final = 10
"""A feeder still writing this long after it was sent away, and after any backlog, never reads."""
STOP_SWEEPS: Final = 30
"""Counted in the same way. A node that is stopping then resets all that remain."""
LONGEST_FAREWELL_S: Final = 150.0
"""More than the 100 s for which Linux resends what a feeder wrote before it hung up."""
LAST_COMMIT_S: Final = 5.0

_TIMER_S = 0.004  # more than a timer is usually off by
_POLL_S = 0.05
_JUST_NOW_S = 0.005

FEEDERS = Gauge("skywatch_feeders", "Feeders' connections open")
SENT_ON = Counter("skywatch_feeders_sent_on", "Feeders asked to move to a node that has fewer")


def warm() -> None:
    cutter = Cutter(0.0)
    cutter.add(1.0, [], behind=False)
    cutter.cut(2.0)


async def run(node: Node) -> None:
    log = await node.store.log(reception_log(node.spec.index))
    writer = await log.take_over()
    if writer.last:
        last = decode_header((await log.get(writer.last)).data)
    else:
        last = Header(0.0, 0.0, first_id_of(node.spec.index), 0)
    async with subscribe_to_pulses(node.store.bus, only_late=False) as pulses:
        await _Ingest(node, writer, last).run(pulses)


class _Ingest:
    def __init__(self, node: Node, writer: Writer, last: Header) -> None:
        self._node = node
        self._writer = writer
        self._slices = SliceServer(node.store, node.spec.index, node.machine, writer.last)
        self._feeders, self._peers = Feeders(), Peers()
        holding = Holding(node.data_dir)
        held = holding.after(last.through)
        latest = held[-1] if held else last
        self._cutter = Cutter(latest.through, latest.relayed)
        name = f"{node.layout.cluster_id}/{node.name}"
        self._relays = Relays(name, node.registry.row_of, last.relayed, latest.relayed)
        self._recorder = Recorder(self._commit, last, holding)
        for cut in held:
            self._recorder.add(cut, held=True)
        self._door = Door(
            node.registry.row_of, self._admit, node.log, proxy_protocol=node.config.proxy_protocol
        )
        self._open, self._marks_young = False, True
        self._serving: asyncio.Task[None] | None = None
        node.registry.on_change(lambda _change: self._close_revoked())
        FEEDERS.set_function(lambda: len(self._feeders))

    async def run(self, pulses: Inbox) -> None:
        async with asyncio.TaskGroup() as group:
            recording = self._recorder.run(), self._recorder.hold_while_slow()
            jobs = self._read(pulses), *recording, self._answer_enquiries()
            work = [group.create_task(job) for job in jobs]
            group.create_task(self._slices.serve())
            self._node.ready(self._problem, lambda: None if self._open else "refusing feeders")
            try:
                while True:
                    await self._take_feeders()
            except asyncio.CancelledError:
                if not any(task.done() for task in work):
                    await self._drain()
                raise

    def _problem(self) -> str | None:
        if (ahead_s := self._cutter.through - self._node.now()) > 1.0:
            return f"cannot record: its clock is {ahead_s:.0f} s behind its log"
        if self._is_cut_off():
            return "cannot record: it is cut off from the other machines"
        return self._recorder.problem()

    def _is_cut_off(self) -> bool:
        """Known well before a slow commit would show it, so that less is heard by this node alone.

        A node that has just thawed looks the same, but its log is older.
        """
        alone = self._peers.unheard and not self._node.store.bus.connected
        was_recording = self._recorded_within((STALLED_TICKS + 5) * TICK_S)
        return alone and was_recording and self._recorder.is_slow

    async def _take_feeders(self) -> None:
        """From when the node can record until it cannot."""
        await _until(self._can_record)
        tls = self._node.config.public_tls
        relaying = await asyncio.start_server(
            self._relays.serve,
            sock=self._listen("relay"),
            ssl=tls.server_context() if tls else None,
            ssl_handshake_timeout=HANDSHAKE_S if tls else None,
        )
        serving = self._serving = asyncio.create_task(self._door.serve(self._listen("feed")))
        self._open = True
        self._node.log.info("taking feeders")
        try:
            await _until(lambda: self._problem() or serving.done())
        finally:
            self._open = False
            serving.cancel()
            relaying.close()
            self._relays.close()
        self._node.log.error("refusing feeders", reason=self._problem())
        await self._send_feeders_away(until=self._can_record)

    def _can_record(self) -> bool:
        return not self._problem() and self._recorded_within(1.0)

    async def _send_feeders_away(self, until: Callable[[], bool]) -> None:
        """End our side, and read on. A reset loses what is on its way, so it needs a clear path."""
        feeders = self._feeders
        told = feeders.send_away(feeders.receivers)
        if self._serving:
            await asyncio.wait([self._serving])
        clear = 10 * feeders.count_unanswered() < told  # or a prompt answer was luck, or long ago
        ends = time.monotonic() + LONGEST_FAREWELL_S
        while (feeders or self._door.is_greeting) and not until() and time.monotonic() < ends:
            if clear and feeders.calm_sweeps > HANG_UP_SWEEPS:
                feeders.reset_writers(2 * _JUST_NOW_S)
            await asyncio.sleep(_JUST_NOW_S)
        if not self._can_record():
            feeders.close()

    async def _drain(self) -> None:
        await self._send_feeders_away(until=lambda: self._feeders.calm_sweeps > STOP_SWEEPS)
        self._feeders.close()
        end = tick_before(self._node.now()) + 1.5 * TICK_S
        try:
            async with asyncio.timeout(LAST_COMMIT_S):
                await _until(lambda: self._recorder.recorded.through >= end)
        except TimeoutError:
            self._node.log.error(
                "stopping with unrecorded receptions; the next start records those held on disk"
            )

    def _recorded_within(self, seconds: float) -> bool:
        return self._recorder.recorded.through >= self._node.now() - seconds

    def _admit(self, connection: socket.socket, receiver: int, received: bytes) -> None:
        self._cutter.intake.reconnected(receiver)
        if self._marks_young:
            self._cutter.mark_young(receiver, self._node.now())
        self._feeders.add(connection, receiver, received)
        if not self._open:  # closing would discard what it sends before it notices
            self._feeders.send_away([receiver])

    def _close_revoked(self) -> None:
        receivers = self._node.registry.receivers
        for connections in (self._feeders, self._relays):
            connections.close(lambda row: receivers[row].uuid_digest is None)

    def _listen(self, port: Port) -> socket.socket:
        address = self._node.config.listen, self._node.spec.ports[port]
        family = socket.AF_INET6 if ":" in address[0] else socket.AF_INET
        return socket.create_server(address, family=family, backlog=MOST_HANDSHAKES)

    async def _read(self, pulses: Inbox) -> None:
        """Sweep just early enough to end before the tick, since what comes after it must wait."""
        now, sweep_s = self._node.now, 0.0
        while True:
            due = tick_before(now()) + TICK_S
            await asyncio.sleep(max(due - now() - min(1.5 * sweep_s, TICK_S / 2) - _TIMER_S, 0))
            began = now()
            self._sweep()
            sweep_s += 0.2 * (min(now() - began, TICK_S) - sweep_s)
            await asyncio.sleep(min(max(due - now() + _TIMER_S / 2, 0), TICK_S))
            if cut := self._cutter.cut(now()):
                self._recorder.add(cut)
                await self._keep_in_touch(pulses)

    async def _keep_in_touch(self, pulses: Inbox) -> None:
        index, recorder = self._node.spec.index, self._recorder
        receivers = self._feeders.receivers | self._relays.receivers
        self._node.facts["feeders"] = len(self._feeders)
        heard = (decode_pulse(message.data) for message in pulses.drain())
        self._peers.tick(pulse for pulse in heard if pulse.ingest != index)
        if self._open and (spare := self._peers.to_send_on(receivers, recorder.is_overloaded)):
            self._feeders.send_away(spare)
            self._relays.close(spare.__contains__)
            SENT_ON.inc(len(spare))
        has_room = self._open and self._peers.wants_more
        pulse = Pulse(index, len(receivers) if has_room else None, recorder.newest)
        await publish_pulse(self._node.store.bus, pulse, late=recorder.is_worth_waiting_for)

    def _sweep(self) -> None:
        """After a freeze, the backlog stays in the sockets until the log can take it."""
        thawing = self._open and self._cutter.is_thawing(self._node.now())
        waits = thawing and not self._recorder.is_ready_for_backlog
        chunks = [] if waits else self._feeders.sweep()
        behind = waits or self._feeders.behind
        self._cutter.add(self._node.now(), chunks, behind, *self._relays.sweep())

    async def _commit(self, header: Header, batch: Batch) -> None:
        node = self._node
        shards = node.newest_layout.shards
        header = msgspec.structs.replace(header, marks_young=self._marks_young)
        batch = batch._replace(receptions=numbered(batch.receptions, header.first_id, shards))
        payload = encode_entry(header, batch, shards)
        number = await self._writer.append(payload)
        self._relays.acknowledge(header.relayed)
        self._slices.add(number, payload)

    async def _answer_enquiries(self) -> None:
        bus = self._node.store.bus
        async with bus.subscribe(f"{SUBJECT}.*") as inbox:
            async for message in inbox:
                receiver = int(message.subject.rpartition(".")[2])
                if self._feeders.has(receiver) or self._relays.has(receiver):
                    merged = self._cutter.intake.is_merged(receiver, self._node.now())
                    state = ReceiverState(self._node.name, merged)
                    await bus.publish(message.reply, msgspec.json.encode(state))


async def _until(condition: Callable[[], object]) -> None:
    while not condition():
        await asyncio.sleep(_POLL_S)
