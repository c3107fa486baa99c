"""Lanes on JetStream.

Servers do not pass direct gets to each other (see `storage`), so asking through a server's own
connection reads that server's replica and no other.
"""

import asyncio
from collections.abc import Collection
from typing import Any, Final

import msgspec
import structlog

from skywatch.base.spreading import majority
from skywatch.storage.log.access import machine_tag
from skywatch.storage.log.hedging import first_answer
from skywatch.storage.log.jetstream.groups import Group
from skywatch.storage.log.jetstream.link import Link
from skywatch.storage.log.jetstream.links import Links
from skywatch.storage.log.jetstream.traffic import LOG_READ, LOG_WRITTEN
from skywatch.storage.log.jetstream.wire import Received
from skywatch.storage.log.lane import Lane, Raw, backoff

BATCH_BYTES: Final = 4 << 20
DAMAGE_SUBJECT: Final = "damage"

_ACK_S: Final = 1.0
_SLOWEST_BYTES_PER_S: Final = 2e6  # before a large record is sent again
_READ_S: Final = 3.0
_API_S: Final = 1.0
_LOOK_S: Final = 0.1
_MEMORY_S: Final = 10.0  # for detours and strangers, and between reports of the same damage
_WRONG_SEQUENCE: Final = (10071, 10164)
_NO_SUITABLE_PEERS: Final = 10005
_BEYOND_ALL: Final = 1 << 62
_NO_RESPONDERS: Final = 503

_log = structlog.get_logger()


async def call(
    links: Links, endpoint: str, request: object = None, timeout_s: float = _API_S, via: str = ""
) -> dict[str, Any] | None:
    """The JetStream API's answer, which may hold an "error". None if there is no answer."""
    data = b"" if request is None else msgspec.json.encode(request)

    async def ask(machine: str) -> dict[str, Any] | None:
        replies = await links.all[machine].ask(f"$JS.API.{endpoint}", data, timeout_s)
        if not replies or replies[0].status:
            return None
        return msgspec.json.decode(replies[0].data, type=dict)

    machines = sorted((link.server.machine for link in links.usable(apart=True)), key=via.__ne__)
    return await first_answer(map(ask, machines[:2]), timeout_s / 2)


def succeeded(answer: dict[str, Any] | None) -> bool:
    return answer is not None and "error" not in answer


async def lane_names(links: Links) -> list[str] | None:
    """None while the servers have no leader. It gives them in order, a page at a time."""
    names: list[str] = []
    while (page := await call(links, "STREAM.NAMES", {"offset": len(names)})) and succeeded(page):
        names += page["streams"] or []
        if len(names) >= page["total"]:
            return list(dict.fromkeys(names))  # a new lane pushes one on to the next page
    return None


