"""Asks signal levels whether receivers stand at their listed sites, where arrival times cannot say.

An aircraft is loudest at the receivers that are nearest to it. A slip of the pen mirrors or turns
the pattern of their sites, and a spoof that shifts the claims does not. So the levels fit either
the images, or the listed sites with the claims moved back.
"""

from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.records import runs
from skywatch.core.engine.judging.fingerprint.tally import LEVEL_DB
from skywatch.core.engine.samples import Samples
from skywatch.core.learning.clocks.sites.frames import shifts_to
from skywatch.core.learning.clocks.tracks import points
from skywatch.core.learning.radios.nearness import OVERHEAD_M

_ROUNDS: Final = 5  # of a hearing
_MOST_HEARINGS: Final = 12  # of a receiver, or chance would clear it in the end
_MOST_MESSAGES, _MOST_AIRCRAFT, _MOST_MEMBERS = 1500, 96, 24
_FEWEST_MEMBERS, _FEWEST_AIRCRAFT = 8, 8
_HORIZON_M, _FLOWN_M = 350e3, 20e3
_STEPS_M: Final = np.arange(-300e3, 301e3, 50e3)
_MIDDLES_M: Final = (_STEPS_M + 1j * _STEPS_M[:, None]).ravel()  # of the traffic, from the sites'
_SURE, _UNDONE = 2.5, -1.0  # standard errors


class Hearings:
    """One at a time, of an accused receiver and those that hear the same messages.

    Neighbours' hearings add up, since fading hides the few decibels between sites that stand close.
    """

    def __init__(self) -> None:
        self._host, self._rounds = -1, 0
        self._heard: list[tuple[Array, Array]] = []

    def note(self, samples: Samples) -> None:
        if self._host >= 0:
            messages, copies = samples
            before = np.append(0, np.cumsum(copies["receiver"] == self._host))
            own = messages[
                before[messages["first"] + messages["count"]] > before[messages["first"]]
            ]
            self._heard.append((own, copies[runs(own["first"], own["count"])]))

    def end_round(self, identities: Array) -> None:
        """Write each finding to `loud_as_listed`. A later one can overturn it."""
        self._rounds += 1
        if self._host >= 0 and self._rounds < _ROUNDS:
            return
        if self._heard:
            messages, copies = map(np.concatenate, zip(*self._heard, strict=True))
            messages = messages[-_MOST_MESSAGES:]
            self._heard = [(messages, copies[len(copies) - int(messages["count"].sum()) :])]
            _hear(identities, self._host, *self._heard[0])
        accused = np.flatnonzero(identities["accused"])
        accused = accused[identities["hearings"][accused] < _MOST_HEARINGS]
        self._host = int(np.concatenate([accused[accused > self._host], accused, [-1]])[0])
        self._rounds = 0
        if not any((copies["receiver"] == self._host).any() for _, copies in self._heard):
            self._heard = []


def _hear(identities: Array, host: int, messages: Array, copies: Array) -> None:
    members, levels_db = _table(identities["accused"], messages, copies)
    identities["hearings"][np.append(members, host)] += 1
    if len(members) >= _FEWEST_MEMBERS:
        listed, images = identities["trial"]["sites"][members, 0], identities["meant"][members]
        lean = _lean(*_by_aircraft(levels_db, messages), listed, images.swapaxes(0, 1))
        if not _UNDONE <= lean <= _SURE:
            identities["loud_as_listed"][members] = lean > 0.0


def _table(accused: Array, messages: Array, copies: Array) -> tuple[Array, Array]:
    """The accused that heard most aircraft, and their levels by message, or NaN."""
    message = np.repeat(np.arange(len(messages)), messages["count"])
    used = accused[copies["receiver"]] & (copies["signal"] > 0)
    receivers, column = np.unique(copies["receiver"][used], return_inverse=True)
    levels_db = np.full((len(messages), len(receivers)), np.nan)
    levels_db[message[used], column] = LEVEL_DB[copies["signal"][used]]
    links = np.unique(column << 32 | messages["aircraft"][message[used]])
    aircraft = np.bincount(links >> 32, minlength=len(receivers))
    best = np.argsort(-aircraft, kind="stable")[:_MOST_MEMBERS]
    best = best[aircraft[best] >= _FEWEST_AIRCRAFT]
    return receivers[best], levels_db[:, best]


