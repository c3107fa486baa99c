"""Starts nodes: `python -m skywatch.cluster.launcher FOLDER SUPERVISOR_PID [NAME:FD...] NAME`.

Loading a role's code takes a second or two and 50 to 100 MB. So nodes that start together share
one loading: this process loads each in turn and forks it, and then becomes the last one itself.
A forked node becomes the supervisor's child, and its output begins with a line that holds its pid.

The configuration comes on standard input, as a full disk may have an older one.
"""

import gc
import os
import sys
import time
from pathlib import Path
from typing import NoReturn

from skywatch.base.children import allow_timer_slack, die_with, name_process
from skywatch.cluster.config import decode_config
from skywatch.cluster.roles import NICENESS, load_role


def main(folder: str, supervisor: str, *nodes: str) -> NoReturn:
    die_with(int(supervisor))
    allow_timer_slack()
    gc.disable()  # a collection would leave holes, and filling them would copy the shared pages
    from skywatch.cluster import runtime  # only now, so that nothing outlives the supervisor

    config = decode_config(Path(folder), sys.stdin.buffer.read())
    outputs = {name: int(output) for name, output in (node.split(":") for node in nodes[:-1])}
    name = nodes[-1]
    for each in list(outputs):
        load_role(config.layout.node(each).role)
        gc.freeze()
        if _fork(int(supervisor), outputs.pop(each)):
            name = each
            break
    for output in outputs.values():
        os.close(output)
    spec = config.layout.node(name)
    os.nice(NICENESS.get(spec.role, 0))
    name_process(name)  # since the arguments are shared
    gc.enable()
    # Tearing down compiled code takes a second, and saves nothing.
    os._exit(runtime.main(config, spec))


def _fork(supervisor: int, output: int) -> bool:
    """True in the new node. The process in between ends at once, so the supervisor adopts it."""
    if between := os.fork():
        os.close(output)
        os.waitpid(between, 0)
        return False
    between = os.getpid()
    if os.fork():
        os._exit(0)
    while os.getppid() == between:
        time.sleep(0.001)
    die_with(supervisor)
    os.setpgid(0, 0)
    for standard in (sys.stdout, sys.stderr):
        os.dup2(output, standard.fileno())
    os.close(output)
    os.write(sys.stdout.fileno(), b"%d\n" % os.getpid())
    return True


if __name__ == "__main__":
    main(*sys.argv[1:])
