"""One run of a scenario, a second at a time."""

import math
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, Final, NamedTuple

import numpy as np
from msgspec.structs import replace

from skywatch.base.jit import Array
from skywatch.core.intake.records import FRAME
from skywatch.offline.files.overlap import ahead
from skywatch.testbed.simulator import feeds
from skywatch.testbed.simulator.attacks import Episode, Outage, Spoofer
from skywatch.testbed.simulator.crowd import Flaw, make_crowd, place
from skywatch.testbed.simulator.earth import towards
from skywatch.testbed.simulator.faults import plan_faults
from skywatch.testbed.simulator.flight import MESSAGE
from skywatch.testbed.simulator.hardships import inflict
from skywatch.testbed.simulator.hearing import Channel, Sky, sky_of
from skywatch.testbed.simulator.interference import Interference
from skywatch.testbed.simulator.look_alikes import LookAlikes
from skywatch.testbed.simulator.mishaps import Mishaps
from skywatch.testbed.simulator.reducing import reduced
from skywatch.testbed.simulator.scenario import Scenario
from skywatch.testbed.simulator.sources import TrueSource
from skywatch.testbed.simulator.spells import Chronicle, TrueSpell
from skywatch.testbed.simulator.traffic import Traffic
from skywatch.testbed.simulator.world import make_world, operator_regions

START = 1_790_000_000.0
DRAIN_S: Final = 20  # longer than any feed's delay
_BANDS_A_THREAD: Final = 3  # of receivers, since some bands are far busier than others


class Second(NamedTuple):
    until: float  # every frame with an earlier `server_time` has now been given
    frames: Array  # FRAME, in the server's order; `id` is the row number in the run
    messages: Array  # MESSAGE: those sent in this second, heard or not, in the order sent


