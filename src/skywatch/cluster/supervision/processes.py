"""The supervisor's children. None outlives it, however it dies."""

import asyncio
import contextlib
import os
import signal
import sys
import threading
from collections.abc import Callable, Iterable
from logging import LogRecord
from logging.handlers import RotatingFileHandler
from pathlib import Path
from typing import Final, NamedTuple

import psutil
import structlog

from skywatch.base.children import adopt_orphans, dying_with_parent
from skywatch.cluster.config import Config, NodeSpec, Role
from skywatch.cluster.roles import rank_of

STOP_GRACE_S: Final = 5.0
INGEST_GRACE_S: Final = 105.0
"""Longer than an ingest node's own limits on its stop, and under the service unit's 150 s."""
SCORER_GRACE_S: Final = 45.0
"""Longer than a writer stays for a standby with another engine."""
LEAVE: Final = signal.SIGUSR1
"""Stops a keeper once others lead in its server's place."""
LONGEST_RESTART_WAIT_S: Final = 5.0
LOG_FILE_BYTES: Final = 20_000_000
TOGETHER_S: Final = 0.03
"""Nodes that are asked for within this time share a launcher."""

_THREAD_POOLS: Final = ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS")
_THRIFT: Final = {
    "MALLOC_ARENA_MAX": "1",  # so that any thread can use what another has freed
    # Or each tick's arrays are given back and faulted in again. A node trims its own heap.
    "MALLOC_MMAP_THRESHOLD_": str(32 << 20),
    "MALLOC_TRIM_THRESHOLD_": str(1 << 30),
    "ARROW_DEFAULT_MEMORY_POOL": "system",  # the same heap, which a node trims
    "GOGC": "40",  # storage's heap is mostly bytes, which are cheap to collect
    "GOMAXPROCS": "2",  # or each message wakes more threads than it needs; journal/idle-cost.md
}
_log = structlog.get_logger()


def _command(module: str, *arguments: str) -> list[str]:
    return [sys.executable, "-P", "-m", module, *arguments]


def _environment() -> dict[str, str]:
    return _THRIFT | os.environ | dict.fromkeys(_THREAD_POOLS, "1")


async def run_module(arguments: list[str], log_file: Path) -> int:
    """Run `python -m ARGUMENTS` to its end, or until cancelled, keeping its output."""
    process = await asyncio.create_subprocess_exec(
        *_command(*arguments),
        stdin=asyncio.subprocess.DEVNULL,
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
        env=_environment(),
        process_group=0,  # Ctrl-C is for the supervisor
        preexec_fn=dying_with_parent(),
    )
    assert process.stdout
    try:
        await _keep_output(process.stdout, log_file)
    except asyncio.CancelledError:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        raise
    finally:
        code = await process.wait()
    return code


async def _keep_output(output: asyncio.StreamReader, path: Path) -> None:
    """A full disk loses log lines, but never blocks the node that writes them."""
    file = RotatingFileHandler(path, maxBytes=LOG_FILE_BYTES, backupCount=2, delay=True)
    file.terminator = ""
    while chunk := await output.read(1 << 16):
        file.handle(LogRecord("", 0, "", 0, chunk.decode(errors="replace"), None, None))
    with contextlib.suppress(OSError):
        file.close()


def _hand_over(pipe: int, data: bytes) -> None:
    """Blocks, if a large cluster's configuration fills the pipe before the launcher reads it."""
    with contextlib.suppress(BrokenPipeError), os.fdopen(pipe, "wb") as file:
        file.write(data)


class _Launch(NamedTuple):
    rank: int
    name: str
    output: int  # the end of a pipe that the node writes to


