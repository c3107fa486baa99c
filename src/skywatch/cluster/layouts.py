"""Keeps a machine's nodes on the layout in the registry, as machines and shards come and go."""

import asyncio
import contextlib
from collections.abc import Awaitable
from typing import Final, NoReturn

import structlog

from skywatch.cluster.access import StoredRegistry, access_of
from skywatch.cluster.config import Role
from skywatch.cluster.health import MachineStatus
from skywatch.cluster.registry import Change, Proposal
from skywatch.cluster.restore import load_if_waiting
from skywatch.cluster.survey import Survey
from skywatch.log import Store

SETTLE_S: Final = 60.0
"""How long a restarted node may hold up the next one."""

_log = structlog.get_logger()


async def follow_layouts(survey: Survey, proposal: Proposal, compiled: Awaitable[None]) -> NoReturn:
    """Commit `proposal`, start the nodes, and then connect afresh for each new layout."""
    supervisor = survey.supervisor
    while True:
        config = supervisor.config
        async with Store.connect(access_of(config), config.machine) as survey.store:
            await load_if_waiting(config, survey.store)
            registry = await StoredRegistry.open(survey.store)
            await registry.edit(proposal)
            proposal = lambda _registry: Change()  # noqa: E731
            await compiled
            await _run_layout(survey, registry)
        survey.store = None


async def _run_layout(survey: Survey, registry: StoredRegistry) -> None:
    """Return once a newer layout is adopted."""
    supervisor, changed = survey.supervisor, asyncio.Event()
    if supervisor.adopt(registry.layout):
        return
    await _redirect_storage(survey)
    registry.on_change(lambda _change: changed.set())
    async with asyncio.TaskGroup() as tasks:
        following = tasks.create_task(registry.follow())
        if survey.registry is None:
            supervisor.start_all()
        survey.registry = registry
        if supervisor.layout_version < supervisor.config.layout.version:
            _log.info("moving to a new layout", version=supervisor.config.layout.version)
            await supervisor.reshard()
            await _wait_for_turn(survey)
            await supervisor.renew(lambda name: _settle(survey, name))
        while not supervisor.adopt(registry.layout):
            await changed.wait()
            changed.clear()
        following.cancel()


async def _redirect_storage(survey: Survey) -> None:
    """A storage node that has not joined yet may be waiting for a peer at its former address."""
    supervisor = survey.supervisor
    if survey.store and supervisor.layout_version < supervisor.config.layout.version:
        states = (await survey.store.health()).servers
        for node in supervisor.config.local_nodes:
            if node.role is Role.STORAGE and states[node.machine] == "unreachable":
                await supervisor.start_afresh(node.name)


async def _wait_for_turn(survey: Survey) -> None:
    """Machines restart their nodes in turn, so that a job never loses both of its nodes."""
    config = survey.supervisor.config
    for machine in config.layout.machines[: config.layout.machines.index(config.own_machine)]:
        while True:
            status = await survey.peers.ask_machine(machine, "/machine", MachineStatus)
            if status is None or status.layout_version >= config.layout.version:
                break
            await asyncio.sleep(0.5)


async def _settle(survey: Survey, name: str) -> None:
    spec = survey.supervisor.config.layout.node(name)
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(SETTLE_S):
            while (await survey.node(spec)).problems:
                await asyncio.sleep(0.25)
