"""Measures the figures of docs/detection, fingerprint, calibration, tracks and second-look again.

    python benchmarks/figures.py crowd_30_min.csv figures/ --jobs 16

It takes a LocaRDS recording, as real_timing.py does, and leaves a report for each case in the
folder. `summary.txt` has the rows and totals of docs/detection.md. The cost of tracks in a cluster
is left to `skywatch bench`.
"""

import json
import os
import subprocess
import sys
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
from rich.console import Console
from rich.table import Table

from skywatch.cli._paths import EXISTING_FILE, FOLDER
from skywatch.testbed.evaluation.report import shown

_ROOT = Path(__file__).parents[1]
_REAL_SEEDS = 320
_LONG_WORLDS = {"everyday": 6, "rounded-surveyed": 3, "careless-surveyed": 3}
_WORLDS = {  # of each case of detection.py, the slowest first
    **_LONG_WORLDS,
    **dict.fromkeys(("poor-thin", "poor-coast"), 8),
    **dict.fromkeys(("honest", "sick", "siege"), 2),
    "no-clocks": 1,
    "jamming-drag": 3,
    "forgers": 16,
    **dict.fromkeys(("coast-8", "coast-14", "coast-22"), 5),
    **dict.fromkeys(("outages", "dead-calibrators", "stalls", "town", "shifted-3km"), 2),
    **dict.fromkeys(("jamming", "altitude", "lagging-shard"), 1),
}
_TRACKS = ("no-fix", "spoofed", "reduced", "coast")
_GROSS = ("--km", 5, 20, 200)
_SECOND_LOOKS = {
    "plain": (),
    "flicker": (*_GROSS, "--flicker", 1, 4),
    "useless-clocks": ("clocks=useless", *_GROSS),
    "missing-clocks": ("clocks=missing", *_GROSS),
}
_SUMMED = ("honest_flight_hours", "false", "false_and_confirmed", "clean_100_km_out")
_COLUMNS = (
    *("heard", "in_5_s_share", "in_30_s_share", "median_s", "true_confirmed_share", "clean_share"),
    *("median_resolution_km", "spoofed_clean_beyond_resolution_share", *_SUMMED),
)


def seeds(first: int, count: int, jobs: int = 1) -> list[object]:
    """The options that run so many seeds."""
    return ["--seeds", first, first + count - 1, "--jobs", jobs]


def commands(recording: Path, folder: Path, seed: int) -> dict[str, list[object]]:
    """All but real timing, the slowest first."""
    wanted: dict[str, list[object]] = {
        "fingerprint-odds": ["-m", "benchmarks.fingerprint_odds", *seeds(seed, 2, 2)],
        "tracks-real": ["benchmarks/tracks.py", "--real", recording],
    }
    for name, count in _WORLDS.items():
        chosen = seeds(seed, count, 3 if name in _LONG_WORLDS else 1)
        wanted[name] = ["benchmarks/detection.py", name, *chosen, "--json", folder / f"{name}.json"]
    for name, options in _SECOND_LOOKS.items():
        world = seed, seed + 2, "receivers=100", "aircraft=400"
        wanted[f"second-look-{name}"] = ["benchmarks/second_look.py", *world, *options]
    for name in _TRACKS:
        wanted[f"tracks-{name}"] = ["benchmarks/tracks.py", name, "--seeds", *range(seed, seed + 3)]
    return wanted | {"survey": ["benchmarks/survey.py", "careless", "--seeds", seed, seed]}


def summary(folder: Path, names: Iterable[str]) -> Table:
    """`forgers` is an attack, so the total of honest worlds leaves it out."""
    rows = {}
    for name in names:
        found = json.loads((folder / f"{name}.json").read_text())[name]
        rows[name] = found["incidents"] | found["honest"] | found["clean"]
        rows[name] |= found["all_episodes"].get("all", {})
    honest = [row for name, row in rows.items() if name != "forgers"]
    rows["all but forgers"] = {key: sum(row[key] for row in honest) for key in _SUMMED}
    table = Table("case", *(key.removesuffix("_share") for key in _COLUMNS), box=None)
    for name, row in rows.items():
        table.add_row(name, *(shown(key, row.get(key)) for key in _COLUMNS))
    return table


@click.command(help=__doc__)
@click.argument("recording", type=EXISTING_FILE)
@click.argument("folder", type=FOLDER)
@click.option("--seed", default=73000, help="The first of each case's.")
@click.option("--jobs", default=2, help="Cases at once. Some run three worlds, of 2 GB each.")
def main(recording: Path, folder: Path, seed: int, jobs: int) -> None:
    def run(name: str, arguments: list[object]) -> None:
        began, command = time.monotonic(), [sys.executable, *map(str, arguments)]
        with (folder / f"{name}.txt").open("w") as out:
            subprocess.run(command, cwd=_ROOT, stdout=out, check=True)
        click.echo(f"{out.name} took {time.monotonic() - began:.0f} s")

    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    folder.mkdir(parents=True, exist_ok=True)
    recording = recording.resolve()
    # It fills every core by itself, and compiles the engine for the rest.
    run("real-timing", ["benchmarks/real_timing.py", recording, *seeds(seed, _REAL_SEEDS, jobs)])
    wanted = commands(recording, folder.resolve(), seed)
    with ThreadPoolExecutor(jobs) as workers:
        runs = [workers.submit(run, *each) for each in wanted.items()]
    for each in runs:  # only now, so that one failure costs no other report
        each.result()
    with (folder / "summary.txt").open("w") as out:
        Console(file=out, width=240).print(summary(folder, _WORLDS))
    used = os.times()
    click.echo(f"{(used.children_user + used.children_system) / 60:.0f} core-minutes in all")


if __name__ == "__main__":
    main()
