"""Checks receivers on probation against proven ones, and keeps their copies from other learning.

A newcomer is shown only messages that two proven receivers heard and that nothing doubts. Proven
clocks say when each was sent. Its own counter must then fit one steady clock at its listed site,
and if it fits at another, that is where it stands. With no counter, it must only be in reach.
"""

from collections import deque
from enum import StrEnum
from typing import Final, NamedTuple

import numpy as np
from scipy.optimize import least_squares

from skywatch.base.geo import EQUATOR_RADIUS_M, LIGHT_M_S
from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.engine.samples import DOUBTED, HEIGHTLESS, Samples, Training
from skywatch.core.intake.records import HEARSAY
from skywatch.core.learning.regions.region import Region, only
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites

FEWEST_AIRCRAFT: Final = 6
WRONG_HEIGHT_M: Final = 500.0
"""Surveyed heights are good to a few hundred metres, so an owner is told of no smaller error."""

_KEPT_S: Final = 60.0  # a clock's rate is steady for about this long
_MOST_ECHOES: Final = 300  # in one fit
_SAMPLED_WHOLLY: Final = 20  # newcomers. More share as many samples.
_SCATTER_M: Final = 400.0  # of honest claims
_MISPLACED_M: Final = 1000.0  # a smaller slip is left to the survey that follows probation
_METRES_PER_DEGREE: Final = 111_200.0
_LOWEST_M, _HIGHEST_M = -500.0, 9000.0  # of any ground; a fit beyond them has gone astray
_HORIZON_M: Final = 4120.0  # for the root of each metre of height
_BEYOND_HORIZON_M: Final = 80e3

_ECHO: Final = np.dtype(
    [
        ("time", "f8"),
        ("claim", "f8", 3),
        ("sent_m", "f8"),  # island time multiplied by the speed of light; NaN if no clock timed it
        ("reading_s", "f8"),  # the newcomer's counter
        ("receiver", "i4"),
        ("aircraft", "u4"),
        ("island", "i4"),
    ]
)


class Finding(StrEnum):
    TOO_FEW = "too_few"
    AGREES = "agrees"
    MISPLACED = "misplaced"
    UNSTEADY = "unsteady"


class Surveyed(NamedTuple):
    lat: float
    lon: float
    radius_m: float


class Audition(NamedTuple):
    finding: Finding
    site: Surveyed | None = None  # where it seems to be, if it is misplaced and has a counter
    height_m: float | None = None  # the same, if its listed height is refuted


class Auditions:
    def __init__(self) -> None:
        self.rows: Array = np.zeros(0, np.int64)  # of the receivers on probation
        self._echoes: deque[Array] = deque()

    def take_out(self, training: Training, model: Model) -> Training:
        """Note the newcomers' copies, and give what is left without them."""
        if not len(self.rows):
            return training
        if len(echoes := _echoes(training.prompt, self.rows, model.clocks)):
            self._echoes.append(echoes)
            while self._echoes[0]["time"][0] < echoes["time"][0] - _KEPT_S:
                self._echoes.popleft()
        prompt, settled = (
            only(each, ~np.isin(each.copies["receiver"], self.rows))
            for each in (training.prompt, training.settled)
        )
        return training._replace(prompt=prompt, settled=settled)

    def with_shares(self, clocks: Array, region: Region) -> Array:
        """However many they are, newcomers cannot swamp the calibrator with samples."""
        if len(self.rows):
            clocks = clocks.copy()
            share = min(_SAMPLED_WHOLLY / len(self.rows), 0.5)
            clocks["share"][region.numbers_of(self.rows)] = share
        return clocks

    def recent(self, now: float) -> Array:
        """What `hear` takes. Another thread may be adding to it."""
        echoes = join([*self._echoes.copy()], _ECHO)
        return echoes.compress(echoes["time"] > now - _KEPT_S)


