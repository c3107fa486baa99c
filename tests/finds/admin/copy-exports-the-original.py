"""S10, S11: `export` of a stopped `up` folder must give that folder's receptions, or fail.

A stopped folder is copied, and the original runs on and records more. Then the copy is exported.
The control stops the original first.
"""

import shutil
import time
from pathlib import Path

import harness as h


def scenario(folder: Path) -> str | None:
    world = h.World(folder, 280, "receivers=12", "aircraft=12", "copies=6")
    original, copy = h.Folder(folder / "cluster").up(world), h.Folder(folder / "copy")
    before = world.play(original.ready()["feed"], 5)
    original.stop()
    shutil.copytree(original.path, copy.path, ignore=shutil.ignore_patterns("*.sock"))
    since = world.play(original.up(world).ready()["feed"], 5)
    time.sleep(3)
    if h.CONTROL:
        original.stop()
    out = folder / "copy.parquet"
    if (done := copy.run("export", "receptions", "--out", out, check=False)).returncode:
        h.require(not h.CONTROL, h.last_line(done))
        h.say(f"refused: {h.last_line(done)}")
        return None
    rows = h.pq.read_table(out).to_pylist()
    exported = {(row["receiver"], row["clock"], row["frame"]) for row in rows}
    if exported == before:
        return None
    return (
        f"the copy holds {len(before):,} receptions; its export exited 0 with {len(exported):,}, "
        f"{len(exported & since):,} of them sent after the copy was made"
    )


h.main(scenario)
