"""The ingest role: each tick it reads its feeders, and commits what they sent to its log.

This is the shell that owns the sockets, the log and the clock. In each tick it gathers signs,
takes one `stance.step`, and obeys the orders. It needs no log for that: without one, it holds what
it reads on its disk.
"""

import asyncio
import contextlib
import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from prometheus_client import Gauge

from skywatch.base.jit import Array
from skywatch.cluster.clock import uptime
from skywatch.cluster.config import Config, NodeSpec, Role
from skywatch.cluster.health import DRAINED
from skywatch.cluster.lease import Lease
from skywatch.cluster.logs import reception_log
from skywatch.cluster.node import Node
from skywatch.cluster.registry import Change
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import BACKLOG, CLOCKED, FRAME, RECEPTION, Batch
from skywatch.formats.receptions import (
    Header,
    decode_batch,
    decode_header,
    encode_entry,
    first_id_of,
    numbered,
)
from skywatch.live.ingest.answers import answer_enquiries
from skywatch.live.ingest.batching.batcher import Batcher
from skywatch.live.ingest.batching.parser import Parser, Piece
from skywatch.live.ingest.batching.revocations import Revocations
from skywatch.live.ingest.connections.connection import Connection, Sweep
from skywatch.live.ingest.connections.ports import Ports
from skywatch.live.ingest.connections.reduction import ADVICE
from skywatch.live.ingest.connections.sweep import Feeders
from skywatch.live.ingest.delays.awaited import Awaited
from skywatch.live.ingest.delays.congestion import Congestion
from skywatch.live.ingest.ending import Phase, Remains
from skywatch.live.ingest.for_scorers.headroom import Headroom, subscribe_to_headway
from skywatch.live.ingest.for_scorers.slices import SliceServer
from skywatch.live.ingest.jobs import Jobs
from skywatch.live.ingest.peers import reports as peers
from skywatch.live.ingest.peers.courier import Courier
from skywatch.live.ingest.peers.gossip import Gossip
from skywatch.live.ingest.recording import sifting, spares
from skywatch.live.ingest.recording.holding import Holding
from skywatch.live.ingest.recording.ledger import Ledger
from skywatch.live.ingest.recording.parcels import LostError, Parcels
from skywatch.live.ingest.recording.receipts import receipts_for
from skywatch.live.ingest.recording.recorder import Outlet, Recorder
from skywatch.live.ingest.stance import (
    SLOW_TICKS,
    STALLED_TICKS,
    TICK_S,
    Doors,
    Health,
    Leavers,
    Orders,
    Reach,
    Signs,
    Stance,
    step,
)
from skywatch.live.ingest.tenure import Tenure
from skywatch.live.ingest.who_may_feed import RememberedRegistry
from skywatch.storage.log import Fenced, Inbox, Store, Writer

_LOG_WAIT_S = 2.0  # at its start. Then it takes feeders without its log.
_READ_TRIES = 2  # after so many errors it is as good as crashed
_KNOCK_EVERY_S = 1.0
_REGISTRY_WAIT_S = 2.0
_REGISTRY_ASKS = 3  # the registry may have no majority while this node's log has one
_REPORT_TICKS = 5
_EARLY_S = 0.03
"""By which a node that is not well reads before the others. They then get in the same tick all that
it got, so it need keep no copy for being the first read."""
_MOST_ON_LOOP = 20_000  # receptions in an entry. More are encoded in a thread, beside the sweeps.
_TIMER_S = 0.004  # more than a timer is usually off by

FEEDERS = Gauge("skywatch_feeders", "Feeders' connections open")


