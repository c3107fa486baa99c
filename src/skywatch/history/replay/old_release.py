"""Replays the verdicts of an earlier release's engine, by giving their input to that release.

It runs in a process of its own, under the Python that it is installed for. `old_engine.py` is the
other end of the pipe.
"""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator
from itertools import count
from pathlib import Path
from typing import Any, Final, Self

import msgspec

from skywatch.base.errors import SkywatchError
from skywatch.base.packing import pack, unpack
from skywatch.core.engine.outcome import Outcome
from skywatch.core.intake.records import Batch
from skywatch.history.archive.past import History
from skywatch.history.archive.tables.entries import Summary
from skywatch.migrations.outcomes import upgraded

_FORMAT: Final = "replay/1"
_PROGRAM: Final = Path(__file__).with_name("old_engine.py")


class OldRelease:
    def __init__(self, history: History, process: asyncio.subprocess.Process, python: Path) -> None:
        self._history, self._process, self._python = history, process, python
        self._runs = count()

    @classmethod
    @contextlib.asynccontextmanager
    async def under(cls, python: Path, history: History) -> AsyncIterator[Self]:
        environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(
            python, "-P", _PROGRAM, stdin=pipe, stdout=pipe, env=environment
        )
        try:
            yield cls(history, process, python)
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()

    async def engine(self) -> str:
        return str(await self.ask("engine", 0))

    async def start(self, checkpoint: bytes, aircraft: frozenset[int]) -> "OldRun":
        number = next(self._runs)
        return OldRun(self, number, await self.ask("start", number, checkpoint, sorted(aircraft)))

    async def ask(self, *request: object) -> Any:
        """Before it answers, it may ask for the entries that hold a model."""
        while True:
            kind, *answer = await self._exchange(request)
            if kind != "entries":
                return answer[0]
            name, first, last = answer
            log = await self._history.log(name)
            request = tuple([entry.data async for entry in log.read(first, last)])

    async def _exchange(self, message: object) -> Any:
        assert self._process.stdin and self._process.stdout
        data = msgspec.msgpack.encode(message)
        try:
            self._process.stdin.write(len(data).to_bytes(8) + data)
            await self._process.stdin.drain()
            size = int.from_bytes(await self._process.stdout.readexactly(8))
            return msgspec.msgpack.decode(await self._process.stdout.readexactly(size))
        except (EOFError, ConnectionError) as error:
            raise SkywatchError(f"{self._python} could not run the old release") from error


class OldRun:
    """The old engine, from one checkpoint on."""

    def __init__(self, release: OldRelease, number: int, consumed: dict[int, int]) -> None:
        self._release, self._number = release, number
        self.consumed = consumed

    async def tick(self, batch: Batch, summary: Summary) -> Outcome:
        given = pack(_FORMAT, batch)
        progress = summary.old or msgspec.msgpack.encode(summary.progress)
        answer = await self._release.ask("tick", self._number, progress, given)
        return upgraded(unpack(_FORMAT, answer, Outcome))
