"""O6: `up` restarts a node that dies, also when its own standard error can no longer be written.

Its standard error is a pipe, as in `skywatch up 2>&1 | tee up.log`, whose reader ends once the
cluster is ready. With `--full-disk` it is a file on a disk that then fills (a tmpfs: needs root).
Then a gateway is killed. The control leaves standard error writable.
"""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import harness as h


def pid_of(cluster: h.Folder) -> int | None:
    nodes = cluster.status().get("nodes", [])
    return next((node["pid"] for node in nodes if node["name"] == "gateway-0"), None)


def scenario(folder: Path) -> str | None:
    world, cluster = h.World(folder, 5), h.Folder(folder / "cluster")
    full_disk, output = "--full-disk" in sys.argv, folder / "var" / "stderr"
    output.parent.mkdir()
    with contextlib.ExitStack() as stack:
        if full_disk:
            stack.enter_context(h.small_disk(output.parent, "64k"))
            cluster.log = output
        else:
            os.mkfifo(output)
            reader = h.spawn("cat", output, log=cluster.log)
        command = (*h.SKYWATCH, "up", "--dir", cluster.path, *world.files)
        cluster.process = h.spawn(*command, log=output)
        cluster.ready()
        if not h.CONTROL and full_disk:
            subprocess.run(f"cat /dev/zero >> '{output}'", shell=True, stderr=subprocess.DEVNULL)
        elif not h.CONTROL:
            h.wait_for(lambda: '"ready"' in cluster.log.read_text(), 30)
            reader.kill()
            reader.wait()
        killed = pid_of(cluster)
        assert killed
        os.kill(killed, signal.SIGKILL)
        if h.wait_for(lambda: pid_of(cluster) not in (None, killed), 30):
            return None
        if (code := cluster.process.poll()) is not None:
            return f"expected gateway-0 to be restarted; `up` exited with {code}"
        said = h.last_line(cluster.run("start", "gateway-0", check=False))
        h.wait_for(lambda: pid_of(cluster), 15)
        return (
            f"expected gateway-0 to be restarted; it was not in 30 s. `start` then said {said!r}, "
            f"and status {cluster.status()['problems']}"
        )


h.main(scenario)
