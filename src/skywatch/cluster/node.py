"""What a role's `async def run(node)` is handed.

`run` lasts as long as the node. It is cancelled on SIGTERM; if it raises, the process exits and is
started again. A role's module may also have `def warm() -> None`, which calls its compiled code
once, so that one process fills Numba's cache before any node starts. With `open_registry(store,
config, spec)` it opens the registry itself, as one that must start without storage does.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Final

from structlog.typing import FilteringBoundLogger

from skywatch.cluster.config import Config, Layout, NodeSpec, Role
from skywatch.cluster.health import STARTING
from skywatch.cluster.right_of_way import RightOfWay

if TYPE_CHECKING:
    from skywatch.cluster.access import StoredRegistry
    from skywatch.storage.log import Store

Check = Callable[[], str | None]
"""Says in a few words why the node is not at full strength now, or None if it is. Must be quick."""
_HANDED_BACK: Final = (Role.SCORER, Role.DISPATCHER, Role.LEARNER)


@dataclass
class Node:
    config: Config
    spec: NodeSpec
    store: "Store"  # connected
    registry: "StoredRegistry"  # loaded, and kept current
    log: FilteringBoundLogger  # never give it a UUID, a token or a receiver's position
    now: Callable[[], float]  # cluster time, to use in place of time.time()
    leapt_at: Callable[[], float] = float  # when that last did; see `Clock.leapt_at`
    facts: dict[str, float | str] = field(default_factory=dict)  # shown by `status`
    way: RightOfWay = field(default_factory=RightOfWay)
    alarms: dict[str, str] = field(default_factory=dict)  # by topic; `status` shows them and passes
    is_last_resort: bool = False  # it takes its duty only if the active node fails
    _checks: list[Check] | None = None

    @property
    def name(self) -> str:
        return self.spec.name

    @property
    def machine(self) -> str:
        return self.spec.machine

    @property
    def domain(self) -> str:
        """What it may fail together with: its data centre, or else its machine."""
        return self.newest_layout.domains.get(self.machine, self.machine)

    @property
    def layout(self) -> Layout:
        return self.config.layout

    @property
    def newest_layout(self) -> Layout:
        """The registry's, which this node may not have been restarted on yet."""
        return self.registry.layout or self.layout

    @property
    def group(self) -> list[NodeSpec]:
        """This node and those that can stand in for it, the preferred one first."""
        return self.layout.group(self.spec.role, self.spec.index)

    def hands_back(self) -> bool:
        """Whether its duty returns to the preferred node. Between data centres that takes 2 s."""
        return self.spec.role in _HANDED_BACK and self.domain == self.machine

    @property
    def data_dir(self) -> Path:
        """This node's own folder. It may have been emptied, rolled back or damaged."""
        path = self.config.data_dir(self.spec)
        assert path is not None, f"a {self.spec.role} node keeps no files"
        return path

    def ready(self, *checks: Check) -> None:
        """End the start-up. From now on the node is healthy whenever every check passes."""
        self._checks = [*(self._checks or []), *checks]

    def problems(self) -> list[str]:
        if self._checks is None:
            return [STARTING]
        problems = [
            problem for check in (*self._checks, self.store.problem) if (problem := check())
        ]
        # A handover moves lane leaders, and until they have moved a failure could stall verdicts.
        preferred = self.hands_back() and self.spec == self.group[0]
        is_waiting = self.facts.get("duty") == "standby" and not self.is_last_resort
        if not problems and preferred and is_waiting:
            return ["about to take its duty back"]
        return problems
