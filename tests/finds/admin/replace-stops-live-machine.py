"""O13, S1: `machines replace` is for a dead machine, and must not take the last majority away.

Of three machines m2 is dead, and the administrator types m3 for it. That must be refused, or at
least leave a cluster that `machines replace m2` then mends. The control types m2.
"""

import time
from pathlib import Path

import harness as h


def scenario(folder: Path) -> str | None:
    world, fleet = h.World(folder, 5), folder / "fleet"
    h.skywatch("init", *map(h.machine, (1, 2, 3)), "--out", fleet, *world.files)
    m1, m2, m3 = (h.Folder(fleet / f"m{n}").serve() for n in (1, 2, 3))
    m1.ready()
    assert m2.process and m3.process
    m2.process.kill()
    time.sleep(5)

    def replace(name: str, number: int) -> str:
        new = h.Folder(fleet / f"new-{name}")
        done = m1.run(
            "machines", "replace", h.machine(number, name), "--out", new.path, check=False
        )
        if not done.returncode:
            new.serve()
        return h.last_line(done)

    if not h.CONTROL:
        h.say(replace("m3", 4))
        time.sleep(20)
    h.say(said := replace("m2", 5))
    if h.wait_for(lambda: m1.status()["ready"], 90, every=2):
        return None
    return (
        f"expected a refusal; m3 exited with {m3.process.poll()}, replacing m2 then gave {said!r}, "
        f"and status says {m1.status()['problems']}"
    )


h.main(scenario)
