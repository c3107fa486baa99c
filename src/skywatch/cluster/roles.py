"""Each role's module. Run as a program, this does the named one of `COMPILE_JOBS`."""

import fcntl
import functools
import gc
import importlib
import inspect
import os
import sys
from pathlib import Path
from types import ModuleType
from typing import Final

from skywatch.cluster.config import NodeSpec, Role

_MODULES: Final = {
    Role.STORAGE: "storage.log.server.storage",
    Role.KEEPER: "cluster.keeper",
    Role.INGEST: "live.ingest.node",
    Role.SCORER: "live.scoring.scorer",
    Role.CALIBRATOR: "live.learning.calibrator",
    Role.LEARNER: "live.learning.learner",
    Role.DISPATCHER: "live.delivery.node",
    Role.GATEWAY: "live.gateway.node",
    Role.ARCHIVER: "history.archive.node",
}
COMPILED: Final = (
    Role.SCORER,
    Role.CALIBRATOR,
    Role.LEARNER,
    Role.INGEST,
    Role.GATEWAY,
)
"""The roles whose modules have a `warm`."""
COMPILE_JOBS: Final = {
    "visit": ("core.engine.compiling", "warm_visit"),
    **{str(role): (_MODULES[role], "warm") for role in COMPILED},
    "scorer": (_MODULES[Role.SCORER], "warm_the_rest"),
    "archiver": ("history.archive.compiling", "warm"),
}
"""A module and its function, the slowest first. The scorer's is split, as it takes far longest."""
NICENESS: Final = {Role.CALIBRATOR: 3, Role.LEARNER: 10, Role.ARCHIVER: 5}
"""No verdict waits for these, so they give way when a machine is short of cores."""
_LAUNCH_ORDER: Final = (
    Role.STORAGE,
    Role.KEEPER,
    Role.INGEST,
    Role.SCORER,
    Role.GATEWAY,
    Role.DISPATCHER,
    Role.CALIBRATOR,
    Role.LEARNER,
    Role.ARCHIVER,
)


def rank_of(node: NodeSpec) -> int:
    """Of nodes that start together, those that verdicts and alerts need come first."""
    return _LAUNCH_ORDER.index(node.role)


def module_of(role: Role) -> ModuleType:
    return importlib.import_module(f"skywatch.{_MODULES[role]}")


@functools.cache
def load_role(role: Role) -> ModuleType:
    module = module_of(role)
    if role in COMPILED:
        module.warm()
    return module


def do_compile_job(name: str) -> None:
    """Clusters that start together share the cache, so one compiles while the others wait."""
    path, function = COMPILE_JOBS[name]
    module = importlib.import_module(f"skywatch.{path}")
    with Path(inspect.getfile(module)).open() as source:
        fcntl.flock(source, fcntl.LOCK_EX)
        getattr(module, function)()


if __name__ == "__main__":
    gc.set_threshold(50_000)
    do_compile_job(sys.argv[1])
    os._exit(0)  # the cache is written, and freeing the compiler's objects is slow
