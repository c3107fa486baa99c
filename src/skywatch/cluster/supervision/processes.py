"""The supervisor's children. None outlives it, however it dies."""

import asyncio
import contextlib
import ctypes
import os
import signal
import sys
from collections.abc import Callable
from logging import LogRecord
from logging.handlers import RotatingFileHandler
from pathlib import Path
from typing import Final

import psutil
import structlog

from skywatch.cluster.supervision.turns import Turns

STOP_GRACE_S: Final = 5.0
LONGEST_RESTART_WAIT_S: Final = 5.0
LOG_FILE_BYTES: Final = 20_000_000

_PR_SET_PDEATHSIG: Final = 1
_PR_SET_TIMERSLACK: Final = 29
_TIMER_SLACK_NS: Final = 1_000_000  # while storage is awake, Go's monitor naps for 20 us at a time
_LIBC: Final = ctypes.CDLL(None)
_THREAD_POOLS: Final = ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS")
_THRIFT: Final = {
    "MALLOC_ARENA_MAX": "1",  # so that any thread can use what another has freed
    "ARROW_DEFAULT_MEMORY_POOL": "system",  # the same heap, which a node trims
    "GOGC": "40",  # storage's heap is mostly bytes, which are cheap to collect
    "GOMAXPROCS": "2",  # or each message wakes more threads than it needs; journal/idle-cost.md
}
_log = structlog.get_logger()


def dying_with_parent(niceness: int = 0) -> Callable[[], None]:
    """A `preexec_fn` that has the kernel kill the child when this process ends."""
    parent = os.getpid()

    def arrange() -> None:
        _LIBC.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        if os.getppid() != parent:
            os._exit(1)
        os.nice(niceness)
        _LIBC.prctl(_PR_SET_TIMERSLACK, ctypes.c_ulong(_TIMER_SLACK_NS))

    return arrange


async def run_module(
    arguments: list[str],
    log_file: Path,
    started: Callable[[int], None] = lambda pid: None,
    spoke: Callable[[], None] = lambda: None,
    niceness: int = 0,
) -> int:
    """Run `python -m ARGUMENTS` to its end, or until cancelled, keeping its output."""
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-P", "-m", *arguments),
        stdin=asyncio.subprocess.DEVNULL,
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
        env=_THRIFT | os.environ | dict.fromkeys(_THREAD_POOLS, "1"),
        process_group=0,  # Ctrl-C is for the supervisor, which stops the nodes in order
        preexec_fn=dying_with_parent(niceness),
    )
    assert process.stdout
    copying = asyncio.create_task(_keep_output(process.stdout, log_file, spoke))
    try:
        started(process.pid)
        return await process.wait()
    finally:
        await _stop(process)
        await copying


async def _stop(process: asyncio.subprocess.Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        process.terminate()
        process.send_signal(signal.SIGCONT)
        try:
            await asyncio.wait_for(process.wait(), STOP_GRACE_S)
        except TimeoutError:
            process.kill()
    await process.wait()


async def _keep_output(output: asyncio.StreamReader, path: Path, spoke: Callable[[], None]) -> None:
    """A full disk loses log lines, but never blocks the node that writes them."""
    file = RotatingFileHandler(path, maxBytes=LOG_FILE_BYTES, backupCount=2, delay=True)
    file.terminator = ""
    while chunk := await output.read(1 << 16):
        spoke()
        file.handle(LogRecord("", 0, "", 0, chunk.decode(errors="replace"), None, None))
    with contextlib.suppress(OSError):
        file.close()


class Child:
    """One node's process, started again after it ends if `restarts` says so, or else when asked."""

    def __init__(
        self,
        name: str,
        folder: Path,
        turns: Turns,
        rank: int,
        niceness: int,
        restarts: Callable[[], bool],
        changed: Callable[[], None],
    ) -> None:
        self.name = name
        self.pid: int | None = None
        self.starts = 0
        self._folder = folder
        self._turns, self._rank, self._niceness = turns, rank, niceness
        self._restarts = restarts
        self._changed = changed
        self._asked = asyncio.Event()
        self._task = asyncio.create_task(self._keep_running())

    def start(self) -> None:
        self._asked.set()

    def is_frozen(self) -> bool:
        with contextlib.suppress(psutil.Error):
            return bool(self.pid and psutil.Process(self.pid).status() == psutil.STATUS_STOPPED)
        return False

    async def stop(self) -> None:
        self._task.cancel()
        await asyncio.wait([self._task])

    async def _keep_running(self) -> None:
        loop, wait_s = asyncio.get_running_loop(), 0.0
        while True:
            began = loop.time()
            await self._run_once()
            self._asked.clear()
            brief = loop.time() - began < LONGEST_RESTART_WAIT_S
            wait_s = min(2 * wait_s + 0.1, LONGEST_RESTART_WAIT_S) if brief else 0.0
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._asked.wait(), wait_s if self._restarts() else None)

    async def _run_once(self) -> None:
        log_file = self._folder / "logs" / f"{self.name}.log"
        arguments = ["skywatch.cluster.runtime", str(self._folder), self.name]
        try:
            async with self._turns.take(self._rank, self._asked) as end_turn:
                code = await run_module(
                    arguments, log_file, self._set_pid, end_turn, self._niceness
                )
            _log.warning("node ended", name=self.name, code=code, log=str(log_file))
        except OSError as error:
            _log.error("node could not start", name=self.name, error=str(error))
        finally:
            self._set_pid(None)

    def _set_pid(self, pid: int | None) -> None:
        self.pid = pid
        self.starts += pid is not None
        self._changed()