def _by_aircraft(levels_db: Array, messages: Array) -> tuple[Array, Array]:
    """Mean levels and claims near its latest place. It repeats its errors, so it counts once."""
    heard, claims = np.isfinite(levels_db)[::-1], points(messages).astype(float)[::-1]
    levels_db = _contrasts(np.nan_to_num(levels_db)[None, ::-1], heard)[0]
    addresses = messages["aircraft"][::-1]
    _, latest, counts = np.unique(addresses, return_index=True, return_counts=True)
    latest = latest[np.argsort(-counts, kind="stable")[:_MOST_AIRCRAFT], None]
    near = np.linalg.norm(claims - claims[latest], axis=2) < _FLOWN_M
    own = 1.0 * (near & (addresses == addresses[latest]))
    compared = own @ (heard & (heard.sum(axis=1, keepdims=True) > 1))
    mean_db = own @ levels_db / np.where(compared, compared, np.nan)
    return mean_db, own @ claims / own.sum(axis=1, keepdims=True)


def _lean(levels_db: Array, claims: Array, listed: Array, images: Array) -> float:
    """By how many standard errors the listed sites fit better than any of their images.

    The images may shift the claims too, or the listed sites would win by their freedom alone.
    """
    apart_m = np.linalg.norm(claims - images.mean(axis=1)[:, None], axis=2).min(axis=1)
    images = images[apart_m < apart_m.min() + _HORIZON_M]
    unreachable = np.linalg.norm(claims - listed.mean(axis=0), axis=1) > _HORIZON_M
    if not unreachable.any():
        return 0.0
    moved_m = _flat_m(claims, claims[unreachable]) + _MIDDLES_M[:, None]
    partly_m = np.where(unreachable, moved_m, _flat_m(claims, listed))
    guesses = [_nearness(np.vstack([_flat_m(claims, each), moved_m]), each) for each in images]
    slips = sum(map(len, guesses))
    guesses.append(_nearness(np.vstack([moved_m, partly_m]), listed))
    return _lead(levels_db, np.vstack(guesses), slips)


def _lead(levels_db: Array, guesses: Array, slips: int) -> float:
    """Of the best spoof over the best of the `slips`, which are the first of the guesses.

    An antenna's own pattern is in all of its levels.
    """
    heard = np.isfinite(levels_db)
    left_db, nearness = (
        _contrasts(np.nan_to_num(levels_db)[None], heard)[0],
        _contrasts(guesses, heard),
    )
    along, size = np.tensordot(nearness, left_db).clip(0.0), (nearness**2).sum(axis=(1, 2)) + 1e-9
    explained = along**2 / size
    slip, spoof = explained[:slips].argmax(), slips + explained[slips:].argmax()
    slip_db, spoof_db = (nearness[each] * along[each] / size[each] for each in (slip, spoof))
    pulls = (left_db - spoof_db) * (spoof_db - slip_db)
    variance = max((pulls.sum(axis=0) ** 2).sum(), (pulls**2).sum())
    return float((explained[spoof] - explained[slip]) / (2.0 * np.sqrt(variance) + 1e-6))


def _nearness(places_m: Array, sites: Array) -> Array:
    ranges_m = np.abs(places_m[..., None] - _flat_m(sites, sites))
    return np.asarray(-np.log(ranges_m**2 + OVERHEAD_M**2))


def _flat_m(places: Array, sites: Array) -> Array:
    """East and north of the sites' middle, as complex numbers."""
    shifts_m = shifts_to(np.tile(sites.mean(axis=0), (len(places), 1)), places)
    return np.asarray(shifts_m[:, 0] + 1j * shifts_m[:, 1])


def _contrasts(tables: Array, heard: Array) -> Array:
    """What no power of each message and gain of each receiver can explain, in each table."""
    shares = heard / np.maximum(heard.sum(axis=1, keepdims=True), 1.0)
    left = heard * (tables - (tables * shares).sum(axis=2, keepdims=True))
    normal = np.diag(heard.sum(axis=0) + 1e-6) - heard.T @ shares
    gains = np.linalg.solve(normal, left.sum(axis=1).T).T
    return np.asarray(left - heard * (gains[:, None] - (gains @ shares.T)[..., None]))
