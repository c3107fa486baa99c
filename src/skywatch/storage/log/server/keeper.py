"""Looks after one machine's storage server, and finds damage.

While it runs, JetStream recovers neither from damage, nor from a disk that was full, nor from a
start that left a replica stuck. So the cure for all is a restart, in which the gate mends.
"""

import asyncio
import random
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress
from itertools import count
from pathlib import Path
from typing import Final

import msgspec
import psutil
import structlog

from skywatch.base.rhythm import sleep_in_step
from skywatch.storage.log.access import SYSTEM
from skywatch.storage.log.jetstream.chatter import Chatter
from skywatch.storage.log.jetstream.connection import BROKEN, Connection, connection
from skywatch.storage.log.jetstream.groups import Group
from skywatch.storage.log.jetstream.health import lane_groups
from skywatch.storage.log.jetstream.keepers import COPYING, KEEPER_SUBJECT, is_fit_to_lead
from skywatch.storage.log.jetstream.lanes import DAMAGE_SUBJECT, NatsLane
from skywatch.storage.log.jetstream.placement import abdicate, group_of, hand_over
from skywatch.storage.log.jetstream.system import (
    NUDGE,
    Extent,
    ask_server,
    extents,
    groups_held,
    raft_states,
)
from skywatch.storage.log.server.candidacy import Candidacy
from skywatch.storage.log.server.disk import META, Disk
from skywatch.storage.log.server.scrub import (
    Pace,
    begins_well,
    is_damaged,
    is_whole,
    whole_elsewhere,
)
from skywatch.storage.log.server.slowness import Slowness
from skywatch.storage.log.server.withholding import rejoin
from skywatch.storage.log.server.witness import PID_FILE, Witness
from skywatch.storage.log.store import Store

SERVER_NAME: Final = "nats-server"  # of its process

_URGENT_BYTES: Final = 256 << 20  # checked at full speed after a start, before reporting health
_SCRUB_BYTES_PER_S: Final = 10 << 20
_SCRUB_EVERY_S: Final = 24 * 3600
_LANES_AT_ONCE: Final = 8  # proving that one is damaged is mostly waiting
_LOOK_S: Final = 1.0
_LEAVING_S: Final = 3.0  # well within the time that a supervisor gives a node to stop
_ELECTION_S: Final = 0.3  # of an heir, which may need this server's vote
_META_STEPDOWN: Final = "$JS.API.META.LEADER.STEPDOWN"
_AGAIN_EVERY: Final = 40  # looks, or 10 s
_RETURNING_S: Final = 120.0
_BUSY_BYTES: Final = 16 << 10
_BURSTY_BYTES: Final = 256 << 10  # in a look
_MUTE_LOOKS: Final = 40  # 10 s or more; a replica that is current serves reads within 2 s

GiveWay = Callable[[], Awaitable[None]]
_log = structlog.get_logger()


async def keep(store: Store, machine: str, data_dir: Path, give_way: GiveWay) -> None:
    await Keeper(store, machine, Disk(data_dir), give_way).run()


