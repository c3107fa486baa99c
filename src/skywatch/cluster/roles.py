"""Each role's module. Run as a program, this compiles the code that the named role needs."""

import fcntl
import functools
import importlib
import inspect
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
    Role.CALIBRATOR: "live.scoring.calibrator",
    Role.LEARNER: "live.scoring.learner",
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
"""The roles whose modules have a `warm`, the slowest to compile first."""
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


def compile_role(role: Role) -> None:
    """Clusters that start together share the cache, so one compiles while the others wait."""
    module = module_of(role)
    with Path(inspect.getfile(module)).open() as source:
        fcntl.flock(source, fcntl.LOCK_EX)
        module.warm()


if __name__ == "__main__":
    compile_role(Role(sys.argv[1]))
