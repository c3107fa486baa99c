"""Whether a feed is what its entry says: one radio of its own, at the listed site.

These tests read every sampled copy, hearsay too, so a receiver that they set aside returns by
itself once it is mended. What it hears can suggest that its site was written with a slip, and
arrival times have the last word on that, in `trials`. Until they speak, `loudness` can clear it.
"""

import itertools
import math
from typing import Final

import numpy as np

from skywatch.base.cache import LINE, offset_of, prefetch
from skywatch.base.geo import EQUATOR_RADIUS_M, Point, distance_m, dot
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.engine.copies import DOUBLED
from skywatch.core.engine.judging.fingerprint.tally import LEVEL_DB
from skywatch.core.engine.samples import DOUBTED
from skywatch.core.learning.ahead import soon_after
from skywatch.core.learning.clocks.tracks import rounding_m2
from skywatch.core.learning.radios import nearness
from skywatch.core.learning.radios.nearness import NEARNESS, NO_SLIP, SLIPS
from skywatch.core.learning.radios.trials import CASE, FAR_APART_M, Finding
from skywatch.core.model.radios import RadioState
from skywatch.core.model.sites import make_sites
from skywatch.core.model.zones import NO_ZONE, ZoneKind, zone_at

_EXCHANGED: Final = 3  # the first of the slips in which the coordinates are
_SLIP_SURE, _SLIP_MOST = 3.0, 12.0
_NEARER_SLIP: Final = 0.25  # still for the listed site, whose traffic may all be on one side
_SAME_M: Final = 5e3  # such a slip is left to the clocks' fit of the site
_RECOUNT_S: Final = 20.0  # an aircraft speaks to a site once in this time
_MOST_COMPARED: Final = 16  # copies of one message, each with every other
_TWIN_SURE, _TWIN_MOST = 12.0, 20.0
_DOUBLING_SURE, _DOUBLING_MEMORY = 0.05, 300.0  # a share of its copies, and how many
_FLYING_M_S: Final = 30.0  # a slower aircraft may send the same bytes twice

IDENTITY: Final = np.dtype(
    [
        ("trial", CASE),
        ("nearness", NEARNESS),
        ("meant", "f8", (SLIPS, 3)),  # the sites that a slip of the pen would turn into its own
        ("reach_m", "f8"),  # what the site's height adds to the horizon
        ("counted", "i8"),  # a bit for each aircraft that has lately spoken to the site
        ("counted_at", "f8"),
        ("slip_case", "f4"),
        ("slip_state", "i4"),  # the `RadioState` that the case is for
        ("changes", "i4"),  # of the image on trial. After two, a misfit may be at the wrong one.
        ("plausible", "f4"),  # aircraft that were in reach of both the listed site and a slip
        ("twin_case", "f4"),
        ("twin", "i4"),  # the earlier receiver whose copies it seems to repeat
        ("last_signal", "i4"),
        ("doubling", "f4"),  # the running share of its copies that it also sent at another level
        ("state", "i4"),  # the `RadioState` that sets it aside, or 0
        ("hearings", "i4"),  # that `loudness` has given it
        ("timed", "?"),  # it has given a counter, so a trial can speak for it
        ("accused", "?"),  # of a slip, by reach alone
        ("loud_as_listed", "?"),  # a hearing has cleared it of that
    ],
    align=True,
)
_COUNTED_AT: Final = offset_of(IDENTITY, "counted")


def start(places: Array, radios: Array) -> Array:
    """A saved finding stands until traffic contradicts it, but a twin has to be found again."""
    rows = np.zeros(len(places), IDENTITY)
    lat, lon = places["lat"], places["lon"]
    pairs = np.array([lat, lon]), np.where(np.abs(lon) <= 90, (lon, lat), (lat, lon))
    writings = itertools.product(pairs, (1, -1), (1, -1))
    listed, *meant = (
        _points(north * pair[0], east * pair[1], places["alt_m"]) for pair, north, east in writings
    )
    rows["meant"] = np.stack(meant, axis=1)
    rows["reach_m"] = 4120 * np.sqrt(np.maximum(places["alt_m"], 0.0)) + 50e3
    apart_m = np.linalg.norm(rows["meant"] - listed[:, None], axis=2)
    apart_m[apart_m < _SAME_M] = np.inf
    nearest, trial = apart_m.argmin(axis=1), rows["trial"]
    trial["sites"] = np.stack([listed, rows["meant"][np.arange(len(rows)), nearest]], axis=1)
    trial["rounding_m"] = np.sqrt(rounding_m2(places, 0.1))
    trial["due"] = np.where(apart_m.min(axis=1) < FAR_APART_M, 0.0, np.inf)
    slipped = np.isin(radios["state"], (RadioState.SWAPPED, RadioState.MIRRORED))
    trusted = radios["state"] == RadioState.TRUSTED
    rows["slip_case"] = _SLIP_SURE * slipped - _SLIP_MOST * trusted
    rows["nearness"]["settled"] = trusted
    kind = np.where(nearest < _EXCHANGED, RadioState.MIRRORED, RadioState.SWAPPED)
    rows["slip_state"] = np.where(slipped, radios["state"], kind)
    return rows


