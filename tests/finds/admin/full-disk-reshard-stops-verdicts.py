"""S1, S4, O14: with one machine's disk full, the other two must go on judging after a `reshard`.

m2 keeps its data on a small disk, which fills. Verdicts go on. Then `skywatch reshard 2` is run.
The control leaves the disk alone. It needs root, to mount the disk.
"""

import contextlib
import time
from pathlib import Path

import harness as h

WAIT_S = 40


def fill(disk: Path) -> None:
    with contextlib.suppress(OSError), (disk / "junk").open("ab", buffering=0) as file:
        while True:
            file.write(bytes(1 << 20))


def scenario(folder: Path) -> str | None:
    world = h.World(folder, 280, "receivers=12", "aircraft=12", "copies=6")
    fleet, disk = folder / "fleet", folder / "disk"
    h.skywatch("init", *map(h.machine, (1, 2, 3)), "--out", fleet, *world.files)
    disk.mkdir()
    with h.small_disk(disk, "400m"):
        admin, _ = (h.Folder(fleet / name).serve() for name in ("m1", "m3"))
        h.spawn(*h.SKYWATCH, "serve", "--dir", fleet / "m2", "--data", disk, log=folder / "m2.log")
        feeds = admin.ready()["feed"]

        def is_judging() -> bool:
            since = time.time()
            world.play(feeds, 8)
            return bool(admin.export("verdicts", "--since", since))

        h.require(is_judging(), "no verdicts at the start")
        for _ in range(0 if h.CONTROL else 3):
            fill(disk)
            world.play(feeds, 3)
        h.require(is_judging(), "no verdicts before the reshard")
        h.say(f"verdicts come, and status says {admin.status()['problems'][-2:]}")
        h.say(h.last_line(admin.run("reshard", 2)))
        began = time.time()
        world.play(feeds, WAIT_S)
        problems = admin.status()["problems"]
        with contextlib.suppress(h.SetupFailed):  # `export` fails too while the logs are missing
            if is_judging():
                return None
        h.say(f"status says {problems}")
        (disk / "junk").unlink(missing_ok=True)
        cured = time.time()
        admin.ready(100)
        issued = [each["issued"] for each in admin.export("verdicts", "--since", began + 5)]
        return (
            "expected verdicts within seconds of the reshard; the first came "
            f"{min(issued) - began:.0f} s after it, and room was made after {cured - began:.0f} s"
        )


h.main(scenario)
