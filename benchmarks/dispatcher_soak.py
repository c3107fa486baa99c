"""What the dispatcher's two loops cost, at the usual size and at ten times that along one axis.

    python -m benchmarks.dispatcher_soak [AXIS...]

They are given listings and alerts directly, in simulated time, and each case has a fresh process.
An alert waits for at most one turn of the alerts' loop, which includes encoding its step.
"""

import gc
import resource
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from itertools import pairwise
from multiprocessing import get_context
from typing import NamedTuple

import numpy as np
import scipy.spatial
import scipy.special  # noqa: F401 (the watcher loads these as it starts)
from msgspec.structs import replace

from skywatch.base.packing import pack, unpack
from skywatch.core.engine.outcome import Outcome
from skywatch.formats.steps import Position
from skywatch.live.delivery import steps
from skywatch.live.delivery.regions import Regions
from skywatch.live.delivery.watching import Findings
from tests.live.delivery.airspace import STEP_S, Airspace, Disc
from tests.live.delivery.outcomes import operator, outcome

_PARTS, _DAY_S = 3, 86_400


class Size(NamedTuple):
    aircraft: int = 2000
    victims: int = 100
    events: int = 1
    operators: int = 4
    lasts_s: int = 120
    days: int = 1
    effect: str = "no_fix"
    pulses: bool = False
    across_km: int = 3000


AXES: dict[str, tuple[Size, Size]] = {
    "aircraft": (Size(), Size(aircraft=20_000)),
    "jammed": (Size(10_000, 300), Size(10_000, 3000)),
    "spoofed": (Size(10_000, 300, effect="spoofed"), Size(10_000, 3000, effect="spoofed")),
    "events": (Size(10_000, 40, 4), Size(10_000, 400, 40)),
    "operators": (Size(operators=40), Size(operators=400)),
    "pulsing": tuple(Size(4000, 1000, lasts_s=s, pulses=True, across_km=1200) for s in (360, 3600)),
    "uptime": tuple(Size(500, 50, lasts_s=60, days=days, pulses=True) for days in (3, 30)),
}


class _Timed(Airspace):
    def __init__(self, size: Size) -> None:
        self.turns_s: dict[str, list[float]] = {"alerts": [], "watcher": []}
        self.step_bytes: list[int] = []
        edges = np.linspace(-30, 40, size.operators + 1)
        bands = enumerate(pairwise(edges))
        self._regions = Regions([operator(f"o{n}", west, 0, east, 89) for n, (west, east) in bands])
        super().__init__(size.aircraft, size.across_km)

    @contextmanager
    def _turn(self, loop: str) -> Iterator[None]:
        began = time.process_time()
        yield
        self.turns_s[loop].append(time.process_time() - began)

    def take(self, whole: Outcome, behind_s: float = 0.0) -> None:
        watching, alerting = self.dispatching.watching, self.dispatching.alerting
        for shard in range(_PARTS):
            names = "verdicts", "no_fix", "degraded", "fixed", "tracks", "incidents"
            tables = {name: getattr(whole, name)[shard::_PARTS].copy() for name in names}
            part = replace(whole, issued=(now := whole.issued + shard * STEP_S / _PARTS), **tables)
            routes = self._regions.route(part)
            with self._turn("watcher"):
                watching.take(part, routes)
                watching.group()
                if watching.reach(now, now):
                    watching.look()
                report = pack("findings/1", watching.findings())
            with self._turn("alerts"):
                alerting.learn(unpack("findings/1", report, Findings))
                alerting.take(part, routes)
                alerting.tell()
                step, number = alerting.step(now, Position(0, [])), len(self.step_bytes) + 1
                self.step_bytes.append(len(steps.encode(step, alerting.state, number)))


def _discs(sky: _Timed, size: Size) -> list[Disc]:
    grid = np.linspace(-1200, 1200, 7)
    middles = (grid[:, None] + 1j * grid).ravel()[: size.events] * (size.events > 1)
    each = size.victims // size.events
    return [Disc(at, np.sort(abs(sky.at - at))[each], size.effect) for at in middles]


def _day(sky: _Timed, size: Size, number: int) -> None:
    """Each has new aircraft. It is quiet but for one attack, and nothing is heard at night."""
    began, home = sky.now, sky.at.copy()
    sky._rows["aircraft"] = 1 + number * size.aircraft + np.arange(size.aircraft)
    sky.run(10)
    discs = _discs(sky, size)
    for step in range(round(size.lasts_s / STEP_S)):
        sky.discs = [] if size.pulses and step % 3 == 2 else discs
        sky.run(STEP_S)
    sky.discs = []
    sky.run(120)
    while size.days > 1 and sky.now < began + _DAY_S:
        sky.now += 1800
        sky.take(outcome(issued=sky.now))
    sky.at = home


def measure(size: Size) -> str:
    sky = _Timed(size)
    gc.freeze()
    gc.set_threshold(20_000)  # as a node does
    sky.km_s *= not size.pulses  # or the sky would empty within the hour
    before = _peak_mb()
    for number in range(size.days):
        _day(sky, size, number)
    loops = (
        f"{loop} {1000 * max(turns):4.0f} ms at most, {sum(turns):5.1f} s in all"
        for loop, turns in sky.turns_s.items()
    )
    return (
        f"{'; '.join(loops)}; {_peak_mb() - before:3.0f} MB more; "
        f"steps {max(sky.step_bytes) / 1e6:.2f} MB at most, {sum(sky.step_bytes) / 1e6:.1f} in all"
    )


def _peak_mb() -> float:
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024


if __name__ == "__main__":
    cases = [(axis, size) for axis in sys.argv[1:] or AXES for size in AXES[axis]]
    with ProcessPoolExecutor(2, get_context("spawn"), max_tasks_per_child=1) as workers:
        results = workers.map(measure, (size for _, size in cases))
        for place, ((axis, _), result) in enumerate(zip(cases, results, strict=True)):
            print(f"{axis:<9} x{10 ** (place % 2):<2} {result}", flush=True)
