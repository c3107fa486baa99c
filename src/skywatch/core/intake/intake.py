"""Picks the receptions out of a tick's frames, and says how each feed is doing.

A frame's `receiver` numbers its feed. In a recording that is the receiver itself. An ingest node
gives each connection a feed of its own.
"""

from collections import deque
from collections.abc import Iterable

import numpy as np

from skywatch.base import edition
from skywatch.base.jit import Array
from skywatch.core.intake import fixes, lag, passes, stations
from skywatch.core.intake.feeds import FEED
from skywatch.core.intake.merging import RADIOS
from skywatch.core.intake.quarantine import Reason
from skywatch.core.intake.records import (
    RECEPTION,
    SQUITTER,
    UPTIME,
    Batch,
    joined,
)
from skywatch.core.intake.sightings import Sightings
from skywatch.core.intake.steadiness import find_steady

_SQUITTERS_TOLD = 1 << 17  # rows of a table by hash. Two that share a row are both told.
_FLOORS_KEPT_S = 5.0  # at least. A clock is mended in 2 s, unless its machine is cut off.


class Intake:
    """Pure: the result depends only on the calls made."""

    def __init__(self) -> None:
        self._feeds: Array = np.zeros(0, FEED)
        self._radios: Array = np.zeros(0, RADIOS)
        self._sightings = Sightings()
        self._told: Array = np.zeros(_SQUITTERS_TOLD, passes.TOLD)
        self._fixes = fixes.new_table()
        self._floors, self._floors_at = deque([np.zeros(0)], maxlen=2), 0.0

    def take(self, frames: Array, now: float) -> Batch:
        """Take the FRAMEs that the server saw since the last call, in order, up to `now`."""
        return self.take_parts([frames], now)

    def take_parts(self, parts: Iterable[Array], now: float) -> Batch:
        """The same, but in parts that share no feed. Each may overwrite the one before."""
        if now > self._floors_at + _FLOORS_KEPT_S:
            tracks, self._floors_at = self._feeds["track"], now
            self._floors.append(np.where(tracks["epoch"], tracks["floor"], np.inf))
        batches = [self._pick(frames, now) for frames in parts]
        uptimes = np.zeros(len(self._feeds), UPTIME)
        told = passes.tell_spans(self._feeds, float(now), uptimes)
        batch = batches[0] if len(batches) == 1 else joined(batches)
        return batch._replace(uptimes=uptimes[:told].copy())

    def _pick(self, frames: Array, now: float) -> Batch:
        notes = np.empty(len(frames), passes.NOTE)
        keeps_nacp = edition.in_force >= 3  # engine 5 would take those frames for a lost fix
        count, feeds, positions, identifications, others = passes.classify(
            frames, notes, self._fixes, self._feeds, keeps_nacp
        )
        notes = notes[:count]
        self._make_room(feeds)
        receptions, squitters = np.zeros(positions, RECEPTION), np.zeros(identifications, SQUITTER)
        unplaced = np.zeros(others, RECEPTION)
        # Two passes, since the last frame of a flush shows how long the first one waited.
        seen, done = self._sightings, 0
        seen.tidy(self._feeds, now)
        while True:
            done = passes.follow_feeds(
                frames, notes, done, self._feeds, self._radios, seen.table, seen.regions, seen.used
            )
            if done == count:
                break
            seen.repack(self._feeds)
        named, kept = passes.pick(
            frames, notes, self._feeds, self._told, receptions, squitters, unplaced
        )
        return Batch(receptions, np.zeros(0, UPTIME), squitters[:named], unplaced[:kept].copy())

    def reconnected(self, feed: int, now: float) -> None:
        """Start a new span. The clock is kept until it proves new, so a resent backlog shows."""
        self._make_room(feed + 1)
        self._feeds["pace"]["since"][feed], self._feeds["connected"][feed] = 0.0, now
        self._feeds["connections"][feed : feed + 1] += 1
        orderly_from = self._feeds["track"]["orderly_from"]
        orderly_from[feed] = max(orderly_from[feed], now + passes.YOUNG_S)

    def set_probation(self, on_probation: Array) -> None:
        """For every feed. What such a one sends changes nothing of what is kept from the others."""
        self._make_room(len(on_probation))
        self._feeds["on_probation"][: len(on_probation)] = on_probation

    def interrupted(self) -> None:
        """Start a new span for every feed."""
        self._feeds["pace"]["since"] = 0.0

    def clock_stepped(self, step_s: float, has_leapt: bool = False) -> None:
        """The server's clock was behind by this much, so floors that fell meanwhile rise again.

        If cluster time itself has leapt, it always was, and they all rise.
        """
        if has_leapt:
            self._floors = deque([np.zeros(0)], maxlen=2)
        floors, before = self._feeds["track"]["floor"], np.full(len(self._feeds), np.inf)
        before[: len(self._floors[0])] = self._floors[0]
        floors[:] = np.clip(before, floors, floors + step_s)

    def are_new(self, feeds: Array, since: float) -> Array:
        """Which of these feeds' clocks got their present floors after this time."""
        return np.asarray(self._feeds["track"]["adopted"][feeds] >= since)

    def are_live(self, feeds: Array, now: float) -> Array:
        """Which of these feeds have just sent a frame that was not a backlog."""
        return np.asarray(self._feeds["live"][feeds] > now - lag.LIVE_S)

    def steady(self, now: float) -> Array:
        """For every feed, whether its counter will date its frames if they are read a tick late."""
        steady = np.empty(len(self._feeds), bool)
        find_steady(self._feeds, now, steady)
        return steady

    def addresses_met(self, feeds: list[int] | slice) -> Array:
        """How many addresses each of these feeds has ever taken into view."""
        return np.asarray(self._feeds["seen"]["met"][feeds])

    def conditions(self, feeds: Array, now: float) -> tuple[Array, Array]:
        """Each feed's Reason for quarantine, and the seconds since its last position.

        That is NaN if it has sent none on this connection.
        """
        quarantine, heard = self._feeds["quarantine"][feeds], self._feeds["seen"]["time"][feeds]
        has_sent = heard > self._feeds["connected"][feeds] - lag.LIVE_S
        silent_s = np.where(has_sent, np.maximum(now - heard, 0.0), np.nan)
        return quarantine["reason"] * (quarantine["until"] > now), silent_s

    def activity(self) -> tuple[Array, Array]:
        """Of every feed: when it connected, and a count of its positions that wraps."""
        return self._feeds["connected"], self._feeds["positions"]

    def quarantined(self) -> dict[int, Reason]:
        """Every feed that has ever been, with its latest reason."""
        reasons = self._feeds["quarantine"]["reason"]
        return {feed: Reason(reasons[feed]) for feed in np.flatnonzero(reasons).tolist()}

    def quarantined_at(self, now: float) -> list[tuple[int, float, Reason]]:
        """Each feed that is, until when, and why."""
        quarantines = self._feeds["quarantine"]
        feeds = np.flatnonzero(quarantines["until"] > now)
        rows = zip(feeds.tolist(), quarantines[feeds].tolist(), strict=True)
        return [(feed, until, Reason(reason)) for feed, (until, reason) in rows]

    def quarantine(self, feeds: list[int], until: float, reason: Reason) -> None:
        for feed in feeds:
            self._feeds["quarantine"][feed] = until, reason

    def describe(self, feeds: Array, now: float) -> Array:
        """A STATION for each of these feeds."""
        described = np.zeros(len(feeds), stations.STATION)
        stations.describe(self._feeds, feeds, now, described)
        return described

    def compare(self, feeds: Array, others: Array, now: float) -> None:
        """Quarantine those of these feeds that keep differing from their receivers' STATIONs."""
        seen = self._sightings
        stations.compare(self._feeds, seen.table, seen.regions, feeds, others, now)

    def _make_room(self, feeds: int) -> None:
        if feeds > len(self._feeds):
            more = feeds + feeds // 8 - len(self._feeds)
            self._feeds = np.append(self._feeds, np.zeros(more, FEED))
            self._radios = np.append(self._radios, np.zeros(more, RADIOS), axis=0)
            self._sightings.add_feeds(more)
