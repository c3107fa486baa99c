"""A nats-py connection, to look after servers. It can be cancelled, and always closes."""

import asyncio
import logging
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from typing import Final

import nats.errors
from nats.aio.client import Client

from skywatch.storage.log.access import Access, Server, address, user_of

# What the use of a connection raises once it has broken. uvloop's transports raise RuntimeError.
BROKEN: Final = (OSError, RuntimeError, nats.errors.Error)

_CONNECT_S: Final = 3
_CLOSE_S: Final = 0.1

# Python 3.11 warns of this whenever a stream that nats-py has upgraded to TLS is closed.
logging.getLogger("asyncio").addFilter(lambda record: "eof_received" not in str(record.msg))


class Connection(Client):
    def __init__(self, broken: asyncio.Event) -> None:
        super().__init__()
        self.broken = broken

    def say(self, command: bytes) -> None:
        """At once, and with no wait for an answer."""
        if self._transport and self.is_connected:
            with suppress(*BROKEN):
                self._transport.write(command)

    async def _close(self, status: int, do_cbs: bool = True) -> None:
        self.broken.set()
        if not self.is_connected:  # or it would write to the broken socket, and stop half way
            self._pending, self._pending_data_size = [], 0
        await super()._close(status, do_cbs)


@asynccontextmanager
async def connection(
    access: Access,
    server: Server,
    account: str,
    broken: asyncio.Event | None = None,
    name: str | None = None,
) -> AsyncIterator[Connection]:
    """Sets `broken` when the server closes it. The server remembers it by `name`."""
    client = Connection(broken or asyncio.Event())
    try:
        with cancellable():
            password = access.passwords()[0]
            await client.connect(
                f"nats://{address(server.host, server.port)}",
                name=name,
                user=user_of(account, password),
                password=password,
                tls=access.tls.client_context() if access.tls else None,
                tls_handshake_first=access.tls is not None,
                connect_timeout=_CONNECT_S,
                allow_reconnect=False,
                max_reconnect_attempts=1,
                reconnect_time_wait=0,
                pending_size=0,  # never wait to send: a server that does not read is soon dropped
                error_cb=_ignore,
            )
        yield client
    finally:
        # Closing first sends what is buffered, and stops half way if the server never takes it.
        for subscription in client._subs.values():
            subscription._stop_processing()
        try:
            with suppress(*BROKEN):
                async with asyncio.timeout(_CLOSE_S):
                    await client.close()
        finally:
            if writer := getattr(client._transport, "_io_writer", None):
                writer.transport.abort()


@contextmanager
def cancellable() -> Iterator[None]:
    """nats-py waits with `wait_for`, which before Python 3.12 can swallow a cancellation."""
    task = asyncio.current_task()
    assert task
    before = task.cancelling()
    try:
        yield
    finally:
        if task.cancelling() > before:
            raise asyncio.CancelledError


async def _ignore(_error: Exception) -> None:
    """Failures show as unanswered probes and requests."""
