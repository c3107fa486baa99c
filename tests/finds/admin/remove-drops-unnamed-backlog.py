"""O12, R10: `machines remove` must refuse a stopped machine that holds a backlog, or keep that.

Four machines are stopped in good order, one by one, and m1 takes feeders until it is stopped last.
The others are started again, with `--trust-disk` since m1 is absent, and m1 is removed. The control
starts m1 again too.
"""

import time
from pathlib import Path

import harness as h


def scenario(folder: Path) -> str | None:
    world, fleet = h.World(folder, 40, "receivers=24", "aircraft=40"), folder / "fleet"
    h.skywatch("init", *map(h.machine, (1, 2, 3, 4)), "--out", fleet, *world.files)
    last, *others = [h.Folder(fleet / f"m{n}").serve() for n in (1, 2, 3, 4)]
    admin = others[0]
    feed = admin.ready()["feed"][:1]
    for machine in others:
        machine.stop()
    time.sleep(3)
    sent = world.play(feed, 15)
    last.stop()
    h.say(f"m1 holds {len(list(last.path.glob('data/ingest-*/*.parcel')))} files")
    for machine in (*others, last) if h.CONTROL else others:
        machine.serve()
    time.sleep(10)
    for index, machine in enumerate([] if h.CONTROL else others, 1):
        machine.run("start", f"storage-{index}", "--trust-disk")

    def are_well() -> bool:
        awaited = "m2", "m3", "m4", "keeper", "archiver", "the cluster"
        return not any(each.startswith(awaited) for each in admin.status()["problems"])

    h.require(h.wait_for(are_well, 120, every=2), "the others did not start")
    done = admin.run("machines", "remove", "m1", check=False)
    if done.returncode:
        h.require("--lose-backlog" in done.stderr, done.stderr)
        return None
    admin.ready()
    if lost := sent - admin.receptions():
        said = [line for line in done.stderr.splitlines() if "backlog" in line]
        return f"`remove` exited 0, and {len(lost)} of {len(sent)} receptions are lost: {said}"
    return None


h.main(scenario)
