"""One name may stand for several gateways, such as those of a data centre."""

import asyncio
import socket
from collections import Counter
from typing import Final
from urllib.parse import urlsplit

from aiohttp import ThreadedResolver
from aiohttp.abc import AbstractResolver, ResolveResult

_PATIENCE_S: Final = 0.5  # with a look-up, if the name's hosts are known from an earlier one


class Hosts(AbstractResolver):
    """A name's hosts take turns to be dialled first, since a frozen one still accepts.

    A name server may fail with its data centre, and the next is asked only after 5 s. So a look-up
    outlives the try that began it, and its last answer serves meanwhile.
    """

    def __init__(self) -> None:
        self._found: dict[str, list[ResolveResult]] = {}  # by name, in the order last given
        self._asking: dict[str, asyncio.Task[None]] = {}
        self._failures = Counter[str]()

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_INET
    ) -> list[ResolveResult]:
        asking = self._asking.get(host)
        if not asking or asking.done():
            asking = self._asking[host] = asyncio.create_task(self._look_up(host, family))
            asking.add_done_callback(lambda done: done.cancelled() or done.exception())
        await asyncio.wait([asking], timeout=_PATIENCE_S if host in self._found else None)
        if host not in self._found:
            asking.result()
        self._found[host].sort(key=lambda each: self._failures[each["host"]])
        return [{**each, "port": port} for each in self._found[host]]

    async def close(self) -> None:
        """It outlives each session."""

    def behind(self, url: str) -> list[str]:
        """The hosts that the URL's name last stood for."""
        return [each["host"] for each in self._found.get(urlsplit(url).hostname or "", [])]

    def note_failure(self, url: str) -> None:
        self._failures.update(self.behind(url)[:1])

    async def _look_up(self, host: str, family: socket.AddressFamily) -> None:
        found = await ThreadedResolver().resolve(host, 0, family)
        first = [each["host"] for each in self._found.get(host, [])[:1]]  # until it fails
        self._found[host] = sorted(found, key=lambda each: each["host"] not in first)
