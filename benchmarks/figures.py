"""Measures every figure of docs/detection.md, fingerprint.md and calibration.md again.

    python benchmarks/figures.py crowd_30_min.csv figures/ --jobs 8

It takes a LocaRDS recording, as real_timing.py does, and leaves a report for each case in the
folder. In all it needs about an hour and a half of one core.
"""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from skywatch.cli._paths import EXISTING_FILE, FOLDER

_ROOT = Path(__file__).parents[1]
_WORLDS = {  # of each case of detection.py
    "everyday": 6,
    **dict.fromkeys(("coast-8", "coast-14", "coast-22"), 5),
    "jamming-drag": 3,
    **dict.fromkeys(("poor-thin", "poor-coast", "forgers"), 8),
    **dict.fromkeys(("honest", "sick", "siege"), 2),
    **dict.fromkeys(("rounded-surveyed", "careless-surveyed", "no-clocks"), 1),
    **dict.fromkeys(("outages", "dead-calibrators", "stalls", "town", "shifted-3km"), 2),
    **dict.fromkeys(("jamming", "altitude", "lagging-shard"), 1),
}


def commands(recording: Path, folder: Path, seed: int) -> dict[str, list[object]]:
    def seeds(count: int) -> list[object]:
        return ["--seeds", seed, seed + count - 1, "--jobs", 1]

    return {
        "real-timing": ["benchmarks/real_timing.py", recording.resolve(), *seeds(96)],
        "fingerprint-odds": ["-m", "benchmarks.fingerprint_odds", *seeds(2)],
        "survey": ["benchmarks/survey.py", "careless", "--seeds", seed, seed],
        **{
            name: [
                "benchmarks/detection.py",
                name,
                *seeds(count),
                "--json",
                folder / f"{name}.json",
            ]
            for name, count in _WORLDS.items()
        },
    }


@click.command(help=__doc__)
@click.argument("recording", type=EXISTING_FILE)
@click.argument("folder", type=FOLDER)
@click.option("--seed", default=6000, help="The first of each case's.")
@click.option("--jobs", default=2, help="Cases at once.")
def main(recording: Path, folder: Path, seed: int, jobs: int) -> None:
    def run(name: str, arguments: list[object]) -> Path:
        report = folder / f"{name}.txt"
        with report.open("w") as out:
            subprocess.run(
                [sys.executable, *map(str, arguments)], cwd=_ROOT, stdout=out, check=True
            )
        return report

    folder.mkdir(parents=True, exist_ok=True)
    wanted = commands(recording, folder.resolve(), seed)
    with ThreadPoolExecutor(jobs) as workers:
        for report in workers.map(run, wanted, wanted.values()):
            click.echo(report)


if __name__ == "__main__":
    main()
