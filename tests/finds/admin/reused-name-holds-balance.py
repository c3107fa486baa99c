"""O11, T9: a machine that is added under a removed machine's name must be able to take replicas.

m4 is removed, and a new m4 is added at another address. Once `status` passes, `machines balance`
must move a replica to it. The control calls the new machine m5.
"""

from pathlib import Path

import harness as h


def scenario(folder: Path) -> str | None:
    world, fleet = h.World(folder, 5), folder / "fleet"
    h.skywatch("init", *map(h.machine, (1, 2, 3, 4)), "--out", fleet, *world.files)
    admin, *_ = [h.Folder(fleet / f"m{n}").serve() for n in (1, 2, 3, 4)]
    admin.ready()
    admin.run("machines", "remove", "m4")
    admin.ready()
    admin.run("machines", "add", h.machine(5, "m5" if h.CONTROL else "m4"), "--out", fleet / "new")
    h.Folder(fleet / "new").serve()
    admin.ready()
    log = folder / "balance.log"
    balance = h.spawn(*h.SKYWATCH, "machines", "balance", "--dir", admin.path, log=log)
    if h.wait_for(lambda: balance.poll() is not None or log.read_text().count("Moving") > 1, 80):
        h.require(not balance.poll(), log.read_text())
        return None
    return (
        f"expected a replica to move in seconds; after 80 s balance has said {log.read_text()!r}, "
        f"and status is {'ready' if admin.status()['ready'] else 'not ready'}"
    )


h.main(scenario)
