"""An entry of a shard's log. Committing it is what makes a tick's verdicts and incidents real.

A shard log belongs to one generation of shards. When the number of shards changes, each log of the
old generation ends with a seal. A reader finishes all of those logs before it starts the next
generation's from their first entries, and so sees every aircraft's verdicts in order.
"""

import math
from typing import Final

import msgspec
import zstandard

from skywatch.base.packing import pack, unpack
from skywatch.core.engine.outcome import Outcome, upgraded
from skywatch.formats.routes import Routes

FORMAT: Final = "tick/1"
_DECISIONS_FORMAT: Final = "decisions/1"
_LONG_ENTRY_S: Final = 1.0  # a live log's next entry may span several ticks, and so come after now


class Consumed(msgspec.Struct, frozen=True, array_like=True):
    """How far a shard has read one reception log."""

    number: int = 0  # of the last entry taken
    through: float = 0.0  # every reception that the log holds up to this time has been taken


class Bookmark(msgspec.Struct, frozen=True, array_like=True):
    """Where a saved checkpoint is."""

    tick: int  # it holds the state after this entry of the shard log
    number: int  # its entry in the checkpoint ledger
    fresh: bool = False  # its state was not reached by running the entries before it


class Progress(msgspec.Struct, frozen=True):
    """Where a shard stands after a tick. The tick's input is what `consumed` has gained."""

    now: float  # the watermark: all input up to it is in, but for logs being passed over
    issued: float  # cluster time; neither this nor `now` ever goes back
    consumed: dict[int, Consumed]  # by ingest node
    calibration: int  # the entry of the calibration log that holds the model used
    checkpoint: Bookmark  # the newest one saved
    successors: int = 0  # on a seal, which decides nothing: the next generation's shards
    stalled_at: float = -math.inf  # where a log that is being passed over broke off
    rules: int = 1  # of the engine; they rise once every machine knows the newer ones, and stay

    @property
    def conditions(self) -> tuple[float, float]:
        """What `Engine.tick` needs besides the batch and the model."""
        return self.now, self.issued

    @property
    def passed_over(self) -> list[int]:
        """The ingest nodes whose stalled logs the shard is not waiting for."""
        limit = self.now - _LONG_ENTRY_S
        return [ingest for ingest, read in self.consumed.items() if read.through < limit]

    @property
    def complete_through(self) -> float:
        """Every reception up to this time has been given to the engine, from every log."""
        return min([self.now, *(read.through for read in self.consumed.values())])


class Tick(msgspec.Struct, frozen=True):
    progress: Progress
    outcome: Outcome
    routes: Routes


class _Stored(msgspec.Struct, frozen=True, array_like=True):
    progress: Progress
    decisions: memoryview


def encode_tick(tick: Tick) -> bytes:
    decisions = zstandard.compress(pack(_DECISIONS_FORMAT, (tick.outcome, tick.routes)), 1)
    return pack(FORMAT, _Stored(tick.progress, memoryview(decisions)))


def decode_tick(payload: bytes) -> Tick:
    stored = unpack(FORMAT, payload, _Stored)
    decisions = zstandard.decompress(stored.decisions)
    outcome, routes = unpack(_DECISIONS_FORMAT, decisions, tuple[Outcome, Routes])
    return Tick(stored.progress, upgraded(outcome), routes)


def decode_progress(payload: bytes) -> Progress:
    """Much quicker than `decode_tick`."""
    return unpack(FORMAT, payload, _Stored).progress