class NatsLane(Lane):
    def __init__(self, links: Links, name: str) -> None:
        super().__init__(name)
        self._links = links
        self._detour = 0  # which server to write through; moves on when one gets no answer
        self._detour_ends = 0.0  # so that traffic returns to the local server
        self._holders: set[str] = set()  # servers that had a replica when last asked
        self._strangers: set[str] = set()  # and those that lately had none
        self._strangers_until = 0.0
        self._log_name = name.partition("_")[0]
        self._listening = False
        self._refusal = ""
        self._reports: dict[str, asyncio.Task[object]] = {}

    @property
    def round_trip_s(self) -> float:
        return self._links.round_trip_s

    @property
    def majority(self) -> int:
        return majority(self._links.access.replicas)

    async def are_most(self, replicas: Collection[str]) -> bool:
        group = Group.of(await call(self._links, f"STREAM.INFO.{self.name}"))
        return bool(group and len(group.quorum.machines & {*replicas}) >= group.quorum.fewest)

    async def create(self) -> None:
        """Return once the stream exists.

        Creating needs the cluster's own leader, and goes unanswered for seconds without one. A node
        that restarts must not wait for that.
        """
        if not await self._is_served():
            ways = self._make, self._appear
            await first_answer((way() for way in ways), stagger_s=0)

    async def exists(self) -> bool:
        """Never creates it. It is denied only by the servers' leader and every replica in reach."""
        while not await self._is_served():
            if (names := await lane_names(self._links)) is not None:
                return self.name in names
            await asyncio.sleep(_LOOK_S)
        return True

    async def move_to(self, machines: Collection[str]) -> None:
        """Return once JetStream has begun to. It would ignore a placement that it has on record."""
        await self._update(self._config(len(machines)))
        await self._update(self._config_on(machines))

    async def resize(self, size: int, to: int) -> None:
        """Return once JetStream has begun to add or drop replicas, which it chooses itself.

        It keeps those that run, and cannot change a lane's placement and its size in one update.
        """
        await self._update(self._config(size))
        await self._update(self._config(to))

    async def _update(self, config: dict[str, object]) -> None:
        while not succeeded(await call(self._links, f"STREAM.UPDATE.{self.name}", config)):
            await asyncio.sleep(_LOOK_S)

    async def _is_served(self) -> bool:
        for replica in self.replicas():
            if await self.fetch(replica, _BEYOND_ALL, 1) is not None:
                return True
        return False

    async def _appear(self) -> bool:
        while not await self._is_served():
            await asyncio.sleep(_LOOK_S)
        return True

    async def _make(self) -> bool:
        links, pauses, absent = self._links, backoff(0.05, 0.5), set[str]()
        while True:
            config = self._config_on(
                links.access.holders_of(self._log_name, absent, aside=self.name.endswith("_ledger"))
            )
            answer = await call(links, f"STREAM.CREATE.{self.name}", config, _READ_S)
            if succeeded(answer):
                return True
            if answer and answer["error"]["err_code"] == _NO_SUITABLE_PEERS:
                absent = {machine for machine, link in links.all.items() if not link.linked}
            await asyncio.sleep(next(pauses))

    def _config_on(self, machines: Collection[str]) -> dict[str, object]:
        """A server must match all the tags, so the only way to name several is to bar the rest."""
        others = (machine for machine in self._links.access.places if machine not in machines)
        tags = [f"!{machine_tag(machine)}" for machine in others]
        return self._config(len(machines)) | ({"placement": {"tags": tags}} if tags else {})

    async def append(self, after: int, raw: bytes) -> bool:
        if (now := asyncio.get_running_loop().time()) > self._detour_ends:
            self._detour, self._detour_ends = 0, now + _MEMORY_S
        if not (usable := self._ways_in()):
            return False
        link = usable[self._detour % len(usable)]
        condition = b"Nats-Expected-Last-Sequence: %d" % after
        detour, self._detour = self._detour, self._detour + 1
        wait_s = _ACK_S + self.commit_s + len(raw) / _SLOWEST_BYTES_PER_S
        LOG_WRITTEN.count(len(raw), self._log_name)
        replies = await link.ask(f"lane.{self.name}", raw, wait_s, condition)
        if not replies or replies[0].status:
            return False
        self._detour = detour
        answer = msgspec.json.decode(replies[0].data)
        if error := answer.get("error"):
            if error["err_code"] not in _WRONG_SEQUENCE and error["description"] != self._refusal:
                self._refusal = error["description"]
                _log.error("storage refuses a write", lane=self.name, reason=self._refusal)
            return False
        self._refusal = ""
        self.announce(after + 1)
        return True

    def _ways_in(self) -> list[Link]:
        """A far leader is written to directly, since the route to it carries the bus as well."""
        usable = self._links.usable(apart=self._detour > 0)
        leader = self._links.all.get(self.leader)
        if leader and leader.is_far and leader.steady:
            usable.sort(key=lambda link: link is not leader)
        return usable

    async def purge(self, before: int) -> bool:
        return succeeded(await call(self._links, f"STREAM.PURGE.{self.name}", {"seq": before}, 10))

    def replicas(self) -> list[str]:
        """Only those known to hold one, if that is all of them."""
        machines = [link.server.machine for link in self._links.usable()]
        known = [machine for machine in machines if machine in self._holders]
        if len(known) >= self._links.access.replicas:
            return known
        if (now := asyncio.get_running_loop().time()) > self._strangers_until:
            self._strangers, self._strangers_until = set(), now + _MEMORY_S
        return sorted(machines, key=self._strangers.__contains__)

    async def fetch(self, replica: str, start: int | None, limit: int) -> Raw | None:
        request: dict[str, object] = {"last_by_subj": f"lane.{self.name}"}
        if start is not None:
            request = {"seq": start, "batch": limit, "max_bytes": BATCH_BYTES}
        replies = await self._links.all[replica].ask(
            f"$JS.API.DIRECT.GET.{self.name}",
            msgspec.json.encode(request),
            _READ_S,
            is_last=lambda message: start is None or message.status > 0,
        )
        if not replies:
            return None
        if replies[0].status == _NO_RESPONDERS:
            self._holders.discard(replica)
            self._strangers.add(replica)
            return None
        self._holders.add(replica)
        self._strangers.discard(replica)
        source = "local" if replica == self._links.machine else "remote"
        LOG_READ.count(sum(len(message.data) for message in replies), self._log_name, source)
        found = []
        for message in replies:
            if message.headers and not message.status:
                position = message.number(b"Nats-Sequence")
                self.announce(position + message.number(b"Nats-Num-Pending"))
                found.append((position, message.data))
        return found

    async def listen(self) -> None:
        if not self._listening:
            self._listening = True
            await self._links.subscribe(self._on_notice, self._notices, servers=2)

    def stop_listening(self) -> None:
        if self._listening:
            self._listening = False
            self._links.unsubscribe(self._on_notice)

    def is_far(self, replica: str) -> bool:
        return replica in self._links.all and self._links.all[replica].distance_s > 0

    def report_damage(self, replica: str) -> None:
        if replica in self._reports and not self._reports[replica].done():
            return

        async def report() -> None:
            _log.warning("reading around a damaged replica", lane=self.name, server=replica)
            await self._links.all[replica].publish(
                f"{DAMAGE_SUBJECT}.{replica}", self.name.encode()
            )
            await asyncio.sleep(_MEMORY_S)

        self._reports[replica] = asyncio.create_task(report())

    def _config(self, size: int) -> dict[str, object]:
        subject = f"lane.{self.name}"
        return {
            "name": self.name,
            "subjects": [subject],
            "num_replicas": size,
            "storage": "file",
            "allow_direct": True,
            "deny_delete": True,
            "republish": {"src": subject, "dest": self._notices, "headers_only": True},
        }

    @property
    def _notices(self) -> str:
        """Where the leader announces each new record. The name is fixed in stored streams."""
        return f"bell.{self.name}"

    def _on_notice(self, message: Received) -> None:
        self.announce(message.number(b"Nats-Sequence"))