def _points(lat: Array, lon: Array, alt_m: Array) -> Array:
    places = make_sites([""] * len(lat), lat, lon, alt_m).places
    return np.column_stack([places[axis] for axis in "xyz"])


@kernel
def note(rows: Array, messages: Array, copies: Array, zones: Array) -> None:
    for index, message in enumerate(messages):
        coming = soon_after(messages, index)
        for copy in copies[coming.first : coming.first + coming.count]:
            prefetch(rows[copy.receiver], _COUNTED_AT, _COUNTED_AT + 2 * LINE)
        own = copies[message.first : message.first + message.count]
        _note_doubles(rows, message, own)
        for copy in own:
            row = rows[copy.receiver]
            row.timed |= not math.isnan(copy.reading_s)
            if len(own) <= _MOST_COMPARED:
                _compare_copies(row, copy, own)
            if copy.signal and not row.nearness.settled:
                _compare_levels(row, message, LEVEL_DB[copy.signal])
            if row.slip_case <= -_SLIP_MOST:  # settled for good, since a row's site never changes
                continue
            if abs(message.time - row.counted_at) > _RECOUNT_S:
                row.counted, row.counted_at = 0, message.time
            if not row.counted >> (message.aircraft % 61) & 1:
                row.counted |= 1 << (message.aircraft % 61)
                _compare_sites(row, message, zones, rows, own)


@inner
def _note_doubles(rows: Array, message: Record, copies: Array) -> None:
    """Two radios under one UUID give a message twice. If most hearers do, it was sent twice."""
    velocity = float(message.velocity[0]), float(message.velocity[1]), float(message.velocity[2])
    doubles = 0
    for copy in copies:
        doubles += copy.flags & DOUBLED != 0
    flying = dot(velocity, velocity) > _FLYING_M_S**2 and not message.standing & DOUBTED
    if flying and len(copies) > 2:
        for copy in copies:
            row, doubled = (
                rows[copy.receiver],
                copy.flags & DOUBLED != 0 and 3 * doubles <= len(copies),
            )
            row.doubling += (doubled - row.doubling) / _DOUBLING_MEMORY


@inner
def _compare_levels(row: Record, message: Record, level_db: float) -> None:
    if nearness.is_new(row.nearness, message.aircraft, message.time):
        claim = float(message.x), float(message.y), float(message.z)
        nearness.add(row.nearness, level_db, claim, _reach_m(row, claim), _listed(row), row.meant)


@inner
def _reach_m(row: Record, claim: Point) -> float:
    return float(row.reach_m + 4120.0 * math.sqrt(max(_height_m(claim), 300.0)))


@inner
def _compare_sites(row: Record, message: Record, zones: Array, rows: Array, copies: Array) -> None:
    """An aircraft speaks for another site only if it is out of reach of the listed one.

    Those in reach of both settle it for the listed one, unless something is against that. So later
    spoofing cannot unseat a site that stands close to its image. A mirror image that is near is
    left to arrival times, its own or its fellow hearers', since a spoof can easily reach it.
    """
    claim = float(message.x), float(message.y), float(message.z)
    listed = _listed(row)
    slip = 0
    for other in range(1, SLIPS):
        if distance_m(claim, _meant(row, other)) < distance_m(claim, _meant(row, slip)):
            slip = other
    meant = _meant(row, slip)
    reach_m = _reach_m(row, claim)
    listed_m, meant_m = distance_m(claim, listed), distance_m(claim, meant)
    apart_m = distance_m(listed, meant)
    if meant_m < reach_m and apart_m > _SAME_M:
        _call_trial(row, slip)
    if max(listed_m, meant_m) < reach_m:
        row.plausible += 1.0 if listed_m <= meant_m else _NEARER_SLIP
        if row.plausible >= _SLIP_MOST and row.slip_case <= 0.0:
            row.slip_case = -_SLIP_MOST
        return
    lean = int(meant_m < reach_m) - 2 * int(listed_m < reach_m)
    if lean > 0 and zone_at(zones, ZoneKind.SPOT.value, claim, message.time) != NO_ZONE:
        return
    if lean > 0 and slip < _EXCHANGED and apart_m < FAR_APART_M and not _among_images(rows, copies):
        row.counted &= ~(1 << (message.aircraft % 61))
        return
    weight = _SLIP_SURE if apart_m > FAR_APART_M else 1.0
    case = row.slip_case + weight * lean
    row.slip_case = min(max(case, -_SLIP_MOST), _SLIP_MOST)


