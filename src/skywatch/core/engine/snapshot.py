"""The engine's whole state as plain arrays, from which any set of its aircraft can be restored."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from skywatch.base.jit import Array, kernel
from skywatch.core.engine.copies import COPY
from skywatch.core.engine.episodes import EPISODE
from skywatch.core.engine.judging.records import Sky
from skywatch.core.engine.roster import Roster
from skywatch.core.engine.sequencing import pools
from skywatch.core.engine.sequencing.history.pages import PAGE
from skywatch.core.engine.sequencing.identity import memos
from skywatch.core.engine.sequencing.records import MESSAGE, NONE
from skywatch.core.engine.tracking.records import FOLLOWED, PURSUIT

Keep = Callable[[Array], Array]
"""Takes aircraft addresses, and returns a mask of those to keep."""


class Snapshot(NamedTuple):
    engine: str  # the version that wrote it. Any other can use only the carryover.
    carryover: Array  # CARRYOVER: the aircraft below, in order
    departed: Array  # DEPARTED: every other address ever heard
    spans: Array
    aircraft: Array
    due: Array
    has_track: Array  # by aircraft and 0 or 1
    tracks: Array
    messages: Array  # each aircraft's in turn, newest first
    copies: Array  # each message's in turn, in order of arrival
    pages: Array  # each aircraft's chains in turn, newest first
    memos: Array  # in no order
    followed: Array = np.zeros(0, FOLLOWED)  # tracking's, by address
    tags: Array = np.zeros(0, np.uint32)  # of the copies
    pursued: Array = np.zeros(0, PURSUIT)
    episodes: Array = np.zeros(0, EPISODE)


def take(roster: Roster, engine: str, spans: Array, now: float) -> Snapshot:
    sky = roster.sky
    slots = np.flatnonzero(sky.addresses != NONE)
    messages, pages = np.empty(roster.open_messages, MESSAGE), np.empty(roster.written_pages, PAGE)
    aircraft = np.take(sky.aircraft, slots)
    count = _flatten(sky, aircraft, messages, pages)
    copies, tags = np.empty(count, COPY), np.empty(count, sky.tags.dtype)
    _flatten_copies(sky, messages, copies, tags)
    has_track = sky.tracks["generation"][slots] != 0
    rows, columns = np.nonzero(has_track)
    tracks = np.take(np.ravel(sky.tracks), 2 * slots[rows] + columns)
    return Snapshot(
        engine, roster.carryover(), roster.departed.rows(), spans.copy(), aircraft, sky.due[slots],
        has_track, tracks, messages, copies, pages, memos.current(sky.memos, now), tags=tags,
    )  # fmt: skip


def restore(roster: Roster, snapshot: Snapshot, keep: Keep) -> None:
    kept = keep(snapshot.carryover["aircraft"])
    departed = snapshot.departed[keep(snapshot.departed["aircraft"])]
    roster.departed.note(departed["aircraft"], departed["next_seq"])
    pages = snapshot.pages.compress(np.repeat(kept, snapshot.aircraft["pages"].sum(axis=1)))
    roster.reserve_pages(len(pages))
    kept_messages = np.repeat(kept, snapshot.aircraft["open"])
    messages = snapshot.messages[kept_messages]
    kept_copies = np.repeat(kept_messages, snapshot.messages["count"])
    copies, tags = snapshot.copies[kept_copies], snapshot.tags[kept_copies]
    slots = roster.admit(snapshot.carryover["aircraft"][kept])
    roster.reserve(len(messages), pools.most_rows(len(messages), len(copies)))
    roster.sweep_memos(0.0, snapshot.memos.compress(keep(memos.addresses_of(snapshot.memos))))
    sky = roster.sky
    sky.aircraft[slots], sky.due[slots] = snapshot.aircraft[kept], snapshot.due[kept]
    rows, columns = np.nonzero(snapshot.has_track[kept])
    sky.tracks[slots[rows], columns] = snapshot.tracks[kept[np.nonzero(snapshot.has_track)[0]]]
    _link(sky, slots, messages, copies, tags)
    _link_pages(sky, slots, pages)


@kernel
def _flatten(sky: Sky, fleet: Array, messages: Array, pages: Array) -> int:
    """In these copies of the aircraft's rows, the links to pages become counts of them.

    Returns how many copies the messages have.
    """
    message_count = page_count = copy_count = 0
    for aircraft in fleet:
        index, aircraft.newest = aircraft.newest, 0
        while index != NONE:
            messages[message_count] = sky.messages[index]
            copy_count += sky.messages[index].count
            message_count, index = message_count + 1, sky.messages[index].older
        for chain, newest in enumerate(aircraft.pages):
            index, first = newest, page_count
            while index != NONE:
                pages[page_count] = sky.pages[index]
                index, pages[page_count].older = sky.pages[index].older, 0
                page_count += 1
            aircraft.pages[chain] = page_count - first
    return copy_count


@kernel
def _flatten_copies(sky: Sky, messages: Array, copies: Array, tags: Array) -> None:
    count = 0
    for message in messages:
        for row in range(message.copies, message.copies + message.count):
            copies[count], tags[count], count = sky.copies[row], sky.tags[row], count + 1
        message.older = message.copies = 0  # links pack badly


@kernel
def _link_pages(sky: Sky, slots: Array, pages: Array) -> None:
    end = 0
    for slot in slots:
        chains = sky.aircraft[slot].pages
        for chain, count in enumerate(chains):
            end, chains[chain] = end + count, NONE
            for place in range(end - 1, end - count - 1, -1):
                index = pools.take(sky.spare_pages)
                sky.pages[index] = pages[place]
                sky.pages[index].older, chains[chain] = chains[chain], index


@kernel
def _link(sky: Sky, slots: Array, messages: Array, copies: Array, tags: Array) -> None:
    """The reverse of `_flatten`, from the far end, so that each row links to the one before."""
    message_count, copy_count = len(messages), len(copies)
    for place in range(len(slots) - 1, -1, -1):
        aircraft = sky.aircraft[slots[place]]
        aircraft.newest = NONE
        for _ in range(aircraft.open):
            message_count -= 1
            index = pools.take(sky.spare_messages)
            sky.messages[index] = messages[message_count]
            message, count = sky.messages[index], messages[message_count].count
            message.older, aircraft.newest, message.count = aircraft.newest, index, 0
            copy_count -= count
            for row in range(copy_count, copy_count + count):
                sky.copies[pools.add_copy(sky, message, tags[row])] = copies[row]
