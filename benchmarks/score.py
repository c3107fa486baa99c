"""Times `skywatch score` as a user runs it, on one core, start-up included.

    python benchmarks/score.py FOLDER [SEED]

The first run simulates its recordings into FOLDER, which takes about 4 GB. Each run compiles
afresh, in its first case.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pyarrow.compute as pc
import pyarrow.parquet as pq

from skywatch.offline.files.receivers import read_receivers
from skywatch.offline.files.recordings import read_frames
from skywatch.offline.files.writer import recording_writer

WORLDS = {
    "short": ("mixed", "duration_s=20"),
    "village": ("honest", "duration_s=1800", "receivers=20", "aircraft=40", "other_frames=0"),
    "region": ("mixed", "duration_s=900", "other_frames=0"),
    "region-hour": ("mixed", "duration_s=3600", "other_frames=0"),
    "all-frames": ("mixed", "duration_s=200"),
    "peak": ("peak", "duration_s=200"),
}
CASES = {
    "short, compiling": "short/recording.parquet",
    **{name: f"{name}/recording.parquet" for name in WORLDS},
    "short, CSV": "short/recording.csv",
}


def skywatch(*arguments: object) -> float:
    """Runs a command, and returns the most memory that it used, in MB."""
    command = [sys.executable, "-m", "skywatch", *map(str, arguments)]
    _, status, usage = os.wait4(subprocess.Popen(command, stdout=subprocess.DEVNULL).pid, 0)
    if status:
        sys.exit(f"failed: {command}")
    return usage.ru_maxrss / 1024


def make(recording: Path, seed: str) -> None:
    world = recording.parent
    if recording.suffix == ".csv":
        ids = read_receivers(world / "receivers.csv").sites.ids
        with recording_writer(recording, ids) as write:
            for frames in read_frames([recording.with_suffix(".parquet")], ids):
                write(frames)
    else:
        scenario, *changes = WORLDS[world.name]
        settings = [part for change in changes for part in ("--set", change)]
        skywatch("simulate", scenario, "--seed", seed, "--out", world, *settings)


def measure(name: str, recording: Path) -> None:
    world, began = recording.parent, time.perf_counter()
    memory_mb = skywatch("score", recording, "--receivers", world / "receivers.csv", "--out", world)
    seconds = time.perf_counter() - began
    copies = pq.read_table(world / "truth" / "messages.parquet", columns=["copies"])
    receptions = pc.sum(copies["copies"]).as_py()
    print(
        f"{name}: {receptions:,} receptions in {seconds:.1f} s, "
        f"{receptions / seconds:.0f} receptions/s, {memory_mb:.0f} MB"
    )


def main(folder: str, seed: str = "1000") -> None:
    recordings = {name: Path(folder, seed, path) for name, path in CASES.items()}
    for recording in recordings.values():
        if not recording.exists():
            make(recording, seed)
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    with tempfile.TemporaryDirectory() as os.environ["NUMBA_CACHE_DIR"]:
        for name, recording in recordings.items():
            measure(name, recording)


if __name__ == "__main__":
    main(*sys.argv[1:])
