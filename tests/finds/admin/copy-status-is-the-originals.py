"""T9, O6: `status` and `start` for a stopped copy of an `up` folder must not reach the original.

The original runs again meanwhile. The control leaves it stopped.
"""

import os
import shutil
import signal
import time
from pathlib import Path

import harness as h


def scenario(folder: Path) -> str | None:
    world = h.World(folder, 10)
    original, copy = h.Folder(folder / "original"), h.Folder(folder / "copy")
    original.up(world, "--no-restart").ready()
    original.stop()
    shutil.copytree(original.path, copy.path)
    if not h.CONTROL:
        nodes = original.up(world, "--no-restart").ready()["nodes"]
    passes = copy.status()["ready"]
    if not h.CONTROL:
        os.kill(next(n["pid"] for n in nodes if n["name"] == "ingest-0"), signal.SIGKILL)
        time.sleep(2)
    done = copy.run("start", "ingest-0", check=False)
    h.say(f"status passes: {passes}; start exited {done.returncode}: {h.last_line(done)}")
    if passes or not done.returncode:
        return "expected errors for a folder that is stopped; the original answered"
    return None


h.main(scenario)
