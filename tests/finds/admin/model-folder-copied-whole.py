"""X3: a cluster's folders keep only digests of feeders' UUIDs.

The model is saved beside the input files, as by `score --save-model .`, and `init` starts from it.
The control saves it in a folder of its own.
"""

from pathlib import Path

import harness as h


def scenario(folder: Path) -> str | None:
    world, fleet = h.World(folder, 10), folder / "fleet"
    model = folder / "model" if h.CONTROL else world.folder
    recording = world.folder / "recording.parquet"
    h.skywatch("score", recording, *world.files, "--out", folder / "out", "--save-model", model)
    h.skywatch("init", *map(h.machine, (1, 2, 3)), "--out", fleet, *world.files, "--model", model)
    uuid = next(iter(world.uuids.values())).encode()
    files = (path for path in fleet.rglob("*") if path.is_file())
    if leaks := [str(path.relative_to(fleet)) for path in files if uuid in path.read_bytes()]:
        return f"expected no UUID in the machines' folders; they are in {leaks}"
    return None


h.main(scenario)