def warm() -> None:
    batcher = Batcher(0, lambda _hub, _source: None)
    batch = batcher.cut(Feeders().sweep(), 1.0)
    gossip = Gossip(0, "", Feeders(), batcher)
    report = gossip.exchange([], 1.0, Health(True, True, True, False, 0))
    gossip.peers.hear([replace(report, ingest=1)], 1.0)
    gossip.peers.elsewhere(np.zeros(1, np.int64))
    batcher.intake.compare(batcher.feeds.all_open()[0], report.stations, 1.0)
    batcher.intake.reconnected(0, 1.0)
    batcher.intake.steady(1.0)
    list(Parser().parse_pieces([Piece(0, 1.0, b"")]))
    batcher.intake.take(np.zeros(1, FRAME), 100.0)
    receptions = numbered(np.zeros(1, RECEPTION), 0)
    gossip.note(batch)
    Congestion().note(receptions, 1.0)
    Parcels(TICK_S).add(batch._replace(receptions=receptions), 1.0, more_to_come=False)
    decode_batch(encode_entry(Header(0.0, 0.0, 0, 0), batch._replace(receptions=receptions), 1))
    receipts_for(receptions, np.zeros(1, bool), np.zeros(0))
    spares.warm()
    sifting.warm()


class _Taken(NamedTuple):
    writer: Writer
    last: Header


async def _take_over(node: Node) -> _Taken:
    log = await node.store.log(reception_log(node.spec.index))
    writer = await log.take_over()
    if not writer.last:
        return _Taken(writer, Header(0.0, 0.0, first_id_of(node.spec.index), 0))
    return _Taken(writer, decode_header((await log.get(writer.last)).data))


async def open_registry(store: Store, config: Config, spec: NodeSpec) -> RememberedRegistry:
    folder = config.data_dir(spec)
    assert folder
    return await RememberedRegistry.recall(store, folder, config.layout.cluster_id)


async def run(node: Node) -> None:
    bus, holding, taken = node.store.bus, Holding(node.data_dir), None
    is_new = isinstance(node.registry, RememberedRegistry) and node.registry.is_first_start
    must_wait = is_new and bus.connected  # shards take a log that has never moved to hold nothing
    can_do_without = node.spec.ports and not (must_wait or holding.has_first_format())
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_LOG_WAIT_S if can_do_without else None):
            taken = await _take_over(node)
    async with bus.subscribe(peers.SUBJECT) as reports, subscribe_to_headway(bus) as headway:
        await _Ingest(node, taken, holding, Headroom(headway)).run(reports)


