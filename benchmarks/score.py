"""Times `skywatch score` as a user runs it, on one core.

    python benchmarks/score.py FOLDER

The first run simulates its recordings into FOLDER, which takes about 2 GB.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

import pyarrow.compute as pc
import pyarrow.parquet as pq

WORLDS = {
    "warm-up": ("mixed", "duration_s=20"),  # compiles
    "region": ("mixed", "duration_s=900", "other_frames=0"),
    "region, all frames": ("mixed", "duration_s=200"),
    "peak": ("peak", "duration_s=200"),
}


def skywatch(*arguments: object) -> float:
    """Runs a command, and returns the most memory that it used, in MB."""
    command = [sys.executable, "-m", "skywatch", *map(str, arguments)]
    _, status, usage = os.wait4(subprocess.Popen(command, stdout=subprocess.DEVNULL).pid, 0)
    if status:
        sys.exit(f"failed: {command}")
    return usage.ru_maxrss / 1024


def main(folder: Path) -> None:
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    for name, (scenario, *changes) in WORLDS.items():
        world = folder / name
        recording = world / "recording.parquet"
        if not recording.exists():
            settings = [part for change in changes for part in ("--set", change)]
            skywatch("simulate", scenario, "--seed", 1000, "--out", world, *settings)
        began = time.perf_counter()
        memory_mb = skywatch(
            "score", recording, "--receivers", world / "receivers.csv", "--out", world
        )
        seconds = time.perf_counter() - began
        copies = pq.read_table(world / "truth" / "messages.parquet", columns=["copies"])
        receptions = pc.sum(copies["copies"]).as_py()
        print(
            f"{name}: {receptions:,} receptions in {seconds:.1f} s, "
            f"{receptions / seconds:.0f} receptions/s, {memory_mb:.0f} MB"
        )


if __name__ == "__main__":
    main(Path(sys.argv[1]))
