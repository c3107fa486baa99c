"""A program for the Python of the release whose model versions begin with "e1-".

It imports that release's modules, and never today's. `old_release.py` is the other end of the pipe.
"""

# mypy: ignore-errors

import asyncio
import sys

try:
    import msgspec
    import numpy as np
    from numpy.lib.recfunctions import require_fields

    from skywatch.base.packing import pack, unpack
    from skywatch.engine.engine import Engine
    from skywatch.intake.records import Batch, empty_batch
    from skywatch.log import Entry
    from skywatch.replay.tape import Tape, among
    from skywatch.scoring.checkpoint import decode_checkpoint
    from skywatch.scoring.inputs import joined
    from skywatch.scoring.tick import Progress
except ImportError as error:
    sys.exit(f"{sys.executable} does not have the old release of Skywatch: {error}")

FORMAT = "replay/1"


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
        self._keep, self._owed = among(aircraft), start.owed
        self._engine = Engine.restore([start.snapshot], self._keep)

    async def tick(self, tape, progress, given):
        progress = msgspec.msgpack.decode(progress, type=Progress)
        arrays = zip(unpack(FORMAT, given, tuple[np.ndarray, ...]), empty_batch(), strict=True)
        batch = Batch(*(require_fields(array, like.dtype) for array, like in arrays))
        (receptions, uptimes), self._owed = joined([self._owed, batch]), empty_batch()
        batch = Batch(receptions.compress(self._keep(receptions["head"] & 0xFFFFFF)), uptimes)
        model = await tape.model(progress.calibration)
        outcome, _ = self._engine.tick(batch, model, *progress.conditions)
        return pack(FORMAT, outcome)


async def serve():
    runs, tape = {}, Tape(Log(), None)
    while True:
        kind, number, *arguments = receive()
        if kind == "start":
            runs[number] = Run(*arguments)
            send("started", runs[number].consumed)
        else:
            send("outcome", await runs[number].tick(tape, *arguments))


if __name__ == "__main__":
    asyncio.run(serve())