class _Ingest:
    def __init__(
        self, node: Node, taken: _Taken | None, holding: Holding, headroom: Headroom
    ) -> None:
        self._node, self._taken, self._headroom = node, taken, headroom
        self._feeders, bus = Feeders(), node.store.bus
        self._batcher = Batcher(node.spec.index, node.registry.row_behind)
        self._gossip = Gossip(node.spec.index, node.domain, self._feeders, self._batcher)
        self._slices: SliceServer | None = None  # while it writes its log
        outlet, last = Outlet(self._commit, self._publish_watermark), taken.last if taken else None
        self._recorder = Recorder(outlet, last, holding, node.newest_layout.tick_s, node.now())
        self._recorder.stands_in = not node.spec.ports
        self._spares = self._recorder.spares
        ledger, layout = Ledger(node.data_dir / "receipts"), node.newest_layout
        self._courier = Courier(bus, node.spec.index, self._spares, ledger, self._machine_of)
        others = (n.index for n in layout.with_role(Role.INGEST) if n.ports or layout.lost)
        self._courier.expect(others)
        self._lease, self._tenure = Lease(node, lambda: -math.inf), Tenure(node)
        self._jobs = Jobs(self._note_failure)
        self._failure: BaseException | None = None
        self._told_at, self._read_errors = math.inf, 0
        self._swept_at, self._sweep_s, self._early_s = uptime(), 0.0, 0.0
        self._booted = node.now() - uptime()  # in cluster time, so it moves when that steps
        self._dated: Array = np.zeros(0, np.int32)  # while cut off: receivers whose counters run
        self._read_all_at = 0.0  # the last tick at which no feed was resting
        (unknown := self._batcher.unknown).load(node.data_dir)
        unknown.now = node.now()
        unknown.registry_is_current &= taken is not None
        self._ports = Ports(node, self._feeders, self._learn_who_may_feed, unknown, self._jobs)
        self._awaited = Awaited(self._feeders, self._batcher, self._sending_ago, node.data_dir)
        self._revocations = Revocations(node.registry, self._batcher.feeds.hubs, node.data_dir)
        self._revocations.inherit(self._recorder.oldest, node.now())
        self._asks_left = _REGISTRY_ASKS  # before it commits what it read with no majority
        self._unacknowledged: set[Connection] = set()
        self._catching_up = self._has_thawed = False
        self._stance, self._found_reach = Stance(), Reach.NO_MAJORITY
        self._ticked = asyncio.Event()
        node.registry.on_change(self._close_revoked)
        node.registry.on_change(lambda _: self._note_probations())
        self._note_probations()
        FEEDERS.set_function(lambda: len(self._feeders))

    async def run(self, reports: Inbox) -> None:
        """Whether it is cancelled or a job fails, it ends by the same orderly stop."""
        async with self._jobs as jobs:
            ticking = jobs.start(self._tick_until_ended(reports))
            self._writing = jobs.start(self._write_log())
            self._holding = jobs.start(self._recorder.hold_while_slow())
            for job in (
                self._courier.run(),
                self._recorder.sift_backlogs(self._courier.ask),
                self._stand_aside_while_lent(),
                self._notice_cuts(),
                self._doubt_registry_while_cut_off(),
                self._save_for_next_run(),
                self._forget_settled(),
                answer_enquiries(self._node, self._feeders, self._batcher),
            ):
                jobs.start(job)
            self._node.ready(self._problem, self._feeders_problem)
            try:
                await asyncio.shield(ticking)
            except asyncio.CancelledError:
                self._told_at = uptime()
                await ticking
                raise
        assert self._failure
        raise self._failure

    async def _tick_until_ended(self, reports: Inbox) -> None:
        while self._stance.ending.phase is not Phase.ENDED:
            self._early_s += 0.1 * (_EARLY_S * (not self._spares.is_well) - self._early_s)
            lead_s = min(1.5 * self._sweep_s, TICK_S / 2) + _TIMER_S + self._early_s
            await asyncio.sleep(TICK_S - (self._node.now() + lead_s) % TICK_S + 0.001)
            if self._read_errors < _READ_TRIES:
                with self._outliving_errors():
                    await self._read(lead_s)
            self._stance, orders = step(self._stance, self._signs())
            with self._outliving_errors():
                self._obey(orders)
                await self._tell(reports, orders)
            self._ticked.set()
            await asyncio.sleep(min(max(self._recorder.through - self._node.now(), 0.0), lead_s))
        if not self._recorder.is_safe:
            self._node.log.error("stopping with receptions that neither the log nor the disk took")
        elif not self._recorder.is_empty:
            self._node.log.error("stopping with unrecorded receptions, held for the next start")

    @contextlib.contextmanager
    def _outliving_errors(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            self._read_errors += 1
            if self._read_errors <= _READ_TRIES:
                self._note_failure(error)

    async def _write_log(self) -> None:
        """Until it is lent. It waits for as long as it takes to get it."""
        node = self._node
        if not self._taken:
            await self._lease.renew()  # its log may have gone to another machine meanwhile
            while self._machine_of(node.spec.index) != node.machine:
                await self._tick()
            self._taken = await _take_over(node)
            self._recorder.resume(self._taken.last)
        last = self._taken.writer.last
        self._slices = SliceServer(node.store, node.spec.index, node.machine, last)
        serving = self._jobs.start(self._slices.serve())
        try:
            await self._recorder.commit_each_tick()
        except Fenced:
            await self._lease.renew()
            if not self._tenure.was_lent:
                raise
        finally:
            serving.cancel()

    async def _stand_aside_while_lent(self) -> None:
        """Meanwhile it holds what it reads, as it does while it is cut off."""
        while True:
            await self._tenure.until_lent()
            self._node.log.warning("holding receptions until this machine is taken back")
            self._writing.cancel()
            await asyncio.wait([self._writing])
            self._taken = self._slices = None
            await self._tenure.until_returned()
            self._writing = self._jobs.start(self._write_log())

    async def _publish_watermark(self, through: float | None) -> None:
        if self._slices and not self._tenure.is_lent:
            await self._slices.publish_watermark(through)

    def _note_failure(self, error: BaseException) -> None:
        self._node.log.error("stopping after an error", exc_info=error)
        self._failure = self._failure or error

    def _machine_of(self, ingest: int) -> str:
        nodes = self._node.newest_layout.with_role(Role.INGEST)
        return next((each.machine for each in nodes if each.index == ingest), "")

    def _problem(self) -> str | None:
        if self._failure:
            return "stopping after an error, once its disk or its log has all that it read"
        behind = self._recorder.ticks_behind
        if (ahead_s := self._recorder.through - self._node.now()) > 1.0:
            return f"cannot record: its clock is {ahead_s:.0f} s behind its log"
        if self._reach is Reach.NOTHING or (behind > SLOW_TICKS and self._reach.is_cut_off):
            return "cannot record: it is cut off from the other machines"
        patience = STALLED_TICKS if self._node.store.bus.connected else SLOW_TICKS
        if behind > patience or not self._recorder.has_seen_log:
            return "cannot record: no majority of storage nodes takes its writes in time"
        backlog = self._recorder.backlog
        return f"{backlog:,} older receptions are still to be recorded" if backlog else None

    def _feeders_problem(self) -> str | None:
        if self._stance.full_ticks:
            return "refusing feeders: its disk has no room for what its log has not taken"
        if not self._ports.are_open:
            return "its machine is being removed" if self._is_leaving else "refusing feeders"
        alone = len({each.machine for each in self._node.newest_layout.with_role(Role.INGEST)}) == 1
        parting = self._gossip.is_parting and not alone
        return "some receivers' two connections have yet to reach two machines" if parting else None

    async def _read(self, lead_s: float) -> None:
        """Read every feeder, and hand the batch to the recorder.

        A sweep starts `lead_s` early, so as to end before the tick's time. The next is well after
        that time, so the entry can say at once that it has everything up to it.
        """
        now, bus = self._node.now, self._node.store.bus
        if bus.connected:
            self._found_reach = Reach.NO_MAJORITY  # until it has knocked, should it lose that
        self._awaited.note_silences(now(), connected=bus.connected)
        self._has_thawed = uptime() - self._swept_at > LIVE_S
        if self._has_thawed:
            await self._learn_who_may_feed()
        began, self._swept_at = now(), uptime()
        through = math.floor((began + lead_s) / TICK_S + 0.05) * TICK_S
        sweep = self._feeders.sweep(resting := self._resting(through))
        ended = now()
        booted, self._booted = self._booted, ended - uptime()
        if self._booted > booted + TICK_S:
            has_leapt = self._node.leapt_at() > ended - LIVE_S - (self._booted - booted)
            self._batcher.intake.clock_stepped(self._booted - booted, has_leapt)
        self._record(sweep, ended, through)
        self._revocations.forget_before(min(ended, self._recorder.oldest) - LIVE_S)
        if resting is None:
            self._read_all_at = through
            self._sweep_s += 0.2 * (min(ended - began, TICK_S) - self._sweep_s)

    async def _tell(self, reports: Inbox, orders: Orders) -> None:
        """Shards, relays, `status` and peers, in that order."""
        if orders.in_order and self._recorder.ticks_behind > SLOW_TICKS:
            await self._publish_watermark(None)
        if self._recorder.is_empty:
            self._acknowledge()  # those whose last Ack was put off, or had nothing to record
        self._note_facts()
        if self._stance.tick % _REPORT_TICKS == 0:
            await self._report(reports, orders.health)

    def _resting(self, through: float) -> Array | None:
        """The feeds that need not be read now, since the next tick is in time for the same entry.

        Passing over two ticks would let a crash cost a feeder more than its last second.
        """
        ticks = round(self._recorder.every_s / TICK_S)
        if ticks < 2 or (round(through / TICK_S) + 1) % ticks or self._stance.is_stopping:
            return None
        resting = self._batcher.intake.steady(through)
        if self._reach.is_cut_off:
            # A busy survivor skips this read too. If it alone did, half of what is held here would
            # have the first time, and so have to be recorded.
            feeds, receivers = self._batcher.feeds.all_open()
            dated = np.isin(receivers, self._dated, kind="table")
            resting[feeds[dated & self._courier.are_shared(receivers)]] = True
        return resting

    async def _learn_who_may_feed(self) -> bool:
        """It does not wait for long, since feeders must be read with no majority too."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_REGISTRY_WAIT_S):
                await self._lease.renew()
            self._batcher.unknown.settle(self._node.registry.sender_of)
            self._asks_left = 0
            return True
        self._batcher.unknown.registry_is_current = False
        return False

    async def _doubt_registry_while_cut_off(self) -> None:
        unknown = self._batcher.unknown
        while True:
            await self._tick()
            unknown.registry_is_current &= self._node.store.bus.connected
            if self._node.store.bus.connected and not unknown.registry_is_current:
                await self._learn_who_may_feed()

    async def _save_for_next_run(self) -> None:
        while True:
            await self._tick()
            await self._batcher.unknown.save(self._node.data_dir)
            if not self._batcher.unknown.registry_is_current:
                await self._revocations.save()
            if not self._stance.is_stopping:
                await self._awaited.spools.save(self._feeders.roll.spooling)

    async def _forget_settled(self) -> None:
        """The disk keeps what was doubted until the parcels that it went into are recorded."""
        unknown, recorder = self._batcher.unknown, self._recorder

        def is_settled() -> bool:
            return unknown.registry_is_current and not self._ports.has_doubts

        while True:
            files = unknown.files if is_settled() else []
            await self._tick()
            if files and is_settled():
                parcels = recorder.unrecorded
                while not parcels.isdisjoint(recorder.unrecorded):
                    await self._tick()
                await unknown.forget(files)

    def _note_facts(self) -> None:
        self._node.facts["feeders"] = len(self._feeders)
        if self._stance.ending.phase is Phase.DRAINED:
            self._node.facts[DRAINED] = "yes"  # the controller waits for this
        self._node.alarms.pop("reduced", None)
        if hubs := sorted({str(c.sender) for c in self._feeders.roll.hubs if c.copies.are_reduced}):
            self._node.alarms["reduced"] = "; ".join(f"hub {name} {ADVICE}" for name in hubs)
        self._node.alarms.pop("unparted", None)
        if unparted := self._gossip.unparted:
            self._node.alarms["unparted"] = (
                f"{unparted} keep both their connections on this machine, "
                "so its failure would cut them off"
            )
        if lost := self._recorder.lost:
            self._node.alarms["held"] = (
                f"{lost:,} files of unrecorded receptions were damaged or missing, "
                "so what only a plain Beast connection had sent in them is lost"
            )

    def _record(self, sweep: Sweep, now: float, through: float) -> None:
        layout = self._node.newest_layout
        self._recorder.shards = layout.shards
        self._recorder.every_s = layout.tick_s  # all logs must change together
        self._recorder.set_pace(self._headroom, through)
        self._recorder.may_get_receipts = self._courier.may_get_receipts
        batch = self._batcher.cut(sweep, now)
        if self._reach.is_cut_off:
            self._dated = batch.receptions["receiver"][batch.receptions["flags"] & CLOCKED > 0]
        records = self._node.store.bus.connected and self._recorder.ticks_behind <= SLOW_TICKS
        (awaited := self._awaited).note_sweep(sweep, batch, records=records)
        self._gossip.note(batch, more_to_come=awaited.on_beast)
        self._catching_up = self._stance.is_stopping and bool(
            sweep.behind or self._feeders.busy or np.any(batch.receptions["flags"] & BACKLOG)
        )
        # A relay is acknowledged by this tick's parcels, so its copies must be in them.
        relays = np.array([each.sender for each in sweep.changed if each.relay], np.int64)
        may_wait = self._recorder.disk_is_sound and not self._stance.is_stopping
        tick = spares.Tick(through, layout.tick_s, self._read_all_at)
        batch, lots = self._spares.sift(batch, tick, relays if may_wait else None)
        more_to_come = awaited.on_beast or awaited.in_spools
        self._recorder.roster.held_up = awaited.held_up
        if self._stance.tick % _REPORT_TICKS == 0:
            self._call_roster(now)
        parcels = self._recorder.add(batch, through, more_to_come, lots)
        self._feeders.close(each for each in self._batcher.dropped if not each.closed)
        for connection in sweep.changed:
            if connection.relay and isinstance(row := connection.sender, int):
                connection.relay.went_into(self._recorder.with_receiver(parcels, row))
                self._unacknowledged.add(connection)

    def _call_roster(self, now: float) -> None:
        feeds, receivers = self._batcher.feeds.all_open()
        sending = receivers[self._batcher.intake.are_live(feeds, now)]
        connected = np.append(receivers, self._feeders.roll.receivers)  # with those yet to send
        self._recorder.roster.call(connected, sending, self._spares.spared)

    def _sending_ago(self, seconds: float) -> dict[Connection, bool]:
        return self._gossip.sending_at(self._node.now() - seconds)

    def _signs(self) -> Signs:
        node, recorder, others = self._node, self._recorder, self._gossip.peers
        return Signs(
            reach=self._reach,
            ticks_behind=recorder.ticks_behind,
            is_held_back=recorder.is_held_back,
            has_backlog=recorder.has_backlog,
            holds_any=not recorder.is_empty,
            is_full=recorder.is_full,
            disk_refuses=recorder.disk_refuses,
            is_behind_its_log=recorder.through - node.now() > 1.0,
            is_slow=node.store.bus.slow,
            is_lent=self._tenure.is_lent,
            lacks_log=not recorder.has_seen_log,
            has_thawed=self._has_thawed,
            in_datacenter=node.domain != node.machine,
            most_steady_ticks=others.most_steady_ticks,
            most_flowing_ticks=others.most_flowing_ticks,
            any_peer_keeps_up=others.any_keeps_up,
            remains=Remains(
                uptime(),
                self._told_at,
                has_failed=self._failure is not None,
                is_leaving=self._is_leaving,
                can_read=self._read_errors < _READ_TRIES,
                can_commit=not self._writing.done(),
                has_feeders=bool(self._feeders) or self._feeders.has_changed,
                may_admit=self._ports.may_admit,
                is_catching_up=self._catching_up,
                is_recorded=recorder.is_empty,
                is_held=recorder.is_safe,
                strangers_are_held=self._batcher.unknown.is_safe,
            ),
        )

    def _obey(self, orders: Orders) -> None:
        feeders, ports, leavers = self._feeders, self._ports, orders.leavers
        self._recorder.in_order, self._spares.is_well = orders.in_order, orders.may_lead
        if self._holding.done():
            self._holding = self._jobs.start(self._recorder.hold_while_slow())
        if orders.holds_all:
            self._recorder.hold_all()
        if orders.hurries:
            feeders.hurry()
        if orders.doors is Doors.NEITHER and ports.are_open:
            if not self._stance.is_stopping:
                self._node.log.error("refusing feeders", reason=self._problem())
            ports.close()
        elif orders.doors is not Doors.NEITHER and ports.are_shut:
            self._node.log.info("taking feeders")
            ports.open()
        elif orders.doors is Doors.BEAST:
            ports.refuse_relays()
        elif orders.doors is Doors.BOTH:
            ports.take_relays()
        if leavers is Leavers.ALL_AT_ONCE:
            feeders.close(feeders)
        elif leavers is Leavers.ALL:
            feeders.send_away(feeders)
        elif leavers is not Leavers.NONE:
            spare = self._gossip.covered(self._node.now()) if leavers is Leavers.SPARE else []
            feeders.send_away([*(each for each in feeders if each.relay), *spare])

    @property
    def _reach(self) -> Reach:
        return Reach.MAJORITY if self._node.store.bus.connected else self._found_reach

    async def _notice_cuts(self) -> None:
        bus = self._node.store.bus
        while True:
            await self._tick()
            if not bus.connected:
                self._asks_left = _REGISTRY_ASKS
                self._found_reach = await self._knock()
                await asyncio.sleep(_KNOCK_EVERY_S)

    async def _knock(self) -> Reach:
        """For a node that has no majority."""
        node, layout = self._node, self._node.newest_layout
        if not await node.store.bus.is_cut_off():
            return Reach.NO_MAJORITY
        others = {name for name, domain in layout.domains.items() if domain == node.domain}
        knocks = map(node.store.bus.reaches, others - {node.machine, *layout.lost})
        is_whole = node.domain != node.machine and all(await asyncio.gather(*knocks))
        return Reach.DATACENTER if is_whole else Reach.NOTHING

    @property
    def _is_leaving(self) -> bool:
        node = self._node
        return node.machine in (*node.layout.leavers, *node.newest_layout.leavers)

    async def _tick(self) -> None:
        self._ticked.clear()
        await self._ticked.wait()

    async def _report(self, reports: Inbox, health: Health) -> None:
        heard = [peers.decode_report(message.data) for message in reports.drain()]
        if not self._node.spec.ports:  # no feeder can be sent to it, however well it keeps up
            return
        self._gossip.peers.domain = self._node.domain
        self._courier.hear(heard, self._batcher.feeds.all_open()[1])
        now, courier = self._node.now(), self._courier
        holds_from = min(self._recorder.holds_from, math.inf if self._stance.is_stopping else now)
        report = self._gossip.exchange(heard, now, health)
        report = replace(report, holds_from=holds_from, has_receipts=courier.has_receipts)
        self._awaited.spools.hear(
            [report, *(each for each in heard if each.ingest != report.ingest)]
        )
        await self._node.store.bus.publish(peers.SUBJECT, peers.encode_report(report))

    async def _commit(self, header: Header, batch: Batch) -> None:
        assert self._taken and self._slices
        node = self._node
        while self._asks_left and self._recorder.oldest < node.now() - LIVE_S:
            self._asks_left -= 1
            await self._learn_who_may_feed()
        batch = self._revocations.unjudged(batch)
        shards = node.newest_layout.shards

        def encode() -> bytes:
            receptions = numbered(batch.receptions, header.first_id, shards)
            return encode_entry(header, batch._replace(receptions=receptions), shards)

        payload = await asyncio.to_thread(encode) if header.count > _MOST_ON_LOOP else encode()
        number = await self._taken.writer.append(payload)
        self._slices.add(number, payload)
        self._courier.send(batch.receptions)
        asyncio.get_running_loop().call_soon(self._acknowledge)

    def _acknowledge(self) -> None:
        now, waiting, self._unacknowledged = self._node.now(), self._unacknowledged, set()
        for each in waiting:
            if each.relay and not each.closed:
                try:
                    if each.relay.acknowledge(each.socket, self._recorder.is_recorded, now):
                        self._unacknowledged.add(each)
                except (OSError, LostError):  # it will send again all that is unacknowledged
                    self._feeders.close([each])

    def _note_probations(self) -> None:
        registry = self._node.registry
        waiting = filter(registry.is_on_probation, registry.owners)
        self._batcher.on_probation = np.array([registry.newest_rows[n] for n in waiting], np.int64)

    def _close_revoked(self, change: Change) -> None:
        """A row changes only with its UUID. A receiver that has moved takes it to a new row."""
        senders = {*change.receivers, *(hub.id for hub in change.hubs if not hub.uuid_digest)}
        registry = self._node.registry
        if change.receivers or change.hubs:
            self._batcher.delisted |= self._ports.withdrawals.note_change(uptime())
            self._revocations.note_change(self._node.now())
        for hub in (each for each in self._feeders if each.is_hub):
            self._batcher.delist(hub)
        for each in (each for each in self._feeders if each.sender in senders):
            if each.is_hub or (row := registry.row_of(each.uuid)) is None:
                self._feeders.revoke(each)
            else:
                self._batcher.feeds.close(each, each.feeds)
                self._feeders.reassign(each, row)
