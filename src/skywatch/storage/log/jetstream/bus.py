"""The bus on NATS."""

import asyncio
import socket
import ssl
import sys
from collections.abc import AsyncIterator, Callable
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor
from contextlib import asynccontextmanager
from functools import partial

from skywatch.base.spreading import majority
from skywatch.storage.log.access import Server
from skywatch.storage.log.bus import BULK, Bus, Inbox, Message
from skywatch.storage.log.hedging import abandon
from skywatch.storage.log.jetstream.links import Links
from skywatch.storage.log.jetstream.traffic import BUS_RECEIVED, BUS_SENT
from skywatch.storage.log.jetstream.wire import Received

_LATELY_PROBES = 20
_KNOCK_S = 0.4
_REPEAT_S = 0.3  # and that much longer after each repeat
_SETTLING_S = 4.0  # each process moves its subscriptions in its own time, up to a probation later
_KNOCKERS = ThreadPoolExecutor(32)  # of their own, so that no write to a disk waits behind them


class NatsBus(Bus):
    def __init__(self, links: Links) -> None:
        self._links = links

    @property
    def connected(self) -> bool:
        return self._are_enough({name for name, link in self._links.all.items() if link.linked})

    def _are_enough(self, machines: set[str]) -> bool:
        domains = self._domains()
        servers = machines & domains.keys()
        is_spread = 2 * len({domains[name] for name in servers}) >= len({*domains.values()})
        return is_spread and len(servers) >= majority(self._links.access.replicas)

    def _domains(self) -> dict[str, str]:
        """The failure domain of each server."""
        links = self._links
        return {server.machine: links.domains[server.machine] for server in links.access.servers}

    @property
    def has_just_lost_a_datacenter(self) -> bool:
        links = self._links.all.values()
        lately = {link.server.datacenter for link in links if link.unlinked < _LATELY_PROBES}
        return bool(lately - {link.server.datacenter for link in links if link.linked} - {None})

    async def reaches(self, machine: str) -> bool:
        return bool(await self._reached({self._links.access.home_of(machine)}))

    async def is_cut_off(self) -> bool:
        if self.connected:
            return False
        domains = self._domains()
        reached = await self._reached({*domains})
        silent = {*domains.values()} - {domains[machine] for machine in reached}
        is_outnumbered = len(silent) > 1 or self._are_enough(domains.keys() - reached)
        return is_outnumbered and not self.connected

    async def _reached(self, machines: set[str]) -> set[str]:
        loop, tls = asyncio.get_running_loop(), self._links.access.tls
        context = tls.client_context() if tls else None
        knocks = {
            loop.run_in_executor(_KNOCKERS, _is_in_reach, server, context): server.machine
            for server in self._links.access.servers
            if server.machine in machines
        }
        if knocks:
            await asyncio.wait(knocks, timeout=3 * _KNOCK_S)  # a name may take longer
        return {machine for knock, machine in knocks.items() if knock.done() and knock.result()}

    @property
    def round_trip_s(self) -> float:
        return self._links.round_trip_s

    @property
    def slow(self) -> bool:
        return self._links.machine in self._links.slow

    async def publish(
        self, subject: str, data: bytes, *, reply: str = "", redundant: bool = False
    ) -> None:
        for link in self._links.usable(apart=redundant)[: 1 + redundant]:
            BUS_SENT.count(len(data), _topic(subject))
            await link.publish(link.own(subject), data, reply)

    async def request(
        self, subject: str, data: bytes, timeout_s: float, at: str = "", *, insist: bool = False
    ) -> bytes:
        answer = await (self._insist if insist else self._request)(subject, data, timeout_s, at)
        BUS_RECEIVED.count(len(answer), _topic(subject))
        return answer

    async def _insist(self, subject: str, data: bytes, timeout_s: float, at: str) -> bytes:
        """Only a sign of loss repeats it, since lateness must not make more traffic."""
        clock, failed = asyncio.get_running_loop().time, asyncio.Event()
        ask = partial(self._request, subject, data, 2 * timeout_s, at, failed.set)
        sent_at, tries = clock(), [asyncio.create_task(ask())]
        try:
            async with asyncio.timeout(timeout_s):
                while True:
                    wait_s = len(tries) * _REPEAT_S + self.round_trip_s
                    done, _ = await asyncio.wait(tries, timeout=wait_s, return_when=FIRST_COMPLETED)
                    if done:
                        return done.pop().result()
                    if failed.is_set() or self._links.changed_at > sent_at - _SETTLING_S:
                        failed.clear()
                        sent_at = clock()
                        tries.append(asyncio.create_task(ask()))
        finally:
            abandon(tries)

    async def _request(
        self,
        subject: str,
        data: bytes,
        timeout_s: float,
        at: str,
        on_detour: Callable[[], None] = lambda: None,
    ) -> bytes:
        async with asyncio.timeout(timeout_s):
            if (link := self._links.way_to(at)) and link.responsive:
                replies = await link.ask(subject, data, 2 * timeout_s)
                if replies and not replies[0].status:
                    return replies[0].data
                if self._is_lost(link.server.datacenter):
                    raise TimeoutError
                on_detour()
            return await super().request(subject, data, timeout_s)

    def _is_lost(self, datacenter: str | None) -> bool:
        heard = {link.server.datacenter for link in self._links.all.values() if link.responsive}
        return datacenter is not None and datacenter not in heard

    @asynccontextmanager
    async def subscribe(self, subject: str, *, redundant: bool = False) -> AsyncIterator[Inbox]:
        inbox = Inbox()

        def deliver(message: Received) -> None:
            if not message.status:
                if not subject.startswith("reply."):  # those count under their request's topic
                    BUS_RECEIVED.count(len(message.data), _topic(subject))
                inbox.put(Message(message.subject, message.data, message.reply))

        try:
            servers = sys.maxsize if subject.endswith(BULK) else 1 + redundant
            await self._links.subscribe(deliver, subject, servers)
            yield inbox
        finally:
            self._links.unsubscribe(deliver)


def _is_in_reach(server: Server, tls: ssl.SSLContext | None) -> bool:
    """Its kernel refuses for a server that is dead.

    Between machines it is not enough that the connection opens, since a proxy may have taken it.
    """
    try:
        with socket.create_connection((server.host, server.port), _KNOCK_S) as link:
            if tls:
                link.settimeout(2 * _KNOCK_S)
                tls.wrap_socket(link, server_hostname=server.host).close()
    except OSError as error:
        return isinstance(error, ConnectionRefusedError)
    return True


def _topic(subject: str) -> str:
    return subject.partition(".")[0]
