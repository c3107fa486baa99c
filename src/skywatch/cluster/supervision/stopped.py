"""Reading a cluster that `up` is not running just now."""

import contextlib
import fcntl
from collections.abc import AsyncIterator

from skywatch.cluster.config import Config, Role
from skywatch.cluster.supervision.supervisor import Supervisor


@contextlib.asynccontextmanager
async def storage_running(config: Config) -> AsyncIterator[None]:
    """If this folder holds a whole cluster and it is stopped, run its storage nodes meanwhile."""
    async with contextlib.AsyncExitStack() as stack:
        if config.machine is None:
            for folder in ("run", "logs"):
                (config.folder / folder).mkdir(mode=0o700, exist_ok=True)
            lock = stack.enter_context((config.folder / "run" / "lock").open("a"))
            with contextlib.suppress(BlockingIOError):
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                supervisor = Supervisor(config, restart=True)
                stack.push_async_callback(supervisor.stop)
                supervisor.start_role(Role.STORAGE)
        yield
