"""The headline figures of detection, on seeds of your choice, for this checkout or an earlier one.

    python benchmarks/detection_headline.py crowd_30_min.csv now/ --seed 120000 --jobs 16
    python benchmarks/detection_headline.py crowd_30_min.csv before/ --seed 120000 --checkout ../old

It takes about three hours of one core, and prints the reports that it leaves in the folder. Another
checkout needs its own `.venv`, and is given this one's unkind worlds. figures.py measures the rest.
"""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
from figures import seeds, summary
from rich.console import Console

from skywatch.cli._paths import EXISTING_FILE, FOLDER

_ROOT = Path(__file__).resolve().parents[1]
_WORLDS = {"no-clocks": 2, "everyday": 6, "no-clocks-untrained": 2, "jamming-drag": 3}
_WORLDS |= dict.fromkeys(("coast-8", "coast-14", "coast-22"), 8)
_UNKIND_WORLDS = {"thin-coasts": 40, "cheap-clocks": 35, "attack-edges": 40, "cold-drags": 200}
_REAL_SEEDS = 100
_JOBS_A_CASE = 2


@click.command(help=__doc__)
@click.argument("recording", type=EXISTING_FILE)
@click.argument("folder", type=FOLDER)
@click.option("--seed", default=120_000, help="The first of each case's.")
@click.option("--jobs", default=2, help="Runs at once, of up to 2 GB each.")
@click.option("--checkout", type=FOLDER, help="Another release's, to measure in place of this.")
def main(recording: Path, folder: Path, seed: int, jobs: int, checkout: Path | None) -> None:
    root, folder = (checkout or _ROOT).resolve(), folder.resolve()
    python = root / ".venv/bin/python" if checkout else sys.executable

    def run(name: str, *command: object) -> None:
        with (folder / f"{name}.txt").open("w") as out:
            subprocess.run([*map(str, command)], cwd=root, stdout=out, check=True)

    def run_case(name: str) -> None:
        options = *seeds(seed, _WORLDS[name], _JOBS_A_CASE), "--json", folder / f"{name}.json"
        run(name, python, "benchmarks/detection.py", name, *options)

    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    folder.mkdir(parents=True, exist_ok=True)
    real = "benchmarks/real_timing.py", recording.resolve(), *seeds(seed, _REAL_SEEDS, jobs)
    run("real-timing", python, *real)
    with ThreadPoolExecutor(max(jobs // _JOBS_A_CASE, 1)) as workers:
        list(workers.map(run_case, _WORLDS))
    for name, count in _UNKIND_WORLDS.items():
        options = ["--seed", seed, "--worlds", count, "--jobs", jobs]
        options += ["--python", python] if checkout else []
        run(name, sys.executable, _ROOT / "benchmarks/unkind.py", name, *options)
    Console(width=240).print(summary(folder, _WORLDS))
    for name in "real-timing", *_UNKIND_WORLDS:
        click.echo(f"\n{name}:\n{(folder / f'{name}.txt').read_text()}")


if __name__ == "__main__":
    main()
