"""A connection to every server, and a running opinion of which ones work.

Ten times a second a probe goes out through the server in use, and should come back through all.
A frozen or cut-off server shows within four probes, long before TCP would notice.
"""

import asyncio
import secrets
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from typing import Final

import structlog
from nats.aio.client import Client
from nats.aio.msg import Msg
from nats.aio.subscription import Subscription

from skywatch.storage.log.access import ACCOUNT, Access, Server
from skywatch.storage.log.jetstream.connection import BROKEN, connection

PROBE_S: Final = 0.1
_DOUBTED_PROBES: Final = 2  # unheard for this many, and probes go out through every server
_SILENT_PROBES: Final = 4
_PROBATION_PROBES: Final = 30  # a server that is back needs a moment for its routes and replicas
_DEAD_PROBES: Final = 50  # the connection is dropped and made anew
_RECONNECT_S: Final = 0.25

Handler = Callable[[Msg], Awaitable[None]]
_log = structlog.get_logger()


class Link:
    """One server. Nothing here waits on a server that has gone silent."""

    def __init__(self, server: Server) -> None:
        self.server = server
        self.client: Client | None = None
        self.unheard = _DEAD_PROBES  # probes since one came back through this server
        self.unlinked = _DEAD_PROBES  # and since one passed between it and another server
        self._probation = 0  # probes until it is preferred again
        self._replies = f"reply.{secrets.token_hex(8)}"
        self._requests = 0
        self._waiting: dict[str, asyncio.Queue[Msg | None]] = {}
        self._subscribed: dict[Handler, Subscription] = {}

    @property
    def responsive(self) -> bool:
        return self.client is not None and self.unheard < _SILENT_PROBES

    @property
    def linked(self) -> bool:
        return self.responsive and self.unlinked < _SILENT_PROBES

    @property
    def steady(self) -> bool:
        return self.linked and not self._probation

    async def maintain(self, access: Access, probes: str, on_probe: Handler) -> None:
        while True:
            try:
                async with connection(access, self.server, ACCOUNT) as client:
                    await client.subscribe(f"{self._replies}.*", cb=self._on_reply)
                    await client.subscribe(probes, cb=on_probe)
                    self.client, self.unheard, self._subscribed = client, _SILENT_PROBES, {}
                    while client.is_connected and self.unheard < _DEAD_PROBES:
                        await asyncio.sleep(_RECONNECT_S)
            except BROKEN as error:
                if "authorization" in str(error).lower():
                    _log.error("storage refuses our password", server=self.server.machine)
            finally:
                self.client = None
            await asyncio.sleep(_RECONNECT_S)

    def age(self) -> None:
        self.unheard += 1
        self.unlinked += 1
        if self.unlinked == _SILENT_PROBES:
            self._probation = _PROBATION_PROBES
        elif self.linked and self._probation:
            self._probation -= 1
        if self.client and not self.client.is_connected:
            self.client = None
        if not self.responsive:
            for replies in self._waiting.values():
                replies.put_nowait(None)

    async def publish(
        self, subject: str, data: bytes, reply: str = "", headers: dict[str, str] | None = None
    ) -> bool:
        if self.client and self.client.is_connected:
            with suppress(OSError, RuntimeError):
                await self.client.publish(subject, data, reply, headers)
                return True
        return False

    async def ask(
        self,
        subject: str,
        data: bytes,
        timeout_s: float,
        headers: dict[str, str] | None = None,
        is_last: Callable[[Msg], bool] = lambda _: True,
    ) -> list[Msg]:
        """The replies up to the last, or until time is up or the server falls silent."""
        self._requests += 1
        reply = f"{self._replies}.{self._requests}"
        replies = self._waiting[reply] = asyncio.Queue()
        answer = []
        try:
            async with asyncio.timeout(timeout_s):
                sent = await self.publish(subject, data, reply, headers)
                while sent and (message := await replies.get()):
                    answer.append(message)
                    if is_last(message):
                        break
        except TimeoutError:
            pass
        finally:
            del self._waiting[reply]
        return answer

    async def subscribe_to(self, wanted: dict[Handler, str]) -> None:
        client, subscribed = self.client, self._subscribed
        with suppress(*BROKEN):
            for handler in subscribed.keys() - wanted.keys():
                await subscribed.pop(handler).unsubscribe()
            for handler in wanted.keys() - subscribed.keys():
                if client:
                    subscribed[handler] = await client.subscribe(wanted[handler], cb=handler)

    async def _on_reply(self, message: Msg) -> None:
        self.unheard = 0
        if replies := self._waiting.get(message.subject):
            replies.put_nowait(message)


class Links:
    def __init__(self, access: Access, machine: str | None) -> None:
        names = [server.machine for server in access.servers]
        start = names.index(machine) if machine in names else secrets.randbelow(len(names))
        nearest_first = access.servers[start:] + access.servers[:start]
        self.access, self.machine = access, machine
        self.slow: frozenset[str] = frozenset()  # machines
        self.all = {server.machine: Link(server) for server in nearest_first}
        self._probes = f"probe.{secrets.token_hex(8)}"
        self._subjects: dict[Handler, tuple[str, int]] = {}
        self._subscribing = asyncio.Lock()

    def usable(self) -> list[Link]:
        """Nearest first, except for those that are cut off from the others, or lately were."""
        responsive = (link for link in self.all.values() if link.responsive)
        return sorted(responsive, key=lambda link: (not link.linked, not link.steady))

    def learn(self, servers: Iterable[Server]) -> None:
        """Reach these servers too, or at their new addresses."""
        self.all = dict(self.all)  # others may be half way through it
        for server in servers:
            self.all.setdefault(server.machine, Link(server)).server = server

    async def subscribe(self, handler: Handler, subject: str, servers: int) -> None:
        """Through that many of the best servers, whichever they are at the time."""
        self._subjects[handler] = subject, servers
        await self._resubscribe()

    def unsubscribe(self, handler: Handler) -> None:
        del self._subjects[handler]

    async def run(self) -> None:
        maintained: set[Link] = set()
        async with asyncio.TaskGroup() as tasks:
            while True:
                for link in self.all.values():
                    if link not in maintained:
                        maintained.add(link)
                        hearer = self._hearer(link)
                        tasks.create_task(link.maintain(self.access, self._probes, hearer))
                await self._probe()
                await asyncio.sleep(PROBE_S)
                for link in self.all.values():
                    link.age()
                await self._resubscribe()

    async def _probe(self) -> None:
        best = self.usable()[:1]
        for link in self.all.values():
            if link in best or max(link.unheard, link.unlinked) >= _DOUBTED_PROBES:
                await link.publish(self._probes, link.server.machine.encode())

    def _hearer(self, link: Link) -> Handler:
        async def on_probe(message: Msg) -> None:
            link.unheard = 0
            sender = self.all[message.data.decode()]
            if sender is not link:
                link.unlinked = sender.unlinked = 0

        return on_probe

    async def _resubscribe(self) -> None:
        async with self._subscribing:
            for place, link in enumerate(self.usable()):
                subjects = self._subjects.items()
                await link.subscribe_to(
                    {handler: subject for handler, (subject, count) in subjects if place < count}
                )
