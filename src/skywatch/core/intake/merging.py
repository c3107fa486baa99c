"""Recognises a stream that merges several radios, by their interleaved counters.

Each radio's counter keeps its own offset from the server's clock. One radio's counter may jump, or
give a wild reading, but it does not keep stepping back from one known offset to another.
"""

import numpy as np

from skywatch.base.jit import Array, Record, inner

_APART_S = 2.5  # offsets that differ by less may be one radio's
_OLDEST_STRAY_S = 30.0  # a single frame may be this far out of order
_RETURNS = 8.0
_FADE_PER_S, _FADE_PER_FRAME = 0.5, 0.05  # whichever is slower

RADIOS = np.dtype((np.dtype([("offset", "f8"), ("reading_s", "f8")], align=True), 32))
"""The offsets that a stream has lately left, and its counter as it did so."""

MERGING = np.dtype(
    [
        ("offset", "f8"),  # of the last frame
        ("reading_s", "f8"),
        ("returns", "f4"),
        ("place", "i4"),  # the last frame's radio, or -1 if that is not yet among the known ones
        ("doubted", "?"),  # the last frame returned, but may just have been late
    ],
    align=True,
)


@inner
def is_merged(state: Record, radios: Array, reading_s: float, time: float) -> bool:
    """Take in one frame. True if it is one more sign of a merged stream."""
    offset = time - reading_s
    elapsed = time - (state.offset + state.reading_s)
    state.returns = max(state.returns - min(_FADE_PER_S * elapsed, _FADE_PER_FRAME), 0.0)
    returned, state.doubted = state.doubted, False
    if abs(offset - state.offset) > _APART_S:
        left_known = _leave(state, radios)
        state.place = _find(radios, offset, reading_s)
        back_s = state.reading_s - reading_s if left_known and state.place >= 0 else 0.0
        returned, state.doubted = back_s > _OLDEST_STRAY_S, _APART_S < back_s <= _OLDEST_STRAY_S
    state.offset, state.reading_s = offset, reading_s
    state.returns = min(state.returns + returned, _RETURNS + 1.0)
    return bool(returned and state.returns >= _RETURNS)


@inner
def _leave(state: Record, radios: Array) -> bool:
    """Remember the last frame's radio. True if the stream had been there before."""
    known = state.place >= 0
    if not known:
        state.place = int(state.reading_s * 1e6) % len(radios)  # at random, as radios take turns
    radio = radios[state.place]
    radio.offset, radio.reading_s = state.offset, state.reading_s
    return bool(known)


@inner
def _find(radios: Array, offset: float, reading_s: float) -> int:
    for place, radio in enumerate(radios):
        if abs(offset - radio.offset) <= _APART_S and reading_s > radio.reading_s:
            return place
    return -1
