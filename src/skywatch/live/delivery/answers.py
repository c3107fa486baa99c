"""What a shard's writer answers to a query, and its bytes on the bus."""

from collections.abc import Iterable
from typing import Final

import msgspec
import numpy as np
import zstandard
from msgspec.structs import replace

from skywatch.base import edition
from skywatch.base.compression import compress, decompress
from skywatch.base.packing import pack, unpack
from skywatch.core.engine.outcome import LOST, VERDICT, Outcome
from skywatch.formats.narrow_ids import NarrowIds
from skywatch.live.delivery.cutting import receptions_of
from skywatch.live.delivery.excerpts import Excerpt
from skywatch.migrations.outcomes import in_edition_2, upgraded

FORMAT: Final = "excerpt/1"
"""Of queries, and of answers that have no ids or that the last release must read."""
_NARROW_FORMAT: Final = "excerpt/2"
_NO_IDS: Final = np.zeros(0, np.int64)
NOTHING: Final = Outcome(0.0, "", np.zeros(0, VERDICT), _NO_IDS, np.zeros(0, LOST), [])


class Answer(msgspec.Struct, frozen=True, array_like=True):
    machine: str  # the writer's
    excerpt: Excerpt | None
    only_in_log: int = 0  # with no excerpt: read the log, up to this entry


class _Narrow(msgspec.Struct, frozen=True, array_like=True):
    rest: memoryview  # the answer without its receptions' ids, which alone is worth squeezing
    ids: list[NarrowIds]  # by part


def warm() -> None:
    NarrowIds.of(receptions_of(NOTHING, _NO_IDS)).widened()


def encode_answer(answer: Answer, *, squeezed: bool) -> bytes:
    outcomes = _outcomes(answer)
    if edition.in_force < 3:
        return _packed(_with_outcomes(answer, map(in_edition_2, outcomes)), squeezed)
    if not any(len(each.receptions) for each in outcomes):
        return _packed(answer, squeezed and bool(outcomes))
    rest = _with_outcomes(answer, (replace(each, receptions=_NO_IDS) for each in outcomes))
    ids = [NarrowIds.of(each.receptions) for each in outcomes]
    return pack(_NARROW_FORMAT, _Narrow(memoryview(_packed(rest, squeezed)), ids))


def decode_answer(data: bytes) -> Answer:
    """The other end may run the last release."""
    if not data.startswith(_NARROW_FORMAT.encode()):
        answer = _unpacked(memoryview(data))
        return _with_outcomes(answer, map(upgraded, _outcomes(answer)))
    narrow = unpack(_NARROW_FORMAT, data, _Narrow)
    pairs = zip(_outcomes(answer := _unpacked(narrow.rest)), narrow.ids, strict=True)
    return _with_outcomes(answer, (upgraded(replace(o, receptions=i.widened())) for o, i in pairs))


def _packed(answer: Answer, squeezed: bool) -> bytes:
    data = pack(FORMAT, answer)
    return compress(data) if squeezed else data


def _unpacked(data: memoryview) -> Answer:
    is_squeezed = data[: len(zstandard.FRAME_HEADER)] == zstandard.FRAME_HEADER
    return unpack(FORMAT, decompress(data) if is_squeezed else bytes(data), Answer)


def _outcomes(answer: Answer) -> list[Outcome]:
    return [part.outcome for part in answer.excerpt.parts] if answer.excerpt else []


def _with_outcomes(answer: Answer, outcomes: Iterable[Outcome]) -> Answer:
    if not (excerpt := answer.excerpt):
        return answer
    parts = [replace(p, outcome=o) for p, o in zip(excerpt.parts, outcomes, strict=True)]
    return replace(answer, excerpt=replace(excerpt, parts=parts))
