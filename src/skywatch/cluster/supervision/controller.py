"""Moves the cluster towards the layout that is wanted, and replaces machines that stay dead.

Every supervisor keeps count of the dead, and the first that is alive acts. Should two act at once,
only one's change is committed: each names the version of the layout that it follows from.
"""

import asyncio
from typing import Final

import structlog
from msgspec.structs import replace

from skywatch.cluster.access import StoredRegistry
from skywatch.cluster.clock import uptime
from skywatch.cluster.config import Layout, Machine
from skywatch.cluster.health import MachineStatus
from skywatch.cluster.planning import changes, healing
from skywatch.cluster.registry import Change
from skywatch.cluster.right_of_way import RightOfWay
from skywatch.cluster.supervision.credentials import list_keys
from skywatch.cluster.supervision.disk import SAMPLE_EVERY_S
from skywatch.cluster.supervision.survey import Survey
from skywatch.storage.log import Store
from skywatch.storage.log.server import moving

LOOK_S: Final = 1.0
_IDLE_S: Final = 30.0  # between looks at the replicas, while no change is wanted

_log = structlog.get_logger()


class Controller:
    def __init__(self, survey: Survey) -> None:
        self._survey = survey
        self._way = RightOfWay.on_machine(survey.supervisor.config.folder)
        self._dead_since: dict[str, float] = {}
        self._holding: set[str] | None = None
        self._unfit: set[str] = set()

    async def run(self, store: Store, registry: StoredRegistry) -> None:
        """For one version of the layout, until it is cancelled."""
        layout, jobs = self._survey.supervisor.config.layout, list[asyncio.Task[None]]()
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(LOOK_S)
                await self._count_the_dead(store, layout)
                if await self._is_in_charge(store, layout):
                    if not jobs:
                        self._holding = None
                        jobs = [
                            tasks.create_task(self._move_replicas(store, registry, layout)),
                            tasks.create_task(self._watch_disks(layout)),
                            tasks.create_task(list_keys(self._survey, registry, layout)),
                        ]
                    await self._advance(registry, layout)
                else:
                    while jobs:
                        jobs.pop().cancel()
                    self._unfit = set()

    async def _count_the_dead(self, store: Store, layout: Layout) -> None:
        """Time counts only while this side has a majority, and the machine could be replaced."""
        silent = [m for m in layout.machines if not store.links.all[m.name].linked]
        answering = await self._ask(silent)
        alive = {m.name for m in layout.machines if m not in silent or m.name in answering}
        alive -= self._unfit
        self._dead_since = {
            name: self._dead_since.get(name, uptime())
            for name in layout.places.keys() - alive
            if store.bus.connected and healing.can_be_replaced(layout, name, alive)
        }

    async def _watch_disks(self, layout: Layout) -> None:
        """A machine's `serve`, and even its storage, go on answering after its disk has failed."""
        while self._survey.supervisor.config.machine:
            answers = await self._ask(layout.machines)
            self._unfit = {name for name, status in answers.items() if not status.is_fit}
            await asyncio.sleep(SAMPLE_EVERY_S)

    async def _is_in_charge(self, store: Store, layout: Layout) -> bool:
        own = self._survey.supervisor.config.machine
        for machine in changes.staying(layout) if store.bus.connected else ():
            if own in (None, machine.name):
                return True
            if store.links.all[machine.name].linked and await self._survey.peers.answers(machine):
                break
        return False

    async def _advance(self, registry: StoredRegistry, layout: Layout) -> None:
        limit_s, now = registry.settings.heal_after_s, uptime()
        overdue = [name for name, at in self._dead_since.items() if limit_s and now - at > limit_s]
        if not (overdue or layout.lost or layout.balancing or changes.outgoing(layout)):
            return
        seen = healing.Sighting(await self._ask(layout.known_machines), overdue, self._holding)
        if (after := healing.next_layout(layout, seen)) != layout:
            _log.info("changing the layout", lost=[*after.lost], outgoing=changes.outgoing(after))
            await registry.edit(
                lambda now: Change(layout=after if now.layout == layout else None), "the controller"
            )

    async def _move_replicas(self, store: Store, registry: StoredRegistry, layout: Layout) -> None:
        outgoing = changes.outgoing(layout)
        while True:
            strangers = await moving.strangers(store.links)
            if strangers:
                await registry.refresh()  # or they could be machines that have just been added
            if registry.layout == layout:
                await moving.expel(store.links, strangers)
            holding = await moving.settle(store.links, outgoing, layout.balancing, self._way.give)
            self._holding = holding
            is_idle = not (strangers or outgoing or layout.balancing)
            await asyncio.sleep(_IDLE_S if is_idle else LOOK_S)

    async def _ask(self, machines: list[Machine]) -> dict[str, MachineStatus]:
        """Those that are alive. Under `up`, a machine is while any of its processes runs."""
        survey = self._survey
        if survey.supervisor.config.machine or not machines:
            asking = (survey.peers.ask_machine(m, "/machine", MachineStatus) for m in machines)
            return {status.name: status for status in await asyncio.gather(*asking) if status}
        whole = await survey.machine()
        running = {node.machine for node in whole.nodes if node.is_running}
        return {
            name: replace(whole, name=name, nodes=[n for n in whole.nodes if n.machine == name])
            for name in running & {machine.name for machine in machines}
        }