def hear(recent: Array, row: int, place: np.void) -> Audition:
    """`place` is that row's SITE."""
    echoes = recent.compress(recent["receiver"] == row)
    if len(np.unique(echoes["aircraft"])) < FEWEST_AIRCRAFT:
        return Audition(Finding.TOO_FEW)
    timed = echoes.compress(np.isfinite(echoes["sent_m"] + echoes["reading_s"]))
    if len(timed):
        timed = timed.compress(timed["island"] == np.bincount(timed["island"]).argmax())
    if len(np.unique(timed["aircraft"])) >= FEWEST_AIRCRAFT:
        return _by_steady_stretch(timed[:: -(-len(timed) // _MOST_ECHOES)], place)
    claims = echoes["claim"]
    radius_m = np.linalg.norm(claims, axis=1)
    height_m = radius_m - EQUATOR_RADIUS_M * (1.0 - 0.003353 * (claims[:, 2] / radius_m) ** 2)
    reach_m = _HORIZON_M * (np.sqrt(height_m.clip(0)) + np.sqrt(max(place["alt_m"], 0.0)))
    beyond = _ranges_m(claims, place["lat"], place["lon"], 0.0) > reach_m + _BEYOND_HORIZON_M
    return Audition(Finding.MISPLACED if beyond.mean() > 0.1 else Finding.AGREES)


def _by_steady_stretch(echoes: Array, place: np.void) -> Audition:
    """One restart, of its counter or of the island's time, leaves a half of the echoes steady."""
    whole = _by_timing(echoes, place)
    if whole.finding != Finding.UNSTEADY:
        return whole
    for half in reversed(np.array_split(echoes[np.argsort(echoes["time"])], 2)):
        is_enough = len(np.unique(half["aircraft"])) >= FEWEST_AIRCRAFT
        if is_enough and _by_timing(half, place).finding != Finding.UNSTEADY:
            return Audition(Finding.TOO_FEW)
    return whole


def _by_timing(echoes: Array, place: np.void) -> Audition:
    sent_m = echoes["sent_m"] - echoes["sent_m"][0]
    late_m = LIGHT_M_S * (echoes["reading_s"] - echoes["reading_s"][0]) - sent_m
    line = np.column_stack([np.ones(len(echoes)), sent_m / LIGHT_M_S])

    def misfits_m(unknowns: Array) -> Array:
        """Latitude, longitude, the clock's offset and rate, and any height but the listed one."""
        alt_m = unknowns[4] if len(unknowns) > 4 else place["alt_m"]
        ranges_m = _ranges_m(echoes["claim"], unknowns[0], unknowns[1], alt_m)
        return np.asarray(late_m - ranges_m - line @ unknowns[2:4])

    def fit_from(lat: float, lon: float, *alt_m: float) -> tuple[Array, Array, Array]:
        clock = np.linalg.lstsq(line, misfits_m(np.array([lat, lon, 0.0, 0.0])), rcond=None)[0]
        how = {"loss": "soft_l1", "f_scale": _SCATTER_M, "x_scale": "jac", "max_nfev": 40}
        fit = least_squares(misfits_m, [lat, lon, *clock, *alt_m], **how)
        return fit.x, np.abs(fit.fun), fit.jac

    x, y, z = echoes["claim"].mean(axis=0)
    middle = np.degrees([np.arctan2(z, np.hypot(x, y)), np.arctan2(y, x)])
    fits = fit_from(place["lat"], place["lon"]), fit_from(*middle)
    (lat, lon, *_), misfit_m, slopes = min(fits, key=lambda fit: np.median(fit[1]))
    if np.quantile(misfit_m, 0.75) > _SCATTER_M or abs(lat) > 90:
        return Audition(Finding.UNSTEADY)
    (*_, found_m), _, free_slopes = fit_from(lat, lon, place["alt_m"])
    # An aircraft's claims err together, so each counts once.
    per_aircraft = len(echoes) / len(np.unique(echoes["aircraft"]))
    variances = np.linalg.pinv(slopes.T @ slopes).diagonal()[:2] * per_aircraft
    scatter_m = max(1.5 * np.median(misfit_m), 100.0)
    sigma_m = scatter_m * _METRES_PER_DEGREE
    # What a metre of height does to the misfits that the other unknowns could not.
    leverage = abs(np.linalg.qr(free_slopes).R[-1, -1]) / np.sqrt(per_aircraft)
    error_m = abs(found_m - place["alt_m"])
    is_refuted = error_m > WRONG_HEIGHT_M and error_m * leverage > 3 * scatter_m
    height_m = float(found_m) if is_refuted and _LOWEST_M < found_m < _HIGHEST_M else None
    radius_m = 2.5 * sigma_m * np.sqrt(variances @ [1.0, np.cos(np.radians(lat)) ** 2])
    listed = np.array([[place[axis] for axis in "xyz"]])
    if _ranges_m(listed, lat, lon, place["alt_m"])[0] > max(_MISPLACED_M, radius_m):
        site = Surveyed(float(lat), float((lon + 180) % 360 - 180), float(radius_m))
        return Audition(Finding.MISPLACED, site, height_m)
    finding = Finding.AGREES if radius_m < 5 * _MISPLACED_M else Finding.TOO_FEW
    return Audition(finding, None, height_m)


def _ranges_m(points: Array, lat: float, lon: float, alt_m: float) -> Array:
    (site,) = make_sites([""], lat, lon, alt_m).places
    return np.asarray(np.linalg.norm(points - [site[axis] for axis in "xyz"], axis=1))


def _echoes(samples: Samples, rows: Array, clocks: Array) -> Array:
    messages, copies = samples
    of = np.repeat(np.arange(len(messages)), messages["count"])
    believed = (messages["hearers"] >= 2) & (messages["standing"] & (DOUBTED | HEIGHTLESS) == 0)
    own = np.flatnonzero(np.isin(copies["receiver"], rows) & believed[of])
    usable = (copies["flags"] & HEARSAY == 0) & (clocks["island"][copies["receiver"]] != 0)
    timer = np.full(len(messages), -1)  # one proven copy of each
    timer[of[usable]] = np.flatnonzero(usable)
    message, timing = messages[of[own]], copies[timer[of[own]]]
    clock, echoes = clocks[timing["receiver"]], np.zeros(len(own), _ECHO)
    echoes["time"], echoes["aircraft"] = message["time"], message["aircraft"]
    echoes["receiver"], echoes["reading_s"] = copies["receiver"][own], copies["reading_s"][own]
    echoes["claim"] = np.column_stack([message[axis] for axis in "xyz"])
    flight_m = np.linalg.norm(echoes["claim"].T - [clock[axis] for axis in "xyz"], axis=0)
    arrival_s = clock["island_s"] + (timing["reading_s"] - clock["reading_s"]) * clock["rate"]
    echoes["sent_m"] = np.where(timer[of[own]] >= 0, LIGHT_M_S * arrival_s - flight_m, np.nan)
    echoes["island"] = clock["island"]
    return echoes
