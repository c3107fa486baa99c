"""O4: `replay --sample` says that it leaves out an earlier release's verdicts only if there are any.

In a new cluster, a `reshard` is corrected by another before its scorers have started. The
supervisor is paused between the two, to make sure of that. The control lets each one finish.
"""

import signal
from pathlib import Path

import harness as h


def scenario(folder: Path) -> str | None:
    world = h.World(folder, 10)
    cluster = h.Folder(folder / "cluster").up(world)
    world.play(cluster.ready()["feed"], 5)
    assert cluster.process
    if not h.CONTROL:
        cluster.process.send_signal(signal.SIGSTOP)
    cluster.run("reshard", 3)
    if h.CONTROL:
        cluster.ready()
    cluster.run("reshard", 2)
    cluster.process.send_signal(signal.SIGCONT)
    cluster.ready()
    said = cluster.run("replay", "--sample", 5).stderr.strip()
    return f"expected no word of an earlier release; got {said!r}" if "left out" in said else None


h.main(scenario)
