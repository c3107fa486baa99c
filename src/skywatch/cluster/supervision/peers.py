"""The supervisor's questions to its own nodes and to the other machines."""

import asyncio
import contextlib
import functools
import hmac
import socket
from collections.abc import AsyncIterator
from typing import Final, Literal, Self, TypeVar

import aiohttp
import msgspec

from skywatch.base.errors import SkywatchError
from skywatch.cluster.config import Config, Machine, NodeSpec
from skywatch.cluster.health import Clocks

NODE_TIMEOUT_S: Final = 1.0
MACHINE_TIMEOUT_S: Final = 2.0

MARK_HEADER: Final = "Skywatch-Layout"
"""Every answer has the `mark` of its machine's layout, even one that refuses the caller."""
SEAL_HEADER: Final = "Skywatch-Seal"

_T = TypeVar("_T")


def seal(config: Config, body: bytes) -> str:
    """Shows that the sender has a machine's folder, and not just the authority's key."""
    return hmac.digest(config.password.encode(), body, "sha256").hex()


class Supervisors:
    def __init__(self, session: aiohttp.ClientSession, config: Config) -> None:
        self._session, self._config, tls = session, config, config.tls
        self.layout_marks: dict[Machine, str] = {}  # as lately heard; see `hearsay.py`
        self._context = functools.lru_cache(1)(lambda _certificates: tls and tls.client_context())

    @classmethod
    @contextlib.asynccontextmanager
    async def open(cls, config: Config) -> AsyncIterator[Self]:
        async with aiohttp.ClientSession() as session:
            yield cls(session, config)

    async def ask_machine(
        self, machine: Machine, path: str, kind: type[_T], body: object = None
    ) -> _T | None:
        """None if it is dead, frozen or cut off."""
        try:
            async with asyncio.timeout(MACHINE_TIMEOUT_S):
                return await self.request(machine, "POST" if body else "GET", path, kind, body)
        except (SkywatchError, TimeoutError):
            return None

    async def request(
        self, machine: Machine, method: str, path: str, kind: type[_T], body: object = None
    ) -> _T:
        url, data = f"https://{machine.address(machine.port)}{path}", msgspec.json.encode(body)
        own, headers = self._config.tls, {SEAL_HEADER: seal(self._config, data)}
        try:
            tls = self._context(own and own.certificates()) or True
            async with self._session.request(
                method, url, data=data if body else None, headers=headers, ssl=tls
            ) as response:
                if path != "/layout" and (mark := response.headers.get(MARK_HEADER)):
                    self.layout_marks[machine] = mark
                if not response.ok:
                    raise SkywatchError(f"{machine.name}: {await response.text()}")
                return msgspec.json.decode(await response.read(), type=kind)
        except (aiohttp.ClientError, OSError) as error:
            raise SkywatchError(f"{machine.name} does not answer: {error}") from error

    async def answers(self, machine: Machine) -> bool:
        return await self.ask_machine(machine, "/clocks", Clocks) is not None


async def ask_node(config: Config, node: NodeSpec, what: Literal["health", "metrics"]) -> bytes:
    """Empty if it is dead or frozen."""
    loop, body = asyncio.get_running_loop(), b""
    try:
        # uvloop's `open_unix_connection` cannot dial an abstract address.
        with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as probe:
            async with asyncio.timeout(NODE_TIMEOUT_S):
                await loop.sock_connect(probe, config.probe_socket(node))
                await loop.sock_sendall(probe, f"{what}\n".encode())
                while piece := await loop.sock_recv(probe, 1 << 16):
                    body += piece
                return body
    except OSError:  # which a timeout is too
        return b""