class Launches:
    """Starts nodes through `cluster/launcher.py`, those of the lowest rank first."""

    def __init__(self, config: Callable[[], Config]) -> None:
        adopt_orphans()
        self._config = config
        self._waiting: list[_Launch] = []

    async def start(self, name: str, rank: int) -> tuple[int, asyncio.StreamReader]:
        """A node's pid and output. Raises OSError if it could not be started."""
        loop, output = asyncio.get_running_loop(), asyncio.StreamReader()
        reading, writing = os.pipe()
        protocol = asyncio.StreamReaderProtocol(output)
        pipe, _ = await loop.connect_read_pipe(lambda: protocol, os.fdopen(reading, "rb"))
        if not self._waiting:
            loop.call_later(TOGETHER_S, self._launch)
        self._waiting.append(launch := _Launch(rank, name, writing))
        try:
            pid = (await output.readline()).strip()
        except asyncio.CancelledError:
            pipe.close()  # a node that cannot tell its pid ends
            if launch in self._waiting:
                self._waiting.remove(launch)
                os.close(writing)
            raise
        if not pid.isdigit():
            raise ChildProcessError("its launcher ended first")
        return int(pid), output

    def _launch(self) -> None:
        if not self._waiting:
            return
        (*forked, last), self._waiting = sorted(self._waiting), []
        try:
            self._spawn(forked, last)
        except OSError as error:
            _log.error("nodes could not be launched", error=str(error))
        for launch in (*forked, last):
            os.close(launch.output)

    def _spawn(self, forked: Iterable[_Launch], last: _Launch) -> None:
        nodes = [f"{launch.name}:{launch.output}" for launch in forked]
        config = self._config()
        arguments = str(config.folder), str(os.getpid()), *nodes, last.name
        command = _command("skywatch.cluster.launcher", *arguments)
        reading, writing = os.pipe()
        threading.Thread(target=_hand_over, args=(writing, config.encode()), daemon=True).start()
        files = [
            (os.POSIX_SPAWN_DUP2, reading, 0),
            *((os.POSIX_SPAWN_DUP2, last.output, standard) for standard in (1, 2)),
            *((os.POSIX_SPAWN_DUP2, launch.output, launch.output) for launch in forked),
        ]
        # In a group of its own: Ctrl-C is for the supervisor, which stops the nodes in order.
        try:
            pid = os.posix_spawn(
                command[0], command, _environment(), file_actions=files, setpgroup=0
            )
        finally:
            os.close(reading)
        os.write(last.output, b"%d\n" % pid)


class Child:
    """One node's process, started again after it ends if `restarts` says so, or else when asked."""

    def __init__(
        self,
        node: NodeSpec,
        folder: Path,
        launches: Launches,
        restarts: Callable[[], bool],
        changed: Callable[[], None],
    ) -> None:
        self.name = node.name
        self.pid: int | None = None
        self.starts = 0
        self._log_file = folder / "logs" / f"{node.name}.log"
        self._launches, self._rank = launches, rank_of(node)
        graces = {Role.INGEST: INGEST_GRACE_S, Role.SCORER: SCORER_GRACE_S}
        self._grace_s = graces.get(node.role, STOP_GRACE_S)
        self._stop_signal = signal.SIGTERM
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

    def is_running(self) -> bool:
        return self.pid is not None and not self.is_frozen()

    def program(self) -> str | None:
        with contextlib.suppress(psutil.Error):
            return psutil.Process(self.pid).name() if self.pid else None
        return None

    async def stop(self, number: signal.Signals = signal.SIGTERM) -> None:
        self._stop_signal = number
        self._task.cancel()
        await asyncio.wait([self._task])

    async def _keep_running(self) -> None:
        loop, wait_s = asyncio.get_running_loop(), 0.0
        while True:
            began = loop.time()
            try:
                code = await self._run_once()
                _log.warning("node ended", name=self.name, code=code, log=str(self._log_file))
            except OSError as error:
                _log.error("node could not start", name=self.name, error=str(error))
            self._asked.clear()
            brief = loop.time() - began < LONGEST_RESTART_WAIT_S
            wait_s = min(2 * wait_s + 0.1, LONGEST_RESTART_WAIT_S) if brief else 0.0
            # A node that never began has not died, so it is always tried again.
            again = self._restarts() or not self.starts
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._asked.wait(), wait_s if again else None)

    async def _run_once(self) -> int:
        pid, output = await self._launches.start(self.name, self._rank)
        ended = asyncio.create_task(self._wait(pid, output))
        self._set_pid(pid)
        try:
            return await asyncio.shield(ended)
        finally:
            await _stop(pid, ended, self._stop_signal, self._grace_s)
            self._set_pid(None)

    async def _wait(self, pid: int, output: asyncio.StreamReader) -> int:
        await _keep_output(output, self._log_file)
        _, status = await asyncio.to_thread(os.waitpid, pid, 0)
        threading.Thread(target=_reap_group, args=(pid,), daemon=True).start()
        return os.waitstatus_to_exitcode(status)

    def _set_pid(self, pid: int | None) -> None:
        self.pid = pid
        self.starts += pid is not None
        self._changed()


def _reap_group(leader: int) -> None:
    """A dead node's own children are adopted by this process, and would stay as zombies."""
    with contextlib.suppress(ChildProcessError):
        while True:
            os.waitpid(-leader, 0)


async def _stop(pid: int, ended: asyncio.Task[int], first: signal.Signals, grace_s: float) -> None:
    for signals in ((first, signal.SIGCONT), (signal.SIGKILL,)):
        for number in () if ended.done() else signals:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        await asyncio.wait([ended], timeout=grace_s)
    await ended
