"""Moves the cluster towards the layout that is wanted, and replaces machines that stay dead.

The supervisor of every machine that stores keeps count of the dead, and the first that is alive
acts. Should two act at once, only one's change is committed: each names the version of the layout
that it follows from.
"""

import asyncio
from typing import Final

import structlog
from msgspec.structs import replace

from skywatch.cluster.access import StoredRegistry
from skywatch.cluster.clock import uptime
from skywatch.cluster.config import Layout, Machine
from skywatch.cluster.health import STARTING, MachineStatus
from skywatch.cluster.planning import changes, healing
from skywatch.cluster.registry import Change
from skywatch.cluster.right_of_way import RightOfWay
from skywatch.cluster.supervision.credentials import list_keys
from skywatch.cluster.supervision.disk import SAMPLE_EVERY_S
from skywatch.cluster.supervision.survey import Survey
from skywatch.storage.log import Store
from skywatch.storage.log.server import moving

LOOK_S: Final = 1.0
LEAST_AILING_S: Final = 60.0
"""However short the wait for healing. A server that is only starting does no work either."""
_IDLE_S: Final = 30.0  # between looks at the replicas, while no change is wanted

_log = structlog.get_logger()


class Controller:
    def __init__(self, survey: Survey) -> None:
        self._survey = survey
        self._way = RightOfWay.on_machine(survey.supervisor.config.folder)
        self._dead_since: dict[str, float] = {}
        self._holding: set[str] | None = None
        self._unfit: set[str] = set()
        self._ailing: set[str] = set()  # of those, the ones whose keepers say so
        self._at_rest = 0, 0  # the versions of the layout and the registry when it last was

    async def run(self, store: Store, registry: StoredRegistry) -> None:
        """For one version of the layout, until it is cancelled."""
        layout, jobs = self._survey.supervisor.config.layout, list[asyncio.Task[None]]()
        if self._survey.supervisor.config.machine not in (None, *layout.servers):
            self._dead_since = {}
            return
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(LOOK_S)
                await self._count_the_dead(store, layout)
                if await self._is_in_charge(store, layout):
                    if not jobs:
                        self._holding = None
                        jobs = [
                            tasks.create_task(self._move_replicas(store, registry, layout)),
                            tasks.create_task(self._watch_machines(layout)),
                            tasks.create_task(list_keys(self._survey, registry, layout)),
                        ]
                    await self._advance(registry, layout)
                else:
                    while jobs:
                        jobs.pop().cancel()
                    self._unfit = set()

    async def _count_the_dead(self, store: Store, layout: Layout) -> None:
        """Time counts only while this side has a majority, and the machine could be replaced."""
        unlinked = {name for name, link in store.links.all.items() if not link.linked}
        silent = [machine for machine in layout.machines if machine.name in unlinked]
        alive = layout.places.keys() - (unlinked - (await self._ask(silent)).keys()) - self._unfit
        self._dead_since = {
            name: self._dead_since.get(name, uptime())
            for name in layout.places.keys() - alive
            if store.bus.connected and healing.can_be_replaced(layout, name, alive)
        }

    async def _watch_machines(self, layout: Layout) -> None:
        """Finds those that answer but cannot work, and the dead among those that have no server.

        Only the controller asks, so that no machine is asked by every other.
        """
        computing = layout.places.keys() - {*layout.servers}
        while True:
            answers = await self._ask(layout.machines)
            unfit = {name for name, status in answers.items() if not status.is_fit}
            self._unfit = unfit | computing - answers.keys()
            self._ailing = {name for name, status in answers.items() if status.ailment}
            await asyncio.sleep(SAMPLE_EVERY_S)

    async def _is_in_charge(self, store: Store, layout: Layout) -> bool:
        """A machine that is leaving acts only if no other that stores can."""
        own, going = self._survey.supervisor.config.machine, changes.outgoing(layout)
        for name in sorted(layout.servers, key=going.__contains__) if store.bus.connected else ():
            is_linked = store.links.all[name].linked
            if own is None or (own == name and is_linked):
                return True
            if is_linked and await self._survey.peers.answers(layout.machine(name)):
                break
        return False

    async def _advance(self, registry: StoredRegistry, layout: Layout) -> None:
        limit_s, now = registry.settings.heal_after_s, uptime()
        overdue = [
            name
            for name, at in self._dead_since.items()
            if limit_s and now - at > max(limit_s, LEAST_AILING_S * (name in self._ailing))
        ]
        if not overdue and self._at_rest == (layout.version, registry.version):
            return
        receivers = sum(bool(receiver.uuid_digest) for receiver in registry.receivers)
        if not overdue and healing.is_at_rest(layout, receivers):
            self._at_rest = layout.version, registry.version
            return
        # One that has never reached storage is given no server, and holds up no new layout.
        answers = await self._ask(layout.known_machines)
        alive = {name: its for name, its in answers.items() if STARTING not in its.problems}
        seen = healing.Sighting(alive, overdue, self._holding, receivers)
        if (after := healing.next_layout(layout, seen)) != layout:
            _log.info("changing the layout", lost=[*after.lost], left=healing.unfinished(after))
            await registry.edit(
                lambda now: Change(layout=after if now.layout == layout else None), "the controller"
            )

    async def _move_replicas(self, store: Store, registry: StoredRegistry, layout: Layout) -> None:
        spare, evenly = changes.spare_servers(layout), layout.balancing
        size = min(layout.replicas, changes.wanted_replicas(layout))
        while True:
            strangers = await moving.strangers(store.links)
            if strangers:
                await registry.refresh()  # or they could be machines that have just been added
            if registry.layout == layout:
                await moving.expel(store.links, strangers)
            holding = await moving.settle(store.links, spare, evenly, self._way.give, size)
            self._holding = None if strangers else holding  # servers are dropped one at a time
            is_idle = not (strangers or healing.unfinished(layout))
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
