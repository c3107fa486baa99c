"""O10, X2: `hubs add` never brings back a revoked UUID, after a restore as before it.

A receiver behind a hub is revoked. After a backup and a restore, the hub's list is given again,
with that receiver's height corrected. The control restarts the cluster instead of restoring it.
"""

import re
from pathlib import Path

import harness as h


def scenario(folder: Path) -> str | None:
    world, listing = h.World(folder, 5), folder / "north.csv"
    name, uuid = "behind-north", "0b7a1c52-6f0e-4d0c-9a55-3f4c1d2e8b90"

    def enrol(cluster: h.Folder, alt_m: int) -> None:
        listing.write_text(f"id,uuid,lat,lon,alt_m\n{name},{uuid},50.1,11.2,{alt_m}\n")
        cluster.run("hubs", "add", "north", listing)

    cluster = h.Folder(folder / "old").up(world)
    cluster.ready()
    enrol(cluster, 30)
    cluster.run("receivers", "revoke", name)
    cluster.run("backup", "--out", folder / "backup")
    cluster.stop()
    if not h.CONTROL:
        cluster = h.Folder(folder / "new")
        h.skywatch("restore", folder / "backup", "--out", cluster.path)
    cluster.up(world).ready()
    enrol(cluster, 35)
    listed = re.search(rf"{name}\W+(yes|no)", cluster.run("receivers", "list").stdout)
    assert listed
    return f"expected {name} to stay revoked; it may feed again" if listed[1] == "yes" else None


h.main(scenario)
