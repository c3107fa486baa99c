"""`replay --sample` draws only verdicts whose input is whole, also in a restored cluster.

The cluster runs with its wall clock three days back, and is backed up early on. Today a retention
thins it, and the same backup is refreshed and restored. --control backs up to a new folder instead.
"""

import random
import time
from pathlib import Path

import harness as h


def scenario(folder: Path) -> str | None:
    world, backup = h.World(folder, 300), folder / "backup"
    old, new = h.Folder(folder / "old"), h.Folder(folder / "new")
    status = old.up(world, env=h.wall_clock_shifted(folder, -3 * 86_400)).ready()
    archive = h.archive_of(status)

    def play_segments(more: int) -> set[h.Reception]:
        count, sent = len(h.segments(archive)), set[h.Reception]()
        while len(h.segments(archive)) < count + more:
            sent |= world.play(status["feed"], 10)
        return sent

    world.play(status["feed"], 10)
    saved = [each["id"] for each in old.export("verdicts")]
    old.run("backup", "--out", backup)
    sent = play_segments(1)
    world.play(status["feed"], (10 - time.time()) % 60)  # checkpoints are saved on the minute
    play_segments(2)
    old.stop()

    old.up(world).ready()
    old.run("retention", "--days", 1)
    h.require(h.wait_for(lambda: sent - old.receptions(), 60, 5), "nothing was thinned")
    time.sleep(5)
    old.run("retention", "--forever")  # so that the restored cluster deletes nothing itself
    h.say(f"before: --sample exits {old.run('replay', '--sample', 200, check=False).returncode}")
    backup = folder / "another" if h.CONTROL else backup
    old.run("backup", "--out", backup)
    old.stop()
    h.skywatch("restore", backup, "--out", new.path)
    new.up(world).ready()
    if not h.CONTROL:
        by_id = new.run("replay", *random.sample(saved, 200), check=False)
        h.say(f"the first backup's verdicts: exits {by_id.returncode} {by_id.stderr[-300:]!r}")
    sample = new.run("replay", "--sample", 200, check=False)
    if sample.returncode:
        differ = sum("differs" in line for line in sample.stderr.splitlines())
        return f"`replay --sample 200` fails, and {differ} differ: {sample.stderr[-300:]!r}"
    return None


h.main(scenario)