class Simulation:
    """Iterate over it once. Its times are Unix seconds, counted from `start`.

    With `part=(i, n)` it gives only the frames of every nth receiver from the ith. They are the
    frames of the whole run, but `id` and the messages' `copies` count this part alone. `start`
    may be set anew until iteration begins. The number of `threads` changes no bit.
    """

    def __init__(
        self,
        scenario: Scenario,
        start: float = START,
        part: tuple[int, int] = (0, 1),
        threads: int = 1,
    ) -> None:
        self.scenario, self.start = scenario, start
        self._world = make_world(scenario)
        self._radios = make_crowd(scenario, self._world)
        hardships = inflict(scenario, self._radios[: len(self._world.site_lat)])
        self.receivers: Array = self._radios[: len(self._world.site_lat)].copy()
        """RADIO rows: the truth about each receiver as the run starts."""
        self.ids = [f"rx{row:05d}" for row in range(len(self.receivers))]
        self._faults = plan_faults(scenario, self.receivers, hardships)
        self._radios["next_fault"] = np.searchsorted(
            self._faults["receiver"], np.arange(len(self._radios))
        )
        self._rows = np.flatnonzero(self._radios["receiver"] % part[1] == part[0])
        self.feeding: Array = self._rows[self._rows < len(self.ids)]
        """The receivers in this part."""
        self._moving = np.flatnonzero(self._radios["flaw"] == Flaw.MOVING)
        bands = np.array_split(self._rows, 1 + (threads - 1) * _BANDS_A_THREAD)
        self._channels = [Channel(self._radios, rows, scenario.fading_db) for rows in bands]
        self._map = ThreadPoolExecutor(threads).map if threads > 1 else map
        self._ahead: Callable[[Iterator[Any]], Iterator[Any]] = ahead if threads > 1 else iter
        self._traffic = Traffic(scenario, self._world)
        self._spoofer = Spoofer(scenario, self._world, self._traffic)
        self._mishaps = Mishaps(scenario, self._traffic)
        self._look_alikes = LookAlikes(scenario, self._traffic)
        self._interference = Interference(scenario, self._traffic, self._spoofer)
        self._chronicle = Chronicle(self._traffic.flights)
        self.sent: Array = np.zeros(0, MESSAGE)
        """The latest second's messages and other frames, in seconds from `start`."""

    @property
    def listed(self) -> tuple[list[str], Array, Array, Array]:
        """Ids, latitudes, longitudes and heights as the volunteers gave them."""
        rows = self.receivers
        return self.ids, rows["listed_lat"], rows["listed_lon"], rows["listed_alt_m"]

    @property
    def radios(self) -> Array:
        """RADIO rows as they stand at the end of the latest second."""
        return self._radios

    @property
    def uuids(self) -> list[str]:
        """They follow from the world's seed, so they are no secret."""
        rng = np.random.default_rng([self.scenario.world_seed, 6])
        return [str(uuid.UUID(bytes=rng.bytes(16), version=4)) for _ in self.ids]

    @property
    def operators(self) -> dict[str, Any]:
        scenario = self.scenario
        return operator_regions(
            self._world.box, scenario.operators, worldwide=scenario.worldwide > 0
        )

    @property
    def faults(self) -> Array:
        """Every FAULT of the run, in the order that they strike."""
        faults = self._faults[np.argsort(self._faults["time"])]
        faults["time"] += self.start
        return faults

    @property
    def episodes(self) -> list[Episode]:
        """Those begun so far. A message's `episode` is an index into this list."""
        return [
            episode._replace(onset=episode.onset + self.start, end=episode.end + self.start)
            for episode in self._spoofer.episodes
        ]

    @property
    def outages(self) -> list[Outage]:
        """Those that a jammer has caused so far, or will within its `spread_s`."""
        return [
            Outage(aircraft, onset + self.start, end + self.start)
            for aircraft, onset, end in self._spoofer.outages
        ]

    @property
    def sources(self) -> list[TrueSource]:
        return [each.truth(self.start) for each in self._interference.transmitters]

    @property
    def spells(self) -> list[TrueSpell]:
        """Those begun so far, whatever caused them."""
        return [
            replace(
                each, since=each.since + self.start, until=each.until and each.until + self.start
            )
            for each in self._chronicle.spells
        ]

    def __iter__(self) -> Iterator[Second]:
        waiting = nothing = np.zeros(0, FRAME)
        given, sent = 0, self._ahead(map(self._send, range(self.scenario.duration_s)))
        for from_s in range(self.scenario.duration_s + DRAIN_S):
            if from_s < self.scenario.duration_s:
                messages, fresh = self._hear(from_s, *next(sent))
            elif len(waiting):
                messages, fresh = np.zeros(0, MESSAGE), nothing
                self.sent = messages
            else:
                return
            frames, waiting = feeds.arrive(waiting, fresh, float(from_s))
            frames["id"] = np.arange(given, given := given + len(frames))
            frames["server_time"] += self.start
            messages["time"] += self.start
            messages["first_seen"] += self.start
            yield Second(self.start + from_s + 1, frames, messages)

    def _send(self, from_s: int) -> tuple[Array, Sky]:
        """This depends on nothing that is heard, so it can run ahead."""
        self._spoofer.second(from_s)
        self._traffic.replace_landed(from_s)
        if self.scenario.siege:
            self._spoofer.besiege(self.scenario.siege, from_s)
        self._mishaps.second(from_s)
        self._look_alikes.second(from_s)
        self._interference.second(from_s)
        self._chronicle.second(from_s)
        return (messages := self._traffic.second(from_s)), sky_of(messages)

    def _hear(self, from_s: int, messages: Array, sky: Sky) -> tuple[Array, Array]:
        if len(self._moving):  # round a ring road, at 15 m/s
            centres = self._radios["lat"][self._moving], self._radios["lon"][self._moving]
            place(self._radios, self._moving, *towards(*centres, from_s / 600 % math.tau, 9000.0))
        report = partial(self._report, messages, sky, from_s)
        bands = [band.view(np.uint8) for band in self._map(report, self._channels)]  # for speed
        frames = (np.concatenate(bands) if len(bands) > 1 else bands[0]).view(FRAME)
        feeds.count_copies(frames, messages)
        self.sent = messages
        return messages.compress(~messages["other"]), frames

    def _report(self, messages: Array, sky: Sky, from_s: int, channel: Channel) -> Array:
        scenario, heard = self.scenario, channel.hear(sky)
        if scenario.reduce_s:
            heard = reduced(*heard, messages, scenario.reduce_s)
        return feeds.report(
            *heard,
            messages,
            self._radios,
            channel.rows,
            self._faults,
            float(from_s),
            float(self.start),
            float(scenario.other_frames),
        )
