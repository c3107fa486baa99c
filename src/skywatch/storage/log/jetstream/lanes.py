"""Lanes and the bus on NATS.

Servers do not pass direct gets to each other (see `storage`), so asking through a server's own
connection reads that server's replica and no other.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Any, Final

import msgspec
import structlog
from nats.aio.msg import Msg

from skywatch.storage.log.bus import Bus, Inbox, Message
from skywatch.storage.log.hedging import first_answer
from skywatch.storage.log.jetstream.links import Links
from skywatch.storage.log.lane import Lane, Raw, backoff

REPLICAS: Final = 3
BATCH_BYTES: Final = 4 << 20
DAMAGE_SUBJECT: Final = "damage"

_ACK_S: Final = 1.0
_READ_S: Final = 3.0
_API_S: Final = 1.0
_LOOK_S: Final = 0.1
_MEMORY_S: Final = 10.0  # for detours, and between reports of the same damage
_WRONG_SEQUENCE: Final = (10071, 10164)
_BEYOND_ALL: Final = 1 << 62
_NO_RESPONDERS: Final = "503"

_log = structlog.get_logger()


def _status(message: Msg) -> str | None:
    return (message.headers or {}).get("Status")


async def call(
    links: Links, endpoint: str, request: object = None, timeout_s: float = _API_S, via: str = ""
) -> dict[str, Any] | None:
    """The JetStream API's answer, which may hold an "error". None if there is no answer."""
    data = b"" if request is None else msgspec.json.encode(request)

    async def ask(machine: str) -> dict[str, Any] | None:
        replies = await links.all[machine].ask(f"$JS.API.{endpoint}", data, timeout_s)
        if not replies or _status(replies[0]):
            return None
        return msgspec.json.decode(replies[0].data, type=dict)

    machines = sorted((link.server.machine for link in links.usable()), key=via.__ne__)
    return await first_answer(map(ask, machines[:2]), timeout_s / 2)


def succeeded(answer: dict[str, Any] | None) -> bool:
    return answer is not None and "error" not in answer


async def lane_names(links: Links) -> list[str] | None:
    """None while the servers have no leader."""
    listing = await call(links, "STREAM.NAMES", {})
    return (listing["streams"] or []) if listing and succeeded(listing) else None


class NatsLane(Lane):
    def __init__(self, links: Links, name: str) -> None:
        super().__init__(name)
        self._links = links
        self._detour = 0  # which server to write through; moves on when one gets no answer
        self._strangers: set[str] = set()  # servers that had no replica when last asked
        self._forget_at = 0.0  # both of the above, so that traffic returns to the local server
        self._listening = False
        self._refusal = ""
        self._reports: dict[str, asyncio.Task[object]] = {}

    async def create(self) -> None:
        """Return once the stream exists.

        Creating needs the cluster's own leader, and goes unanswered for seconds without one. A node
        that restarts must not wait for that.
        """
        if not await self._exists():
            await first_answer((way() for way in (self._make, self._appear)), stagger_s=0)

    async def _exists(self) -> bool:
        for replica in self.replicas():
            if await self.fetch(replica, _BEYOND_ALL, 1) is not None:
                return True
        return False

    async def _appear(self) -> bool:
        while not await self._exists():
            await asyncio.sleep(_LOOK_S)
        return True

    async def _make(self) -> bool:
        config = {
            "name": self.name,
            "subjects": [f"lane.{self.name}"],
            "num_replicas": REPLICAS,
            "storage": "file",
            "allow_direct": True,
            "deny_delete": True,
            "republish": {"src": f"lane.{self.name}", "dest": self._bell, "headers_only": True},
        }
        pauses = backoff(0.05, 0.5)
        while not succeeded(await call(self._links, f"STREAM.CREATE.{self.name}", config, _READ_S)):
            await asyncio.sleep(next(pauses))
        return True

    async def append(self, after: int, raw: bytes) -> bool:
        self._forget()
        if not (usable := self._links.usable()):
            return False
        link = usable[self._detour % len(usable)]
        condition = {"Nats-Expected-Last-Sequence": str(after)}
        detour, self._detour = self._detour, self._detour + 1
        replies = await link.ask(f"lane.{self.name}", raw, _ACK_S, condition)
        if not replies or _status(replies[0]):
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

    async def purge(self, before: int) -> bool:
        return succeeded(await call(self._links, f"STREAM.PURGE.{self.name}", {"seq": before}, 10))

    def replicas(self) -> list[str]:
        self._forget()
        machines = (link.server.machine for link in self._links.usable())
        return sorted(machines, key=self._strangers.__contains__)

    async def fetch(self, replica: str, start: int | None, limit: int) -> Raw | None:
        request: dict[str, object] = {"last_by_subj": f"lane.{self.name}"}
        if start is not None:
            request = {"seq": start, "batch": limit, "max_bytes": BATCH_BYTES}
        replies = await self._links.all[replica].ask(
            f"$JS.API.DIRECT.GET.{self.name}",
            msgspec.json.encode(request),
            _READ_S,
            is_last=lambda message: start is None or _status(message) is not None,
        )
        if not replies:
            return None
        if _status(replies[0]) == _NO_RESPONDERS:
            self._strangers.add(replica)
            return None
        self._strangers.discard(replica)
        found = []
        for message in replies:
            if message.headers and not _status(message):
                position = int(message.headers["Nats-Sequence"])
                self.announce(position + int(message.headers.get("Nats-Num-Pending", 0)))
                found.append((position, message.data))
        return found

    async def listen(self) -> None:
        if not self._listening:
            self._listening = True
            await self._links.subscribe(self._on_bell, self._bell, servers=2)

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

    def _forget(self) -> None:
        if (now := asyncio.get_running_loop().time()) > self._forget_at:
            self._detour, self._strangers, self._forget_at = 0, set(), now + _MEMORY_S

    @property
    def _bell(self) -> str:
        return f"bell.{self.name}"

    async def _on_bell(self, message: Msg) -> None:
        if message.headers:
            self.announce(int(message.headers["Nats-Sequence"]))


class NatsBus(Bus):
    def __init__(self, links: Links) -> None:
        self._links = links

    @property
    def connected(self) -> bool:
        return any(link.linked for link in self._links.all.values())

    @property
    def slow(self) -> bool:
        return self._links.machine in self._links.slow

    async def publish(
        self, subject: str, data: bytes, *, reply: str = "", redundant: bool = False
    ) -> None:
        for link in self._links.usable()[: 1 + redundant]:
            await link.publish(subject, data, reply)

    async def request(self, subject: str, data: bytes, timeout_s: float, at: str = "") -> bytes:
        async with asyncio.timeout(timeout_s):
            if (link := self._links.all.get(at)) and link.responsive:
                replies = await link.ask(subject, data, 2 * timeout_s)
                if replies and not _status(replies[0]):
                    return replies[0].data
            return await super().request(subject, data, timeout_s)

    @asynccontextmanager
    async def subscribe(self, subject: str, *, redundant: bool = False) -> AsyncIterator[Inbox]:
        inbox = Inbox()

        async def deliver(message: Msg) -> None:
            if not _status(message):
                inbox.put(Message(message.subject, message.data, message.reply))

        try:
            await self._links.subscribe(deliver, subject, servers=1 + redundant)
            yield inbox
        finally:
            self._links.unsubscribe(deliver)
