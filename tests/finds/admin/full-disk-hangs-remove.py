"""O12: `machines remove` must take away a running machine whose disk is full. Needs root.

m1 of four machines has its folder on a small disk. The control does not fill it.
"""

import contextlib
import shutil
import time
from pathlib import Path

import harness as h


def scenario(folder: Path) -> str | None:
    world, fleet, disk = h.World(folder, 5), folder / "fleet", folder / "disk"
    h.skywatch("init", *map(h.machine, (1, 2, 3, 4)), "--out", fleet, *world.files)
    disk.mkdir()
    with h.small_disk(disk, "400m"):
        full = h.Folder(Path(shutil.move(fleet / "m1", disk)))
        full.log = folder / "m1.log"
        full.serve()
        admin, *_ = [h.Folder(fleet / f"m{n}").serve() for n in (2, 3, 4)]
        admin.ready()
        with contextlib.suppress(OSError), (disk / "filler").open("wb", buffering=0) as filler:
            while not h.CONTROL:
                filler.write(bytes(1 << 20))
        time.sleep(10)
        log = folder / "remove.log"
        remove = h.spawn(*h.SKYWATCH, "machines", "remove", "m1", "--dir", admin.path, log=log)
        if h.wait_for(lambda: remove.poll() is not None, 160):
            h.require(not remove.poll(), log.read_text())
            admin.ready(120)
            return None
        return (
            f"after 160 s `remove` still says {log.read_text().splitlines()[-1]!r}, "
            f"and status: {admin.status()['problems']}"
        )


h.main(scenario)
