"""The clock calibrator: takes samples as they come, and publishes every clock once a second."""

from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.engine.samples import Training
from skywatch.core.learning.clocks import islands, succession, vantage
from skywatch.core.learning.clocks.acquire import acquire, new_scratch
from skywatch.core.learning.clocks.adjust import SEARCH, TERM, UNKNOWN, adjust
from skywatch.core.learning.clocks.bearings import Bearings
from skywatch.core.learning.clocks.coasting import carry_on
from skywatch.core.learning.clocks.health import age, report
from skywatch.core.learning.clocks.offsets import Surveyor
from skywatch.core.learning.clocks.sites import SiteSurveyor
from skywatch.core.learning.clocks.ties import TieHistory
from skywatch.core.learning.clocks.tracks import TRACK, keep_sites, lose_stepped, new_tracks
from skywatch.core.learning.clocks.watch import watch
from skywatch.core.learning.clocks.window import DISORDER_S, capacity, empty_window, store
from skywatch.core.learning.rounding import round_clocks
from skywatch.core.model.clocks import CLOCK
from skywatch.core.model.radios import unknown_radios
from skywatch.core.model.sites import Sites

_REBASE_EVERY_S: Final = 86_400.0
_SPLIT_EVERY_S: Final = 20.0
_LONGEST_SILENCE_S: Final = 12.0  # a large island's rates can be 12 m/s out
_SHORTEST_SILENCE_S: Final = 3.5  # a calibrator that is behind studies one second in three
_BATCH_S: Final = 1.2  # samples come a second's worth at a time, or less
_OUTLAST_SILENCE: Final = [
    "share",
    "findings",
    "direct",
    "echoing",
    "slips",
    "lined_s",
    "published_island",
    "reading_s",
    "anchored",
    "inherited",
]
"""The last three tell whether the counter of a coasting clock has restarted."""
_NO_CLOCKS: Final = np.zeros(0, CLOCK)


