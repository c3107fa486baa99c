"""How often aircraft with no fix or an incident are placed, and how well.

    python benchmarks/tracks.py [--seeds 201 202 203] [CASE...]
    python benchmarks/tracks.py --real crowd_30_min.csv         # sensors.csv is beside it

A case is `jamming`'s world with two aircraft in five turning. Tune on seeds below 200. In the real
recording, three aircraft at a time send type code 0 after their first messages, as the rest teach.
"""

import argparse
from collections.abc import Iterable, Iterator
from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow as pa
from rich.console import Console
from rich.table import Table

from skywatch.base.jit import Array, kernel
from skywatch.base.records import join
from skywatch.core.engine.tables import track_table
from skywatch.core.intake.frames import big_endian
from skywatch.core.model.model import Model
from skywatch.core.model.sites import Sites, make_sites
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.evaluation.added_spoofs import RealRecording
from skywatch.testbed.evaluation.tracks import Span, grade
from skywatch.testbed.locards import read_sensors, read_sets
from skywatch.testbed.simulator.scenario import (
    JUMPS,
    SCENARIOS,
    Attack,
    Jamming,
    Loss,
    Scenario,
    Spoof,
)
from skywatch.testbed.simulator.simulation import START, Simulation
from skywatch.testbed.simulator.squitter import write_frame

_NO_FIX = replace(SCENARIOS["no-fix"], turning=0.4, duration_s=330, other_frames=1)
_COAST = replace(
    _NO_FIX, receivers=14, coast_km=1200, aircraft=160, jamming=Jamming(aircraft=30, no_fix=1)
)
CASES = {
    "no-fix": _NO_FIX,
    "spoofed": replace(_NO_FIX, jamming=Jamming()),
    "reduced": replace(_NO_FIX, reduce_s=1),
    "no-altitude": replace(_NO_FIX, losses=(Loss.NOTHING,)),
    "nudged": replace(_NO_FIX, jamming=Jamming(JUMPS[1])),
    "false-altitude": replace(_NO_FIX, jamming=Jamming(Attack(Spoof.ALTITUDE, 5))),
    "careless": replace(_NO_FIX, rounded=1, vague=1 / 6, wrong_heights=0.75),
    "sick": replace(_NO_FIX, faults_per_hour=12.5, liars=0.03, misplaced=0.05, merged=0.01),
    "coast": _COAST,
    "unkind-coast": replace(_COAST, hardships=("slips", "warming", "echoes", "sites")),
    "warming-coast": replace(_COAST, hardships=("warming",), clock_wander=3),
    "town": replace(
        _NO_FIX, receivers=12, town_km=4, aircraft=100, jamming=Jamming(aircraft=20, no_fix=1)
    ),
}
_AT_A_TIME, _HONEST_FIRST = 3, 20


def track(sites: Sites, frames: Iterable[Array]) -> tuple[pa.Table, dict[int, float]]:
    """The points, and when each aircraft's first incident opened."""
    tables, opened = [], dict[int, float]()
    for outcome in Pipeline(Model.blank(sites)).run(frames):
        tables += [track_table(outcome)] if len(outcome.tracks) else []
        for change in outcome.incidents:
            opened.setdefault(int(change.aircraft, 16), change.issued)
    return pa.concat_tables([track_table(), *tables]), opened


def simulated(scenario: Scenario) -> tuple[Array, Array]:
    simulation, sent = Simulation(scenario), []

    def frames() -> Iterator[Array]:
        for second in simulation:
            sent.append(simulation.sent.copy())
            sent[-1]["time"] += simulation.start
            yield second.frames

    points, opened = track(make_sites(*simulation.listed), frames())
    spans = [Span(*each) for each in simulation.outages]
    spans += [
        Span(e.aircraft, opened[e.aircraft], e.end)
        for e in simulation.episodes
        if e.aircraft in opened
    ]
    return grade(points, spans, join(sent))


def real(path: Path) -> Iterator[tuple[Array, Array]]:
    sites, sent = read_sensors(path.with_name("sensors.csv")).sites, RealRecording(path).sent(START)
    addresses = np.unique(sent["aircraft"])
    runs = len(addresses) // _AT_A_TIME
    for run in range(runs):
        frames, spans = join([*read_sets([path], sites.ids, START)]), []
        for address in addresses[run::runs].tolist():
            times = sent["time"][sent["aircraft"] == address]
            spans.append(Span(address, times[:_HONEST_FIRST][-1], times[-1]))
            _remove_claims(frames, address, spans[-1].onset)
        yield grade(track(sites, [frames])[0], spans, sent)


@kernel
def _remove_claims(frames: Array, address: int, since: float) -> None:
    for frame in frames:
        head, body = big_endian(frame.data, 0, 4), big_endian(frame.data, 4, 11)
        if head & 0xFFFFFF == address and frame.server_time > since:
            write_frame(frame, head, body & 0xFFF << 36, 0)


def report(title: str, runs: Iterable[tuple[Array, Array]]) -> None:
    windows, points = map(np.concatenate, zip(*runs, strict=True))
    heads = "hearers", "windows", "with a point", "error 50%", "95%", "99%", "inside", "radius 50%"
    table = Table(*heads, "with velocity", "its error 95%", title=title, box=None)
    for name, least, most in (("2", 2, 2), ("3", 3, 3), ("4", 4, 4), ("5+", 5, 9999)):
        counts = windows["points"][(windows["hearers"] >= least) & (windows["hearers"] <= most)]
        own = points[(points["hearers"] >= least) & (points["hearers"] <= most)]
        cells = [name, str(len(counts)), f"{np.count_nonzero(counts) / max(len(counts), 1):.1%}"]
        if len(own):
            cells += [f"{each:.0f} m" for each in np.percentile(own["error_m"], [50, 95, 99])]
            cells += [f"{np.mean(own['error_m'] <= own['radius_m']):.1%}"]
            cells += [f"{np.median(own['radius_m']):.0f} m"]
        if len(known := own["velocity_error_m_s"][np.isfinite(own["velocity_error_m_s"])]):
            cells += [f"{len(known) / len(own):.1%}", f"{np.percentile(known, 95):.0f} m/s"]
        table.add_row(*cells)
    Console(width=120).print(table)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--seeds", nargs="+", type=int, default=[201, 202, 203])
    parser.add_argument("--real", type=Path, help="a LocaRDS recording, in place of the cases")
    arguments = parser.parse_args()
    if arguments.real:
        report(arguments.real.name, real(arguments.real))
    for case in arguments.cases or (() if arguments.real else CASES):
        worlds = (replace(CASES[case], seed=seed, world_seed=seed) for seed in arguments.seeds)
        report(case, map(simulated, worlds))
