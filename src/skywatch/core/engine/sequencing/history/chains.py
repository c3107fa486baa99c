"""An aircraft's judged messages, as chains of pages.

There are three chains, so that what one feeder invents cannot push out what the crowd heard.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.jit import inner
from skywatch.base.rows import Rows
from skywatch.core.engine.outcome import COARSEST_CLEAN_KM, Verdict, VerdictRow
from skywatch.core.engine.sequencing import pools
from skywatch.core.engine.sequencing.context import Sky, Work
from skywatch.core.engine.sequencing.history import pages as paging
from skywatch.core.engine.sequencing.history.pages import Cursor, Entry, Page
from skywatch.core.engine.sequencing.records import NONE, Aircraft

KEPT_S: Final = 600.0

NUMBERED: Final = 0
"""The messages that took a `seq` in their own right, in order."""
LATE: Final = 1
"""Late messages that the track or a second receiver bears out."""
DOUBTFUL: Final = 2
"""Other late messages, and outvoted ones."""

_MOST_PAGES: Final = 340  # room for several aircraft on one address
_MOST_DOUBTFUL_PAGES: Final = 32  # one aircraft's ten minutes, twice over
_USUAL_PAGES: Final = 12
_MOST_READ: Final = 4096  # one aircraft's half hour
_FEWEST_READ, _READ_PER_S = 400, 8.0  # more are of many aircraft, and show no path
MOST_ENTRIES: Final = _MOST_READ + paging.MOST_ENTRIES

# An entry's `standing`. Each one from CLEAN up stands for one of these resolutions.
UNDECODED, DECODED, SUSPECT, CLEAN = range(4)
RESOLUTIONS_KM: Final = np.append(np.round(0.5 * 2.0 ** (np.arange(14) / 2), 2), COARSEST_CLEAN_KM)

_BODY: Final = (1 << 56) - 1


@inner
def key_of(head: int, body: int) -> int:
    return int(np.int64(head) >> 24 << 56 | np.int64(body))


@inner
def body_of(key: int) -> int:
    return key & _BODY


@inner
def remember(
    sky: Sky,
    aircraft: Aircraft,
    chain: int,
    verdict: VerdictRow,
    time: float,
    now: float,
    entry: Entry,
) -> None:
    """Add a message by its first verdict. `entry` is scratch space.

    `time` is its best estimate. For one that is not numbered in its own right `now` stands in.
    """
    cursor = aircraft.cursors[chain]
    entry.key = key_of(verdict.head, verdict.body)
    entry.time = time if chain == NUMBERED else now
    entry.seq = 0 if verdict.late else verdict.seq
    entry.decided = verdict.verdict != Verdict.INSUFFICIENT_COVERAGE.value
    entry.standing = _standing(verdict, cursor.standing) if chain == NUMBERED else UNDECODED
    entry.lat, entry.lon = cursor.lat, cursor.lon
    if entry.standing and max(abs(verdict.lat - entry.lat), abs(verdict.lon - entry.lon)) > 1.0:
        entry.lat, entry.lon = math.floor(verdict.lat + 0.5), math.floor(verdict.lon + 0.5)
    newest = aircraft.pages[chain]
    if newest == NONE or not paging.has_room(sky.pages[newest]):
        index = pools.take(sky.spare_pages)
        paging.start(sky.pages, index, aircraft.cursors, chain, time)
        sky.pages[index].older, aircraft.pages[chain] = newest, index
        sky.pages[index].serial = aircraft.pages_begun = aircraft.pages_begun + 1
        trusted = chain != DOUBTFUL and aircraft.corroborated
        most = _MOST_PAGES if trusted else _MOST_DOUBTFUL_PAGES
        sky.pages[index].filtered = _trim(sky, index, sky.aging[0] - KEPT_S, most) > _USUAL_PAGES
    page = sky.pages[aircraft.pages[chain]]
    paging.write(page, cursor, entry)
    page.written = aircraft.last_judged = now
    aircraft.judged_until = max(aircraft.judged_until, verdict.time)


@inner
def forget(sky: Sky, aircraft: Aircraft) -> None:
    for chain in range(len(aircraft.pages)):
        _free(sky, aircraft.pages[chain])
        aircraft.pages[chain] = NONE


@inner
def look_up(
    pages: Rows[Page],
    aircraft: Aircraft,
    key: int,
    since: float,
    every: bool,
    cursors: Rows[Cursor],
    found: Rows[Entry],
) -> int:
    """Put the judged messages that had these bytes in `found`, and return their count. Unless
    `every` one is wanted, some may be left out if any is found.

    One that was not numbered in its own right is given no `seq`.
    """
    count, bookmark = 0, aircraft.bookmark
    for chain, newest in enumerate(aircraft.pages):
        index = newest
        while index != NONE and pages[index].written >= since:
            page, before = pages[index], count
            if paging.may_hold(page, key):
                at_once = not every and paging.search_on(
                    page, key, bookmark, cursors, found[count:]
                )
                count += (
                    1 if at_once else paging.search(page, key, bookmark, cursors, found[count:])
                )
                for entry in found[before : count * (chain != NUMBERED)]:
                    entry.seq = 0
                if at_once:
                    return count
            index = page.older
    return count


@inner
def read_numbered(
    pages: Rows[Page], aircraft: Aircraft, since: float, until: float, work: Work
) -> int:
    """Fill the end of `work.entries`, from a message before this span to one after it, or with the
    last of those if they are many. Returns where they begin."""
    count, index, ends = 0, aircraft.pages[NUMBERED], -math.inf
    while index != NONE and pages[index].older != NONE:
        if pages[pages[index].older].began < until + 1.0:
            break
        index = pages[index].older
    while index != NONE:
        page = pages[index]
        count, ends = count + int(page.count), max(ends, page.began)
        paging.read(page, work.cursor, work.entries[len(work.entries) - count :])
        most = min(_FEWEST_READ + _READ_PER_S * (ends - page.began), _MOST_READ)
        index = page.older if page.began + 1.0 > since and count < most else NONE
    return len(work.entries) - count


@inner
def _standing(verdict: VerdictRow, before: int) -> int:
    """It keeps its value where it can, since a change costs four bytes."""
    if math.isnan(verdict.lat):
        return UNDECODED
    if verdict.verdict == Verdict.SUSPECT.value:
        return SUSPECT
    if verdict.verdict != Verdict.CLEAN.value:
        return max(int(np.int64(before)), DECODED)
    standing = CLEAN
    for resolution_km in RESOLUTIONS_KM[:-1]:
        standing += resolution_km < verdict.resolution_km
    return standing + (before == standing + 1)


@inner
def _trim(sky: Sky, index: int, since: float, most: int) -> int:
    """Returns how many pages are left."""
    page, count = sky.pages[index], 1
    while count < most and page.older != NONE and sky.pages[page.older].written >= since:
        page, count = sky.pages[page.older], count + 1
    _free(sky, page.older)
    page.older = NONE
    return count


@inner
def _free(sky: Sky, index: int) -> None:
    while index != NONE:
        pools.give(sky.spare_pages, index)
        index = sky.pages[index].older
