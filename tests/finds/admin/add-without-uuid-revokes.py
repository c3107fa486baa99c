"""O15: correcting a receiver's site must not cut it off without a word.

`receivers add` is given `id,lat,lon,alt_m` for a receiver that feeds. It must keep its UUID, or
the command must refuse or warn. The control gives the `uuid` column too.
"""

import re
from pathlib import Path

import harness as h


def scenario(folder: Path) -> str | None:
    world = h.World(folder, 5)
    cluster = h.Folder(folder / "cluster").up(world)
    cluster.ready()
    name, uuid = next(iter(world.uuids.items()))
    columns = {"id": name, "lat": "50.1", "lon": "11.2", "alt_m": "30"}
    columns |= {"uuid": uuid} if h.CONTROL else {}
    (file := folder / "sites.csv").write_text(
        f"{','.join(columns)}\n{','.join(columns.values())}\n"
    )
    done = cluster.run("receivers", "add", file, check=False)
    listed = re.search(rf"{name}\W+(yes|no)", cluster.run("receivers", "list").stdout)
    assert listed
    if listed[1] == "no" and not done.returncode and not h.last_line(done):
        return (
            f"expected {name} to keep its UUID, or a message; it is revoked, and nothing was said"
        )
    return None


h.main(scenario)
