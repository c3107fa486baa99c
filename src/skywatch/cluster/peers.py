"""The supervisor's questions to its own nodes and to the other machines."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from typing import Final, Self, TypeVar

import aiohttp
import msgspec

from skywatch.cluster.config import LOOPBACK, Config, Machine, NodeSpec

NODE_TIMEOUT_S: Final = 1.0
MACHINE_TIMEOUT_S: Final = 2.0

_T = TypeVar("_T")


class Peers:
    """Every method gives None for a peer that is dead, frozen or cut off."""

    def __init__(self, session: aiohttp.ClientSession) -> None:
        self._session = session

    @classmethod
    @contextlib.asynccontextmanager
    async def open(cls, config: Config) -> AsyncIterator[Self]:
        connector = aiohttp.TCPConnector(ssl=config.tls.client_context() if config.tls else True)
        async with aiohttp.ClientSession(connector=connector, raise_for_status=True) as session:
            yield cls(session)

    async def ask_node(self, node: NodeSpec, path: str) -> bytes | None:
        return await self._get(f"http://{LOOPBACK}:{node.ports['health']}{path}", NODE_TIMEOUT_S)

    async def ask_machine(self, machine: Machine, path: str, kind: type[_T]) -> _T | None:
        body = await self._get(f"https://{machine.address(machine.port)}{path}", MACHINE_TIMEOUT_S)
        return None if body is None else msgspec.json.decode(body, type=kind)

    async def _get(self, url: str, timeout_s: float) -> bytes | None:
        try:
            async with asyncio.timeout(timeout_s), self._session.get(url) as response:
                return await response.read()
        except (aiohttp.ClientError, TimeoutError):
            return None