@inner
def _among_images(rows: Array, copies: Array) -> bool:
    images = 0
    for copy in copies:
        images += rows[copy.receiver].trial.finding == Finding.IMAGE.value
    return 3 * images >= len(copies)


@inner
def _call_trial(row: Record, slip: int) -> None:
    trial = row.trial
    row.changes = min(row.changes + (distance_m(_image(row), _meant(row, slip)) > _SAME_M), 2)
    trial.sites[1, 0], trial.sites[1, 1], trial.sites[1, 2] = _meant(row, slip)
    row.slip_state = RadioState.MIRRORED.value if slip < _EXCHANGED else RadioState.SWAPPED.value
    if trial.due == np.inf and trial.finding == Finding.NONE.value:
        trial.due = 0.0


@inner
def _listed(row: Record) -> Point:
    return row.trial.sites[0, 0], row.trial.sites[0, 1], row.trial.sites[0, 2]


@inner
def _image(row: Record) -> Point:
    return row.trial.sites[1, 0], row.trial.sites[1, 1], row.trial.sites[1, 2]


@inner
def _meant(row: Record, slip: int) -> Point:
    return row.meant[slip, 0], row.meant[slip, 1], row.meant[slip, 2]


@inner
def _height_m(point: Point) -> float:
    radius2 = dot(point, point)
    return math.sqrt(radius2) - EQUATOR_RADIUS_M * (1.0 - 0.003353 * point[2] * point[2] / radius2)


@inner
def _compare_copies(row: Record, copy: Record, copies: Array) -> None:
    """Two radios seldom give one message the same level, and never the same counter."""
    support = -0.25
    telling = copy.signal != row.last_signal  # some feeds give every frame one level
    for other in copies:
        if other.receiver < copy.receiver:
            same_counter, same_level = (
                other.reading_s == copy.reading_s,
                other.signal == copy.signal,
            )
            if (same_counter or (same_level and telling)) and row.twin_case <= 0.0:
                row.twin = other.receiver
            if other.receiver == row.twin:
                support = 4.0 if same_counter else 1.0 * telling if same_level else -3.0
    row.twin_case = min(max(row.twin_case + support, 0.0), _TWIN_MOST)
    row.last_signal = copy.signal


@kernel
def end_round(rows: Array, radios: Array) -> None:
    """Write each finding over the state in `radios`. It lasts until its case is half gone."""
    for receiver in range(len(rows)):
        row, state = rows[receiver], 0
        bar = _bar(row, RadioState.DUPLICATE.value)
        if row.twin_case >= _TWIN_SURE * bar or row.doubling >= _DOUBLING_SURE * bar:
            state = RadioState.DUPLICATE.value
        if _has_slipped(row):
            state = row.slip_state
        row.state, row.doubling = state, min(row.doubling, 2.0 * _DOUBLING_SURE)
        radios[receiver].state = state or radios[receiver].state


@inner
def _has_slipped(row: Record) -> bool:
    """A mere misfit clears only a lone, near image. At a far one, a second mistake is likelier."""
    finding = row.trial.finding
    near = distance_m(_listed(row), _image(row)) < FAR_APART_M and row.changes < 2
    sure = finding in (Finding.IMAGE.value, Finding.SHIFTED.value)
    tried = sure or (near and finding != Finding.NONE.value)
    bar = _bar(row, row.slip_state)
    row.accused = not tried and row.slip_case >= _SLIP_SURE * bar
    if not (row.accused or row.nearness.settled) and finding == Finding.NONE.value:
        slip = nearness.slip_of(row.nearness, bar)
        if slip == NO_SLIP and not row.timed:
            slip = nearness.only_slip_in_reach(row.nearness, _EXCHANGED)
        if slip != NO_SLIP:
            row.accused = True
            _call_trial(row, slip)
    return bool(finding == Finding.IMAGE.value or (row.accused and not row.loud_as_listed))


@inner
def _bar(row: Record, state: int) -> float:
    return 0.5 if row.state == state else 1.0
