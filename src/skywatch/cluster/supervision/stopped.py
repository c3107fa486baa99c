"""Reading a cluster at length, whether or not `up` is running it."""

import asyncio
import contextlib
import fcntl
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from skywatch.base.errors import InputError, SkywatchError
from skywatch.cluster.access import StoredRegistry, connect
from skywatch.cluster.backups.restore import WAITING
from skywatch.cluster.config import LOCK_FILE, Config, Role
from skywatch.cluster.ownership import claim_data
from skywatch.cluster.supervision.host import require_free
from skywatch.cluster.supervision.supervisor import Supervisor
from skywatch.storage.log import Store

_LOOK_S: Final = 2.0
_LOOKS_WITHOUT_MAJORITY: Final = 15  # not a time, since the reader may keep the loop busy


@contextlib.asynccontextmanager
async def reading(config: Config) -> AsyncIterator[tuple[Config, Store, StoredRegistry]]:
    """With the newest layout. Fails, rather than waits for ever, if storage goes away."""
    async with _storage_running(config), connect(config) as (store, registry):
        try:
            async with asyncio.timeout(None) as limit:
                watching = asyncio.create_task(_expire_without_majority(store, limit))
                try:
                    yield replace(config, layout=registry.layout or config.layout), store, registry
                finally:
                    watching.cancel()
        except TimeoutError as error:
            raise SkywatchError("no majority of the storage nodes answers any more") from error


async def _expire_without_majority(store: Store, limit: asyncio.Timeout) -> None:
    looks = 0
    while looks < _LOOKS_WITHOUT_MAJORITY:
        await asyncio.sleep(_LOOK_S)
        looks = 0 if store.bus.connected else looks + 1
    limit.reschedule(0)


@contextlib.asynccontextmanager
async def _storage_running(config: Config) -> AsyncIterator[None]:
    """If this folder holds a whole cluster and it is stopped, run its storage nodes meanwhile.

    Such readers take turns, or one would take the other's storage for a running `up`.
    """
    async with contextlib.AsyncExitStack() as stack:
        if config.machine is None:
            for folder in ("run", "logs"):
                (config.folder / folder).mkdir(mode=0o700, exist_ok=True)
            locks = stack.enter_context(contextlib.ExitStack())
            while not _lock(config.folder / "run" / "readers", locks):
                await asyncio.sleep(_LOOK_S / 10)
            if _lock(config.folder / LOCK_FILE, locks):
                if (config.folder / WAITING).exists():
                    raise InputError(
                        f"{config.folder} has yet to load its backup: run `skywatch up` once"
                    )
                storage = config.layout.with_role(Role.STORAGE)
                require_free(config, [port for node in storage for port in node.ports.values()])
                claim_data(config)
                supervisor = Supervisor(config, restart=True)
                stack.push_async_callback(supervisor.stop)
                supervisor.start_role(Role.STORAGE)
            else:
                locks.close()
        yield


def _lock(path: Path, until: contextlib.ExitStack) -> bool:
    with contextlib.suppress(BlockingIOError), contextlib.ExitStack() as opened:
        fcntl.flock(opened.enter_context(path.open("a")), fcntl.LOCK_EX | fcntl.LOCK_NB)
        until.push(opened.pop_all())
        return True
    return False
