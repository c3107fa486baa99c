"""O10: a folder that `restore` did not finish must not run as if it were the restored cluster.

`restore` is stopped with Ctrl-C while it copies the archive, and `up` is run on its folder. The
cluster had been resharded. The control lets `restore` finish.
"""

import signal
from pathlib import Path

import harness as h


def scenario(folder: Path) -> str | None:
    world = h.World(folder, 400, "receivers=24", "aircraft=40")
    cluster, backup = h.Folder(folder / "cluster").up(world), folder / "backup"
    cluster.ready()
    cluster.run("reshard", 2)
    status = cluster.ready()
    world.play(status["feed"], 10)
    h.require(h.wait_for(lambda: len(h.segments(h.archive_of(status))) > 1, 90), "no archive")
    cluster.run("backup", "--out", backup)
    cluster.stop()
    stored = {row["id"] for row in cluster.export("verdicts")}
    new = h.Folder(folder / "new")
    restore = h.spawn(*h.SKYWATCH, "restore", backup, "--out", new.path, log=folder / "restore.log")
    if not h.CONTROL:
        h.wait_for((new.path / "to-restore/archive").exists, 60, every=0.0005)
        restore.send_signal(signal.SIGINT)
    h.require(bool(restore.wait()) != h.CONTROL, "restore ended before the signal")
    up = new.up(world).process
    assert up
    h.wait_for(lambda: up.poll() is not None or new.status()["ready"], 60, every=2)
    if up.poll() is not None:
        h.say(f"`up` refuses: {new.log.read_text()[-300:]}")
        return None
    status = new.status()
    h.say(f"status: {status['ready']}, {status['problems']}")
    sent = world.play(status["feed"], 10)
    done = new.run("export", "verdicts", "--out", folder / "v.parquet", check=False)
    if done.returncode:
        return f"`up` runs the half-made folder, and export says: {h.last_line(done)}"
    now = {row["id"] for row in new.export("verdicts")}
    h.say(f"{len(stored - now)} of {len(stored)} are gone; {len(now - stored)} are new")
    if len(stored - now) > len(stored) / 2 or not now - stored:
        return f"`up` runs the half-made folder, with no verdict for {len(sent)} new receptions"
    return None


h.main(scenario)