class ClockCalibrator:
    """Pure and deterministic. Of the `earlier` clocks it takes the sites, unless it `resume`s."""

    def __init__(self, sites: Sites, earlier: Array = _NO_CLOCKS) -> None:
        self._tracks: Array = np.zeros(0, TRACK)
        self._published: float | None = None
        self._clocks = earlier  # as last published
        self._radios = unknown_radios(0)
        self._unrebased_s = 0.0
        self._split_at = self._forget_at = -np.inf
        self._oldest = self._newest = 0.0  # when the samples in use were sent
        self._skipped_s = 0.0  # of the time since the last publication
        self._open_window(len(sites.ids))
        self._surveyor = Surveyor(len(sites.ids))
        self._tie_history, self._bearings = TieHistory(), Bearings()
        self._sites = SiteSurveyor()
        self.add_sites(sites)

    def resume(self, made: float) -> None:
        """Go on from the earlier clocks' lines too, which were published at this time."""
        succession.take_up(self._tracks, self._clocks, made)
        self._tie_history.take_up(self._tracks["ties"], made)
        self._surveyor.resume(self._tracks)
        self._oldest, self._newest = made - 2.0 * _LONGEST_SILENCE_S, made
        self._split_at = made + _LONGEST_SILENCE_S + _SPLIT_EVERY_S

    def add_sites(self, sites: Sites) -> None:
        """Take the whole list of sites, which may have grown."""
        known = len(self._tracks)
        self._places = sites.places
        self._tracks = np.append(self._tracks, new_tracks(sites.places[known:], known))
        keep_sites(self._tracks[known:], self._clocks[known:])
        self._surveyor.add_sites(sites.places)
        self._sites.add_sites(sites.places, self._tracks)
        self._bearings.add_sites(len(self._tracks))
        self._scratch = new_scratch(len(self._tracks))
        if capacity(len(self._tracks)) > len(self._window.copies):
            self._open_window(len(self._tracks))

    def note_steps(self, radios: Array) -> None:
        """Counters that step alike still nearly agree, so `watch` would be slow to see it."""
        self._radios = radios

    def observe(self, training: Training) -> None:
        for samples, prompt in (training.prompt, True), (training.settled, False):
            self._reach(float(samples.messages["time"].max(initial=self._newest)))
            store(self._window, self._tracks, *samples, prompt, self._oldest)

    def publish(self, now: float) -> Array:
        """Learn from what was observed since the last call. Returns a CLOCK for each site."""
        elapsed_s = 0.0 if self._published is None else max(now - self._published, 0.0)
        self._published = now
        self._rebase(elapsed_s)
        lose_stepped(self._tracks, self._radios, now)
        self._surveyor.survey(self._window, self._tracks, now)
        if now >= self._forget_at:
            vantage.forget_older(self._tracks["vantage"])
            self._forget_at = now + vantage.GENERATION_S
        self._tie_history.age(self._tracks["ties"], now)
        self._follow()
        self._sites.survey(self._window, self._tracks, now)
        self._bearings.review(self._tracks, now)
        due = np.zeros(len(self._tracks), np.bool_)
        age(self._tracks, now, elapsed_s, elapsed_s - self._skipped_s, due)
        self._skipped_s = 0.0
        self._acquire(np.flatnonzero(due), now)
        clocks = np.zeros(len(self._tracks), CLOCK)
        report(self._tracks, self._places, now, clocks)
        round_clocks(clocks, self._clocks)
        carry_on(self._tracks, self._clocks, now, clocks)
        self._clocks = clocks
        return clocks

    def _rebase(self, elapsed_s: float) -> None:
        """Keep island time small, where floats are fine-grained. It changes every line."""
        self._unrebased_s += elapsed_s
        if self._unrebased_s > _REBASE_EVERY_S:
            self._clocks = self._clocks.copy()  # a model holds the original
            for lines in self._tracks, self._clocks:
                lines["island_s"] -= self._unrebased_s
            self._unrebased_s = 0.0

    def _reach(self, newest: float) -> None:
        """Start afresh after a silence that the lines cannot bridge.

        The few that outlasted it would each seed a patch of one island, kilometres apart.
        """
        bridged_s = min((self._newest - self._oldest) / 2.0, _LONGEST_SILENCE_S)
        if newest - self._newest > max(bridged_s, _SHORTEST_SILENCE_S):
            kept = self._tracks[_OUTLAST_SILENCE]
            self._tracks, self._oldest = new_tracks(self._places, 0), newest - DISORDER_S
            self._tracks[_OUTLAST_SILENCE] = kept
            keep_sites(self._tracks, self._clocks)
            self._surveyor.restart()
        self._skipped_s += max(newest - self._newest - _BATCH_S, 0.0) * (self._newest > 0.0)
        self._newest = newest

    def _open_window(self, receivers: int) -> None:
        self._window = empty_window(receivers)
        self._terms = np.zeros(len(self._window.copies), TERM)
        self._checked = 0
        self._tracks["latest"] = 0

    def _follow(self) -> None:
        tracks, terms, unknowns = self._tracks, self._terms, np.zeros(len(self._tracks), UNKNOWN)
        count = watch(
            self._window,
            tracks,
            self._bearings.sectors,
            self._checked,
            self._scratch,
            terms,
            unknowns,
        )
        self._checked = int(self._window.written["messages"][0])
        adjust(tracks, terms[:count], unknowns, np.zeros(len(tracks), SEARCH))

    def _acquire(self, due: Array, now: float) -> None:
        tracks = self._tracks
        if now >= self._split_at:
            islands.split(tracks)
            self._split_at = now + _SPLIT_EVERY_S
        count = islands.renumber(tracks)
        # First where the last round stopped, so that an island grows and no rival is founded.
        due = due[np.lexsort((-tracks["prompted"][due], ~tracks["queued"][due]))]
        tracks["queued"] = False
        acquire(self._window, tracks, due, count + 1, now, self._scratch)
        islands.renumber(tracks)
