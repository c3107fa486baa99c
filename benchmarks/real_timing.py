"""Measures detection on real timing: moves claims in a LocaRDS recording, and keeps its timestamps.

    python benchmarks/real_timing.py crowd_30_min.csv                  # sensors.csv is beside it
    python benchmarks/real_timing.py crowd_30_min.csv --seeds 0 0 --keep spoofed/
    python benchmarks/real_timing.py crowd_30_min.csv --cold 40 320    # starts during a drag

Each seed spoofs a few aircraft for two minutes each, and leaves the rest to teach the clocks. Tune
on seeds below 1000, and report on the default ones. A spoof is well heard if it has 20 messages in
its first 30 s, one of them with five hearers. A drag is timed from when it is 0.75 km out.

With `--cold`, each seed is 75 s from some time in that span, and its one drag is under way while
the clocks are learned. From 40 to 320 s, few aircraft join the northern receivers to the southern.

`--keep` leaves a folder for each seed: `recording.parquet` and `receivers.csv`, to score or to feed
to a cluster; `spoofs.json`, with times from the recording's start; and what `score` made of them.
"""

import json
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from typing import NamedTuple

import click
import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq
from rich.console import Console
from rich.table import Table

from skywatch.base.jit import Array
from skywatch.cli._paths import EXISTING_FILE, FOLDER
from skywatch.core.model.model import Model
from skywatch.offline.files.receivers import write_receivers
from skywatch.offline.files.recordings import read_frames
from skywatch.offline.files.writer import recording_writer
from skywatch.offline.pipeline import Pipeline
from skywatch.offline.results import write_results
from skywatch.testbed.evaluation.added_spoofs import OFFSETS, Found, RealRecording
from skywatch.testbed.locards import read_sensors, read_sets
from skywatch.testbed.simulator.simulation import START


class Run(NamedTuple):
    found: list[Found]
    false_incidents: list[str]
    error_km: Array  # of the true position, in each verdict on a spoofed aircraft that gives one
    radius_km: Array


def run(
    path: Path, kinds: list[str], cold: tuple[float, float] | None, keep: Path | None, seed: int
) -> Run:
    real, receivers = RealRecording(path), read_sensors(path.with_name("sensors.csv"))
    ids = receivers.sites.ids
    with tempfile.TemporaryDirectory() as scratch:
        folder = (keep or Path(scratch)) / str(seed)
        folder.mkdir(parents=True, exist_ok=True)
        if cold:
            spoofs = [real.write_cold_drag(folder / "set.csv", cold, seed)]
        else:
            spoofs = real.write_spoofed(folder / "set.csv", kinds, seed)
        listed = {"start": START, "spoofs": [spoof._asdict() for spoof in spoofs]}
        (folder / "spoofs.json").write_text(json.dumps(listed, indent=1) + "\n")
        write_receivers(folder / "receivers.csv", receivers)
        with recording_writer(folder / "recording.parquet", ids) as write:
            for frames in read_sets([folder / "set.csv"], ids, START):
                write(frames)
        recording = read_frames([folder / "recording.parquet"], ids)
        write_results(Pipeline(Model.blank(receivers.sites)).run(recording), folder, None)
        found, false = real.grade(spoofs, pq.read_table(folder / "alerts.parquet"), START)
        placed = pq.read_table(folder / "verdicts.parquet", filters=pc.field("true_lat").is_valid())
    errors, radii = [], []
    for spoof in spoofs:
        own = placed.filter(pc.field("aircraft") == spoof.aircraft)
        time, lat, lon = (own[name].to_numpy() for name in ("time", "true_lat", "true_lon"))
        errors.append(real.error_km(spoof.aircraft, time - START, lat, lon))
        radii.append(own["true_radius_km"].to_numpy())
    named = [f"seed {seed}: {alert['incident']} ({alert['confidence']})" for alert in false]
    return Run(found, named, np.concatenate(errors), np.concatenate(radii))


def detections(found: list[Found]) -> Table:
    table = Table("well heard", "spoofs", "in 5 s", "in 30 s", "while it lasts")
    for kind in OFFSETS:
        delays_s = [f.delay_s for f in found if f.spoof.kind == kind and f.spoof.well_heard]
        if delays_s:
            shares = [
                np.less_equal(delays_s, 5),
                np.less_equal(delays_s, 30),
                np.isfinite(delays_s),
            ]
            table.add_row(kind, str(len(delays_s)), *(f"{each.mean():.1%}" for each in shares))
    return table


@click.command(help=__doc__)
@click.argument("recording", type=EXISTING_FILE)
@click.option("--seeds", type=(int, int), default=(1000, 1127), help="The first and last.")
@click.option("--each", type=click.IntRange(1, 4), default=2, help="Spoofs of each kind in a run.")
@click.option("--cold", type=(float, float), help="Start during a drag, between these seconds.")
@click.option("--jobs", default=2, help="Runs at once.")
@click.option("--keep", type=FOLDER, help="Keep each seed's recording and results in this folder.")
def main(
    recording: Path,
    seeds: tuple[int, int],
    each: int,
    cold: tuple[float, float] | None,
    jobs: int,
    keep: Path | None,
) -> None:
    one = partial(run, recording, [*OFFSETS] * each, cold, keep)
    runs = [one(seeds[0])]  # compile once, for every job
    with ProcessPoolExecutor(jobs, get_context("spawn")) as workers:
        runs += workers.map(one, range(seeds[0] + 1, seeds[1] + 1))
    found = [spoof for done in runs for spoof in done.found]
    false = [incident for done in runs for incident in done.false_incidents]
    at_end = Counter(f.at_end["confidence"] for f in found if f.at_end)
    error_km = np.concatenate([done.error_km for done in runs])
    radius_km = np.concatenate([done.radius_km for done in runs])
    console = Console(soft_wrap=True)
    console.print(detections(found))
    console.print(
        f"Incidents that opened only as a spoof ended: {at_end['confirmed']} confirmed and "
        f"{at_end['unconfirmed']} unconfirmed, of {len(found)} spoofs"
    )
    console.print(
        f"True positions: {np.median(error_km):.3f} km out at the median, with a radius of "
        f"{np.median(radius_km):.2f} km; {np.mean(error_km <= radius_km):.1%} are inside theirs"
    )
    console.print(f"False incidents: {len(false)}", "; ".join(false[:20]))


if __name__ == "__main__":
    main()
