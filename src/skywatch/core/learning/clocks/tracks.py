"""What is known of one clock: a line from its readings to island time, under a Kalman filter.

Times that are compared between receivers are in metres of light travel.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.geo import EQUATOR_RADIUS_M, LIGHT_M_S
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.learning.clocks.ties import TIES
from skywatch.core.learning.clocks.vantage import VANTAGE
from skywatch.core.model.clocks import SITE_FIELDS, Proof, first_share

VOUCHERS: Final = 3
"""So many different aircraft confirm a clock fully. Each is judged on the word of two more."""
FEWEST_VOUCHERS: Final = 2
"""So many confirm it coarsely. One alone agrees with whatever line it has taught."""

MAX_NOISE_M: Final = 500.0
USUAL_NOISE_M: Final = 70.0
MIN_NOISE_M: Final = 15.0
WANDER_M2_S3: Final = 0.05
"""The random walk of a rate. It gives 70 ns after 30 s, as a worse than average dongle shows."""

MOVED_M: Final = 200.0
"""An antenna that is moved less keeps its surveyed place, and the difference passes for noise."""
MOVED, MOVING = 0.15, 1.5
"""The values of `moves` above which a site has lately moved, and is taken to keep moving."""

FRESH_S: Final = 10.0
_IN_FEET: Final = 0.25  # of a listed height, one sigma. If it was typed in feet, 70% is error.
_LONGEST_WAIT_S: Final = 24.0
_NEWS_S: Final = 6.0  # in which a step gets into the model

TRACK = np.dtype(
    [
        # The line, as in CLOCK, and its covariance at the Unix time `anchored`.
        *((name, "f8") for name in ("reading_s", "island_s", "rate", "anchored", "x", "y", "z")),
        ("fit_m2", "f8"),  # the variance of a site that was searched for
        ("crept_m", "f8"),  # by which fits have shifted it since its last move
        ("site_m2", "f8", 4),  # as in CLOCK, but with nothing yet for want of a survey
        ("offset_m2", "f8"),
        ("cross_m2_s", "f8"),
        ("rate_m2_s2", "f8"),
        ("wander_m2_s3", "f8"),
        ("noise_m2", "f8"),
        ("since", "f8"),  # copies sent earlier belong to an older line
        ("island", "i8"),  # 0 without a line; larger islands have lower numbers
        ("published_island", "i8"),  # that of its clock as last published, which may outlast it
        ("link", "i8"),  # parent in a forest of the clocks that have lately agreed
        ("beside", "i8"),  # a member of the tree that it last agreed with
        ("findings", "i4"),  # of its site. Each outdates what surveys had learned of it.
        ("blur_m", "f4"),  # each way, while it awaits a survey among carelessly listed sites
        ("rival", "f4", 3),  # the place that the search found, if it is `disputed`
        ("proof", "u1"),  # of its site
        ("borne_out", "?"),  # a survey found nothing against its listing, nor its neighbours'
        ("disputed", "?"),  # a search has put its proven site elsewhere since the last survey
        ("strained", "?"),  # a survey has found that no site suits all its copies
        ("inherited", "?"),  # its line is another calibrator's, and no copy has dated it yet
        ("seasoned", "?"),  # its line is older than the forest
        # Its health.
        ("ties", TIES),
        ("vantage", VANTAGE),
        ("direct", "u4"),  # these two are as in CLOCK
        ("echoing", "u4"),
        ("slips", "f4"),  # lines lost, fading over an hour
        ("lined_s", "f4"),  # and the time for which it had one
        ("vouched", "f8", VOUCHERS),  # when each of `vouchers` last agreed, latest first
        ("vouchers", "u4", VOUCHERS),
        ("honest_by", "u4"),  # the later of them
        ("accuser", "u4"),  # the last aircraft that disagreed
        ("accused_m", "f8"),  # and by how much
        ("fixed", "f8"),  # when it last agreed on an aircraft that sound clocks placed alone
        ("honest", "f8", FEWEST_VOUCHERS),  # when two aircraft's own claims last bore it out
        ("watched", "f8"),  # the latest message that was checked
        ("early", "f8"),  # evidence, in nats, of a step either way or of nonsense
        ("late", "f8"),
        ("wild", "f8"),
        ("outliers", "f8"),  # running share of copies that were far out
        ("checks", "f8"),  # how many copies the noise has been learned from
        ("lag_m", "f8"),  # running mean of the corrections
        ("last_m", "f8"),  # the latest of them
        ("scatter_m2", "f8"),  # and their running variance
        ("faults", "f8"),  # recent lost lines, fading
        ("moves", "f8"),  # recent changes of site, fading
        ("failures", "i8"),  # fits refused in a row
        ("tries", "i8"),  # fits tried in this second
        ("due", "f8"),  # no new fit before this time
        ("framed", "u4"),  # an aircraft that it and another receiver have been mistiming
        ("framings", "i4"),  # in so many messages
        ("framing_since", "f8"),
        ("barred_until", "f8"),
        ("state", "u1"),  # as last published
        ("borders", "?"),  # it shared a message with a larger island in this second
        ("queued", "?"),
        # Its samples.
        ("prompted", "i8"),  # prompt copies, or a slow feed's, since the last publication
        ("sampled_s", "f4"),
        ("company", "f4"),  # running mean of its messages' hearers
        ("latest", "i8"),  # serial number of its last copy in the window
        ("heard", "f8"),
        ("share", "f8"),
    ],
    align=True,
)


def new_tracks(places: Array, first: int) -> Array:
    tracks = np.zeros(len(places), TRACK)
    for axis in "xyz":
        tracks[axis] = places[axis]
    tracks["site_m2"][:, 0] = tracks["site_m2"][:, 2] = rounding_m2(places, 0.01) / 2.0
    tracks["site_m2"][:, 3] = listed_height_m2(places)
    tracks["link"] = tracks["beside"] = first + np.arange(len(places))
    tracks["share"], tracks["wander_m2_s3"] = first_share(first + len(places)), WANDER_M2_S3
    tracks["since"] = tracks["heard"] = tracks["vouched"] = tracks["due"] = -np.inf
    return tracks


def listed_height_m2(places: Array) -> Array:
    return np.asarray((_IN_FEET * places["alt_m"]) ** 2)


def rounding_m2(places: Array, degrees: float) -> Array:
    """The variance of each site that seems rounded to this step, as volunteers do for privacy."""
    steps = np.stack([places["lat"], places["lon"]]) / degrees
    rounded = (np.abs(steps - steps.round()) < 1e-5).all(axis=0)
    step_m = math.radians(degrees) * EQUATOR_RADIUS_M
    return np.asarray(rounded * step_m**2 / 12.0 * (1.0 + np.cos(np.radians(places["lat"])) ** 2))


def points(rows: Array) -> Array:
    return np.column_stack([rows[axis] for axis in "xyz"])


def forget_lines(tracks: Array, receivers: Array, due: float = -np.inf) -> None:
    for name, value in {"island": 0, "failures": 0, "faults": 0, "outliers": 0, "due": due}.items():
        tracks[name][receivers] = value
    tracks["published_island"][receivers] = 0  # nor may they coast on


def keep_sites(tracks: Array, clocks: Array) -> None:
    """Take over the sites that traffic has confirmed. An outage moves no antenna."""
    rows = np.flatnonzero(clocks["proof"])
    for name in SITE_FIELDS:
        tracks[name][rows] = clocks[name][rows]
    tracks["fit_m2"][rows] = clocks["site_m2"][rows, 0] + clocks["site_m2"][rows, 2]


@inner
def site_error_m(track: Record) -> float:
    """One sigma, each way. A direction that no traffic has shown counts for little."""
    if track.borne_out:
        return 0.0
    ee, en, nn = track.site_m2[0], track.site_m2[1], track.site_m2[2]
    seen_m2 = 2.0 * max(ee * nn - en * en, 0.0) / (ee + nn + 1.0)
    return math.sqrt(max(seen_m2, track.blur_m * track.blur_m))


@inner
def line_variance_m2(track: Record, time: float) -> float:
    ahead_s = time - track.anchored
    growth = track.rate_m2_s2 + track.wander_m2_s3 * abs(ahead_s) / 3.0
    return float(track.offset_m2 + ahead_s * (2.0 * track.cross_m2_s + ahead_s * growth))


@inner
def correct(track: Record, time: float, late_m: float, variance_m2: float) -> None:
    """Take in a measurement that the line ran `late_m` late at this time."""
    if time > track.anchored:
        _advance(track, time)
    ahead_s = time - track.anchored
    with_offset = track.offset_m2 + ahead_s * track.cross_m2_s
    with_rate = track.cross_m2_s + ahead_s * track.rate_m2_s2
    total = with_offset + ahead_s * with_rate + variance_m2
    track.island_s -= with_offset / total * late_m / LIGHT_M_S
    track.rate -= with_rate / total * late_m / LIGHT_M_S
    track.offset_m2 -= with_offset * with_offset / total
    track.cross_m2_s -= with_offset * with_rate / total
    track.rate_m2_s2 -= with_rate * with_rate / total


@inner
def _advance(track: Record, time: float) -> None:
    step_s = time - track.anchored
    track.offset_m2 = line_variance_m2(track, time)
    track.cross_m2_s += step_s * (track.rate_m2_s2 + track.wander_m2_s3 * step_s / 2.0)
    track.rate_m2_s2 += track.wander_m2_s3 * step_s
    reading_s = track.reading_s + step_s
    track.island_s += (reading_s - track.reading_s) * track.rate
    track.reading_s, track.anchored = reading_s, time


@inner
def begin(track: Record, island: int, time: float, reading_s: float) -> None:
    """Begin a line. It is not published until new messages vouch for it."""
    track.island, track.anchored, track.reading_s = island, time, reading_s
    track.early = track.late = track.wild = track.lag_m = track.last_m = track.scatter_m2 = 0.0
    track.checks, track.seasoned, track.fixed = 8.0, False, -math.inf
    for place in range(VOUCHERS):
        track.vouchers[place], track.vouched[place] = 0, -math.inf
    track.honest[0] = track.honest[1] = -math.inf


@inner
def vouched_at(track: Record) -> float:
    """Up to when more than one aircraft has confirmed the line."""
    return float(track.vouched[FEWEST_VOUCHERS - 1])


@inner
def is_fresh(track: Record, now: float) -> bool:
    """Whether the line has been fully confirmed lately."""
    return bool(now - track.vouched[VOUCHERS - 1] < FRESH_S)


@inner
def note_move(track: Record, shift_m: float, fit_m2: float) -> None:
    """One change of site mends a wrong entry. Another soon after means that the site moves.

    A shift within the fits' errors only sharpens the last, but those that sharpen nothing add up.
    """
    track.crept_m = shift_m + track.crept_m * (2.0 * fit_m2 > track.fit_m2)
    if track.crept_m**2 > 16.0 * (fit_m2 + track.fit_m2):
        track.moves, track.crept_m = 2.0 * MOVING if track.moves > MOVED else 1.0, 0.0
    track.fit_m2, track.proof, track.findings = fit_m2, Proof.FOUND.value, track.findings + 1
    track.borne_out = False


@inner
def lose(track: Record, time: float) -> None:
    """Give up the line. The more often that happens, the longer the next must be seen to hold."""
    track.island, track.since = 0, time
    track.due = time + min(2.0 * 2.0**track.faults, _LONGEST_WAIT_S)
    track.faults, track.slips = track.faults + 1.0, track.slips + 1.0


@kernel
def lose_stepped(tracks: Array, radios: Array, now: float) -> None:
    """Give up the lines of counters that have just begun a new run.

    A second look's model also tells of runs that begin after its `now`.
    """
    for row, radio in enumerate(radios[: len(tracks)]):
        track = tracks[row]
        if track.island and max(now - _NEWS_S, track.since + _NEWS_S) < radio.zero_since <= now:
            track.published_island = 0
            lose(track, radio.zero_since)
