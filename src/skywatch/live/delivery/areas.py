"""Which incidents are one attack.

Being near one another is not enough, or unrelated spoofs would chain across a busy region. Two
incidents that are suspect at the same time are linked if either:

- they are heard within a spoofer's reach, and claim one place or are out by one offset;
- they are among several within that reach that creep off on one bearing;
- they froze in one instant; or
- they are among a burst of incidents that began together in one area.

Among the many aircraft of an event, a few will share a sign with any stranger. So an incident that
began at another time must share it with a good part of those in its reach. And if most of a
large event are spoofed in one manner, it must not be known to differ.

An incident with no such link still joins an event whose aircraft surround it, unless it began
before them or what is known of it sets it apart. It never joins two events together.
journal/area-events.md has the figures.
"""

from collections import Counter
from collections.abc import Collection, Mapping

import numpy as np
import scipy  # its parts load when first used, which spares the nodes that only read alerts

from skywatch.base.jit import Array
from skywatch.live.delivery.manners import BURST_S, CREEP_S, LARGE, Manners
from skywatch.live.delivery.stories import (
    SPOT_KM,
    Story,
    length,
    shared_spot,
)

QUIET_S = 90.0
"""A suspect aircraft has an alert each minute, so one with none for this long is not suspect."""
REACH_KM = 400.0
"""The radio horizon of an airliner."""
NEAR_KM = 200.0
"""About as well as who heard an aircraft can place it when no clock is usable."""
BURST_INCIDENTS = 4
INSTANT_S, INSTANT_KM = 0.75, 500.0
"""Messages are at most 0.6 s apart. A burst this sharp may be as wide as a spoofer is heard."""
ONE_WAY_RADIANS, ONE_WAY_INCIDENTS = 0.15, 3
GOOD_PART = 0.25


def linked(
    stories: Mapping[str, Story], events: Mapping[str, str], moved: Collection[str]
) -> list[list[str]]:
    """Groups of two or more incidents, now that those in `moved` have opened or moved.

    `events` names the event of each incident that has one. Its members stay in one group.
    """
    names, firsts = [*stories], dict[str, int]()
    leaders = np.array([firsts.setdefault(events.get(n, n), row) for row, n in enumerate(names)])
    scene = _Scene([*stories.values()], leaders)
    movers = [row for row, name in enumerate(names) if name in moved]
    links = {row: leaders[scene.related(row)] for row in movers}
    labels = _components(leaders, links)
    alone = np.bincount(labels)[labels] == 1
    stirred = np.logical_or.reduce([*map(scene.around, movers)]) if alone.any() else alone
    for row in np.flatnonzero(alone & stirred).tolist():
        for label, count in Counter(labels[scene.surrounding(row, ~alone)].tolist()).most_common(1):
            if count >= LARGE:
                labels[row] = label
    groups: dict[int, list[str]] = {}
    for name, label in zip(names, labels.tolist(), strict=True):
        groups.setdefault(label, []).append(name)
    return [group for group in groups.values() if len(group) > 1]


class _Scene:
    """The incidents, as columns. A comparison with something unknown is false."""

    def __init__(self, stories: list[Story], events: Array) -> None:
        """`events` numbers each incident's event. One that has none is an event by itself."""
        manners = Manners(stories)
        self.events, self.began, self.crept = events, manners.began, manners.crept
        self.frozen, self.struck, last = manners.frozen, manners.first.heard, manners.last
        self.seen = np.array([story.latest.last_suspect for story in stories])
        self.heard, self.claims, self.shifts = last.heard, last.claims, last.shifts
        self.radius_km, self.offset_km = last.radius_km, last.km
        large = np.flatnonzero(np.bincount(events) >= LARGE).tolist()
        self._unlike = {event: manners.likeness(events == event).unlike for event in large}
        has_way = self.crept & (self.radius_km < 1.5 * self.offset_km)
        self.ways = self.shifts / np.where(has_way, self.offset_km, np.nan)[:, None]

    def around(self, row: int, reach_km: float = NEAR_KM) -> Array:
        return np.asarray(
            (length(self.heard - self.heard[row]) <= reach_km)
            & (abs(self.seen - self.seen[row]) <= QUIET_S)
        )

    def surrounding(self, row: int, among: Array) -> Array:
        """Those nearby that may be of its attack, though no sign shows it."""
        near = self.around(row) & among & (self.crept == self.crept[row])
        near &= ~self._set_apart(row)
        near &= self.began <= self.began[row] + (CREEP_S if self.crept[row] else BURST_S)
        # Then a shared place or offset would have shown.
        placed = self.radius_km[row] <= self.offset_km[row] / 4 and not self.crept[row]
        if placed or np.isnan(self.offset_km[row]) or not near.any():
            return np.zeros(len(near), bool)
        return np.asarray(near & (not shared_spot(self.claims[near], self.heard[near])))

    def related(self, row: int) -> Array:
        offset_km = np.minimum(self.offset_km, self.offset_km[row])
        # Neighbours that are slightly out claim nearly one place too, so the offset must dwarf it.
        one_spot = length(self.claims - self.claims[row]) <= np.minimum(SPOT_KM, offset_km / 4)
        one_shift = (length(self.shifts - self.shifts[row]) <= offset_km / 16) & (
            np.maximum(self.radius_km, self.radius_km[row]) <= offset_km / 4
        )
        burst_s = np.where(self.crept & self.crept[row], CREEP_S, BURST_S)
        apart = self._set_apart(row)
        together = ~apart & (abs(self.began - self.began[row]) <= burst_s)
        burst = together & (length(self.struck - self.struck[row]) <= NEAR_KM)
        instant = self.around(row, INSTANT_KM) & (abs(self.began - self.began[row]) <= INSTANT_S)
        in_reach = self.around(row, REACH_KM)
        one_way = in_reach & (length(self.ways - self.ways[row]) <= ONE_WAY_RADIANS)
        alike = (one_spot | one_shift) & in_reach | _if_many(one_way, ONE_WAY_INCIDENTS)
        found = alike & (together | self._is_usual(row, alike, in_reach, self.events))
        found |= _if_many(burst, BURST_INCIDENTS) | _if_many(instant, BURST_INCIDENTS)
        found |= instant & self.frozen & self.frozen[row]
        return np.asarray(found & ~apart)

    def _set_apart(self, row: int) -> Array:
        """Those that began at another time, where either is unlike the other's event."""
        apart = np.zeros(len(self.events), bool)
        for event, unlike in self._unlike.items():
            apart |= unlike if self.events[row] == event else (self.events == event) & unlike[row]
        return np.asarray(apart & (abs(self.began - self.began[row]) > BURST_S))

    @staticmethod
    def _is_usual(row: int, alike: Array, in_reach: Array, events: Array) -> Array:
        """For each incident: whether enough of its event is like this row to link the two.

        They must be a good part of the larger of their events, as far as that is in reach.
        """
        like, near = (np.bincount(events, each, len(events))[events] for each in (alike, in_reach))
        return np.asarray(like >= GOOD_PART * np.maximum(near, near[row]))


def _if_many(chosen: Array, least: int) -> Array:
    return np.asarray(chosen & (chosen.sum() >= least))


def _components(leaders: Array, links: Mapping[int, Array]) -> Array:
    starts = np.repeat(leaders[[*links]], [*map(len, links.values())])
    ends = np.concatenate([*links.values()])
    graph = scipy.sparse.coo_array(
        (np.ones(len(ends), bool), (starts, ends)), shape=(len(leaders), len(leaders))
    )
    return np.asarray(scipy.sparse.csgraph.connected_components(graph, directed=False)[1][leaders])