class Keeper:
    def __init__(self, store: Store, machine: str, disk: Disk, give_way: GiveWay) -> None:
        self._store = store
        self._machine = machine
        self._address = store.links.access.server(machine)  # a later layout may drop it
        self.disk = disk
        self._witness = Witness(store.links.access, machine, disk)
        self._give_way = give_way
        self.slowness = Slowness(store, machine, disk.folder, self._is_busy)
        self._written_bytes = 0
        self._system: Connection | None = None
        self._checked: psutil.Process | None = None  # the server whose urgent check is done
        self._looking = False  # at replicas that are not stuck, so more damage may show soon
        self._awaited: str | None = None  # before the server may join its withheld groups
        self._complaints = ""  # from the server's own health check
        self._mute_looks = Counter[str]()  # in a row, by lane, at replicas that are current

    async def run(self) -> None:
        self._store.links.is_prober = True
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.slowness.watch())
            tasks.create_task(self.look_for_holes())
            for work in (self.abdicate_while_slow, self.chatter, self.answer, self.take_reports):
                tasks.create_task(work())
            for work in (self.stay_connected, self.rejoin, self.scrub, self.cure, self.bar_damaged):
                tasks.create_task(work())

    async def revive(self) -> None:
        """Only what its server may need before there can be a majority."""
        self._looking = True
        await asyncio.gather(self.stay_connected(), self.rejoin(), self.cure(), self.bar_damaged())

    def is_half_dead(self) -> bool:
        """Returns whether its server does no work, though the machine reaches another."""
        linked = {name for name, link in self._store.links.all.items() if link.linked}
        is_dropped = self._machine not in self._store.links.all
        is_working = self._machine in linked and not self._has_failed_a_write()
        return bool(linked) and not (is_working or is_dropped)

    async def answer(self) -> None:
        async with self._store.bus.subscribe(f"{KEEPER_SUBJECT}.{self._machine}") as requests:
            async for request in requests:
                await self._store.bus.publish(request.reply, msgspec.json.encode(self._problems()))

    async def take_reports(self) -> None:
        async with self._store.bus.subscribe(f"{DAMAGE_SUBJECT}.{self._machine}") as reports:
            async for report in reports:
                name = report.data.decode()
                await self._check(name, await group_of(self._store.links, name))

    async def abdicate_while_slow(self) -> None:
        while True:
            await sleep_in_step(_LOOK_S / 2)
            if self.slowness.judge.cause and not self.slowness.is_leaving:
                await self._abdicate()

    async def leave(self) -> None:
        """Before an orderly stop. Others then have its lanes and clients, so no log waits."""
        await self.slowness.shun()
        with suppress(TimeoutError):
            async with asyncio.timeout(_LEAVING_S):
                while await self._abdicate():
                    await asyncio.sleep(_ELECTION_S)

    async def _abdicate(self) -> bool:
        """Returns whether it has handed any lane over."""
        links, own = self._store.links, self._address.name
        with suppress(*BROKEN):
            if client := self._system:
                lanes, (states, _) = await groups_held(client, own), await raft_states(client, own)
                leaders = {
                    group: self._machine if state.leader == state.id else state.leader_name
                    for group, state in states.items()
                }
                if self.slowness.is_leaving and leaders.get(META) == self._machine:
                    await client.publish(_META_STEPDOWN, reply="nobody")
                by_lane = {lane: leaders.get(group) for lane, group in lanes.items()}
                is_mild = self.slowness.judge.cause in ("host", "processor")  # for an idle lane
                is_urgent = self.slowness.is_leaving or not is_mild
                bus = self._store.bus
                return await abdicate(links, bus, self._machine, by_lane, is_urgent=is_urgent)
        return False

    async def chatter(self) -> None:
        """On the routes that Raft uses, while the server writes much and others are far away."""
        links, written, is_bursty = self._store.links, 0, False
        chatter = Chatter(self._nudge_servers, lambda: is_bursty)
        try:
            while True:
                await sleep_in_step(_LOOK_S)
                before, is_bursty = written, False
                if any(link.is_far for link in links.all.values()) and (server := self._server()):
                    with suppress(psutil.Error):
                        written = server.io_counters().write_bytes
                    is_bursty = written > before + _BURSTY_BYTES
                    chatter.start()
        finally:
            is_bursty = False

    def _nudge_servers(self) -> None:
        if self._system:
            self._system.say(NUDGE)

    async def rejoin(self) -> None:
        """After each start, and again when another server comes or goes, or a group is unled."""
        links, joined, changed_at = self._store.links, None, 0.0
        for look in count():
            is_due = look % _AGAIN_EVERY == 0
            if is_due and (changed_at != links.changed_at or await self._lacks_a_leader()):
                joined, changed_at = None, links.changed_at
            server = self._server() if self._machine in links.access.places else None
            if server and server != joined:
                with suppress(psutil.NoSuchProcess, FileNotFoundError):
                    joining = rejoin(links.access, self._machine, self.disk.folder, server)
                    async for obstacle in joining:
                        self._awaited = obstacle
                    joined = server
                self._awaited = None
            await sleep_in_step(_LOOK_S / 4)

    async def _lacks_a_leader(self) -> bool:
        with suppress(*BROKEN):
            if self._system:
                states, _ = await raft_states(self._system, self._address.name)
                return not all(state.leader for state in states.values())
        return False

    async def bar_damaged(self) -> None:
        candidacy = Candidacy(self._store.links, self._machine, self.disk)
        while True:
            await sleep_in_step(_LOOK_S / 2)
            if self.disk.damaged() and self._system and (server := self._server()):
                with suppress(psutil.NoSuchProcess, FileNotFoundError, *BROKEN):
                    await candidacy.step(self._system, server)

    async def look_for_holes(self) -> None:
        """While another server is away, and while it may be copying lanes after its return.

        A copy takes any hole with it, and is often what shows the leader that it has one.
        """
        links, settled = self._store.links, dict[str, tuple[int, int]]()
        while True:
            await sleep_in_step(2 * _LOOK_S)
            calm_s = asyncio.get_running_loop().time() - links.changed_at if links.is_calm else 0
            if calm_s > _RETURNING_S or not self._system or self._is_copying():
                continue
            with suppress(*BROKEN):
                for name, extent in (await extents(self._system, self._address.name)).items():
                    shape = max(extent.first_seq, 1), extent.missing
                    if shape != settled.get(name, (1, 0)) and await self._settle(name, extent):
                        settled[name] = shape

    async def _settle(self, name: str, extent: Extent) -> bool:
        """False if it is too early to tell. Only a lane that seems damaged is read in full."""
        links = self._store.links
        is_sound = not extent.missing and await begins_well(NatsLane(links, name), self._machine)
        if is_sound is False:
            return await self._check(name, await group_of(links, name))
        return bool(is_sound)

    async def scrub(self) -> None:
        """Check every replica after each start of the server, and then daily."""
        while True:
            if server := self._server():
                checking = asyncio.create_task(self._check_all(server))
                try:
                    while self._server() == server and not checking.done():
                        await sleep_in_step(_LOOK_S)
                finally:
                    if not checking.cancel():
                        checking.result()
            await asyncio.sleep(_LOOK_S / 4)

    async def cure(self) -> None:
        while True:
            await asyncio.sleep(_LOOK_S * random.uniform(1, 3))  # so that keepers seldom coincide
            if not (server := self._server()):
                self._complaints = ""
                continue
            # A server that is merely shutting down makes the same complaint, but only once.
            failed_before = self._has_failed_a_write()
            self._complaints = await self._ask_complaints()
            if self.disk.is_full:
                _log.error("the disk is full", folder=str(self.disk.folder))
            # On a full disk it then waits at the gate, where it tells the others what it holds.
            if (failed_before and self._has_failed_a_write()) or await self._can_mend():
                damaged, stuck = self.disk.damaged(), self._stuck()
                _log.warning("restarting storage to mend it", damaged=damaged, stuck=stuck)
                self._witness.restart(server)
                while self._server() == server:
                    await sleep_in_step(_LOOK_S)

    async def _give_up_damaged(self) -> None:
        """No replica can be copied from a damaged leader, and its mending waits until all are."""
        for name in self.disk.damaged():
            group = await group_of(links := self._store.links, name)
            for heir in sorted(group.current) if group and group.leader == self._machine else []:
                if await is_fit_to_lead(self._store.bus, heir, name):
                    await hand_over(links, name, heir)
                    break

    def _is_busy(self) -> bool:
        """Whether the server has written much since it was last asked."""
        before = self._written_bytes
        with suppress(psutil.Error):
            if server := self._checked:
                self._written_bytes = server.io_counters().write_bytes
        return self._written_bytes > before + _BUSY_BYTES

    def _server(self) -> psutil.Process | None:
        with suppress(OSError, ValueError, psutil.Error):
            process = psutil.Process(int((self.disk.folder / PID_FILE).read_text()))
            if process.name() == SERVER_NAME and self.disk.folder.samefile(process.cwd()):
                return process
        return None

    def _problems(self) -> list[str]:
        problems = [f"the replica of {lane} is damaged" for lane in self.disk.damaged()]
        if self.disk.is_full:
            problems.append("the disk is full")
        if self._has_failed_a_write():
            problems.append("a write has failed")
        if cause := self.slowness.judge.cause:
            problems.append(f"its {cause} is much slower than the other machines'")
        if self._awaited:
            problems.append(f"some replicas are waiting for {self._awaited}")
        if self._is_copying():
            problems.append(COPYING)
        if self._checked != self._server():
            problems.append("checking the replicas")
        return problems

    async def stay_connected(self) -> None:
        """To the server's system account."""
        access = self._store.links.access
        while True:
            broken = asyncio.Event()
            with suppress(*BROKEN):
                async with connection(access, self._address, SYSTEM, broken) as client:
                    self._system = client
                    await broken.wait()
            await asyncio.sleep(_LOOK_S / 4)

    async def _ask_complaints(self) -> str:
        with suppress(*BROKEN):
            if self._system:
                answer = await ask_server(self._system, self._address.name, "HEALTHZ", details=True)
                return str(answer.get("data", {}).get("errors"))
        return ""

    def _has_failed_a_write(self) -> bool:
        """After which the server makes no more until it is restarted."""
        return "write error" in self._complaints or "JetStream not enabled" in self._complaints

    def _is_copying(self) -> bool:
        """Which its leader cannot tell, as its Raft log is current."""
        return "catching up" in self._complaints

    def _stuck(self) -> list[str]:
        """A replica that starts with a copy to finish, and finds no leader for 5 s, stays in
        recovery for good. It votes, but serves no reads, and its Raft log grows without end.
        """
        return [lane for lane, looks in self._mute_looks.items() if looks >= _MUTE_LOOKS]

    async def _can_mend(self) -> bool:
        await self._give_up_damaged()
        links, damaged = self._store.links, self.disk.damaged()
        if self._looking or self.disk.is_full or not (damaged or self._stuck()):
            return False
        if not all(link.linked for link in links.all.values()):
            return False
        # The restart must not cost any lane its majority.
        groups = await lane_groups(links)
        if not groups or any(not g or set(g.behind) - {self._machine} for g in groups.values()):
            return False
        for name in damaged:
            if group := groups.get(name):
                whole = await whole_elsewhere(NatsLane(links, name), self._machine)
                # Two damaged replicas take turns, by name.
                if whole and self._machine == min(set(group.members).difference(whole)):
                    return True
        return bool(self._stuck())

    async def _check_all(self, server: psutil.Process) -> None:
        read_bytes, done, at_once = 0, set[str](), asyncio.Semaphore(_LANES_AT_ONCE)
        pacing = asyncio.Lock()
        self._mute_looks.clear()

        async def pace(size: int) -> None:
            nonlocal read_bytes
            read_bytes += size
            await self._give_way()
            if read_bytes > _URGENT_BYTES and not self.disk.damaged():  # mending waits for it
                if self._checked != server:
                    self._complaints, self._checked = await self._ask_complaints(), server
                async with pacing:
                    await asyncio.sleep(size / _SCRUB_BYTES_PER_S)

        async def check(name: str, group: Group | None) -> None:
            async with at_once:
                if name not in done and await self._check(name, group, pace):
                    done.add(name)

        while (groups := await lane_groups(self._store.links)) is None or groups.keys() - done:
            lanes = (groups or {}).items()
            current = {name for name, group in lanes if group and self._machine not in group.behind}
            self._looking = bool(current - done - set(self._stuck()))
            await asyncio.gather(*(check(name, group) for name, group in lanes))
            await asyncio.sleep(_LOOK_S / 4)
        self._looking = False
        self._checked = server
        await asyncio.sleep(_SCRUB_EVERY_S)

    async def _check(self, name: str, group: Group | None, pace: Pace | None = None) -> bool:
        """False if it is too early to tell: a replica that is catching up is not damaged."""
        mute_looks = self._mute_looks.pop(name, 0)
        if group is None or self._machine in group.behind:
            return False
        if self._machine not in (group.leader, *group.current) or name in self.disk.damaged():
            return True
        lane = NatsLane(self._store.links, name)
        whole = await is_whole(lane, self._machine, pace)
        if whole is None and pace and not self._is_copying():
            self._mute_looks[name] = mute_looks + 1
        if whole is False:
            if not await is_damaged(lane, self._machine, pace):
                return False
            _log.error("a replica is damaged", lane=name)
            self.disk.note_damage(name)
        return whole is not None
