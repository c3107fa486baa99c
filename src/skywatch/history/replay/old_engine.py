"""A program for the Python of a release with an earlier engine.

It imports that release's modules, and never today's. `old_release.py` is the other end of the pipe.
"""

# mypy: ignore-errors

import asyncio
import sys
from functools import partial
from importlib.util import find_spec

try:
    import msgspec
    import numpy as np
    from numpy.lib.recfunctions import require_fields

    from skywatch.base.packing import pack, unpack

    if find_spec("skywatch.core"):
        from skywatch.core.engine.engine import Engine
        from skywatch.core.intake.records import Batch, empty_batch, joined
        from skywatch.core.model.model import ENGINE_VERSION
        from skywatch.formats.checkpoint import decode_checkpoint
        from skywatch.formats.tick import Progress
        from skywatch.history.replay.tape import Tape
        from skywatch.storage.log import Entry
    else:
        from skywatch.engine.engine import Engine
        from skywatch.intake.records import Batch, empty_batch
        from skywatch.log import Entry
        from skywatch.replay.tape import Tape
        from skywatch.scoring.checkpoint import decode_checkpoint
        from skywatch.scoring.inputs import joined
        from skywatch.scoring.tick import Progress

        ENGINE_VERSION = "1"
except ImportError as error:
    sys.exit(f"{sys.executable} does not have an old release of Skywatch: {error}")

FORMAT = "replay/1"
LATER_INPUTS = "review", "held_from"  # of a tick, from engines 4 and 6


def send(*message):
    data = msgspec.msgpack.encode(message)
    sys.stdout.buffer.write(len(data).to_bytes(8) + data)
    sys.stdout.buffer.flush()


def receive():
    if not (size := int.from_bytes(sys.stdin.buffer.read(8))):
        sys.exit()
    return msgspec.msgpack.decode(sys.stdin.buffer.read(size))


class Log:
    """Also the history that holds it."""

    def __init__(self, name=""):
        self._name = name

    async def log(self, name):
        return Log(name)

    async def read(self, first, last):
        send("entries", self._name, first, last)
        for number, data in enumerate(receive(), first):
            yield Entry(number, data, 0)

    async def get(self, number):
        return await anext(self.read(number, number))


class Run:
    def __init__(self, checkpoint, aircraft):
        start = decode_checkpoint(checkpoint)
        self.consumed = {ingest: read.number for ingest, read in start.progress.consumed.items()}
        self._keep, self._owed = partial(np.isin, test_elements=aircraft), start.owed
        if hasattr(start, "engine"):
            self._engine = start.engine(self._keep)
        else:  # engines 1 to 3
            self._engine = Engine.restore([start.snapshot], self._keep)

    async def tick(self, tape, progress, given):
        progress = msgspec.msgpack.decode(progress, type=Progress)
        # The first release's batch is the first two arrays of a later one's.
        arrays = zip(unpack(FORMAT, given, tuple[np.ndarray, ...]), empty_batch(), strict=False)
        batch = Batch(*(require_fields(array, like.dtype) for array, like in arrays))
        batch, self._owed = joined([self._owed, batch]), empty_batch()
        kept = batch.receptions.compress(self._keep(batch.receptions["head"] & 0xFFFFFF))
        times = progress.conditions if ENGINE_VERSION == "1" else (progress.now, progress.issued)
        model = await tape.model(progress.calibration)
        more = [getattr(progress, name) for name in LATER_INPUTS if hasattr(progress, name)]
        outcome, _ = self._engine.tick(batch._replace(receptions=kept), model, *times, *more)
        return pack(FORMAT, outcome)


async def serve():
    runs, tape = {}, Tape(Log(), None)
    while True:
        kind, number, *arguments = receive()
        if kind == "engine":
            send("engine", ENGINE_VERSION)
        elif kind == "start":
            runs[number] = Run(*arguments)
            send("started", runs[number].consumed)
        else:
            send("outcome", await runs[number].tick(tape, *arguments))


if __name__ == "__main__":
    asyncio.run(serve())
