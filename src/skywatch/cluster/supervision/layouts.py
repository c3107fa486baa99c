"""Keeps a machine's nodes on the layout in the registry, as machines and shards come and go."""

import asyncio
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Final, NoReturn

import structlog

from skywatch.cluster.access import StoredRegistry, access_of
from skywatch.cluster.backups.restore import load_if_waiting
from skywatch.cluster.clock import uptime
from skywatch.cluster.config import Machine, Role
from skywatch.cluster.health import MachineStatus
from skywatch.cluster.ownership import confirm_data
from skywatch.cluster.registry import Change, Proposal
from skywatch.cluster.supervision.controller import Controller
from skywatch.cluster.supervision.hearsay import adopt_heard
from skywatch.cluster.supervision.supervisor import storing
from skywatch.cluster.supervision.survey import Survey
from skywatch.storage.log import Store

SETTLE_S: Final = 60.0
"""How long a restarted node may hold up the next one."""
_POLL_S: Final = 0.25

_log = structlog.get_logger()


async def follow_layouts(survey: Survey, proposal: Proposal) -> NoReturn:
    """Commit `proposal`, and then connect afresh for each new layout."""
    supervisor, controller = survey.supervisor, Controller(survey)
    while True:
        config = supervisor.config
        async with Store.connect(access_of(config), config.machine) as store:
            survey.store = store
            if registry := await _unless_servers_change(survey, _open(survey, store, proposal)):
                proposal = lambda _registry: Change()  # noqa: E731
                await _run_layout(survey, registry, partial(controller.run, store, registry))
            else:
                await _take_what_was_heard(survey)
        survey.store = None


async def _open(survey: Survey, store: Store, proposal: Proposal) -> StoredRegistry:
    config = survey.supervisor.config
    await load_if_waiting(config, store)
    registry = await StoredRegistry.open(store)
    await registry.refresh()
    confirm_data(config, registry)
    await registry.edit(proposal)
    await registry.read_through(1)  # which another machine may have to write
    survey.supervisor.note_beginning()
    return registry


async def _unless_servers_change(
    survey: Survey, opening: Coroutine[None, None, StoredRegistry]
) -> StoredRegistry | None:
    """None if another machine first tells of other servers."""
    known = storing(survey.supervisor.config.layout)
    task = asyncio.create_task(opening)
    try:
        while not (await asyncio.wait([task], timeout=_POLL_S))[0]:
            if survey.heard and storing(survey.heard) != known:
                return None
        return task.result()
    finally:
        task.cancel()


async def _take_what_was_heard(survey: Survey) -> None:
    """The registry may be out of reach until this machine's storage and keeper know its servers."""
    adopt_heard(survey)
    await _reach_its_servers(survey)
    for role in Role:
        survey.supervisor.start_role(role)
    for name in survey.supervisor.outdated():
        await survey.supervisor.start_afresh(name)


async def _reach_its_servers(survey: Survey) -> None:
    supervisor = survey.supervisor
    lost = supervisor.config.layout.lost.get(supervisor.config.machine or "")
    await supervisor.shed(is_fit=not (survey.disk.has_failed or (lost and lost.ailment)))
    await supervisor.redirect_storage()


async def _run_layout(
    survey: Survey, registry: StoredRegistry, control: Callable[[], Coroutine[None, None, None]]
) -> None:
    """Return once a newer layout is adopted."""
    supervisor, changed = survey.supervisor, asyncio.Event()
    if supervisor.adopt(registry.layout):
        return
    await _reach_its_servers(survey)
    registry.on_change(lambda _change: changed.set())
    async with asyncio.TaskGroup() as tasks:
        following = tasks.create_task(registry.follow())
        controlling = tasks.create_task(control())
        survey.registry = registry
        if supervisor.layout_version < supervisor.config.layout.version:
            await _renew(survey)
        while not _superseded(survey):
            await changed.wait()
            changed.clear()
        following.cancel()
        controlling.cancel()
    supervisor.adopt(registry.layout)


async def _renew(survey: Survey) -> None:
    """Restart nodes one at a time, and machines in turn, so that no job loses both its nodes.

    A newer layout cuts this short: it may be a reshard, which no machine can be late for.
    """
    supervisor, config = survey.supervisor, survey.supervisor.config
    _log.info("moving to a new layout", version=config.layout.version)
    # A machine that is leaving goes first, so that its ingest nodes end before their heirs start.
    order = sorted(config.layout.known_machines, key=lambda m: bool(config.layout.workers(m.name)))
    earlier = order[: order.index(config.own_machine)]
    await _wait_for(survey, [each for each in earlier if not config.layout.workers(each.name)])
    for role in Role:
        supervisor.start_role(role)
    await _wait_for(survey, earlier)
    for name in supervisor.outdated():
        if _superseded(survey):
            return
        await supervisor.start_afresh(name)
        node, deadline = config.layout.node(name), uptime() + SETTLE_S
        while (
            (await survey.node(node)).problems and uptime() < deadline and not _superseded(survey)
        ):
            await asyncio.sleep(_POLL_S)
    supervisor.layout_version = config.layout.version


async def _wait_for(survey: Survey, machines: list[Machine]) -> None:
    for machine in machines:
        while not _superseded(survey) and await _is_renewing(survey, machine):
            await asyncio.sleep(_POLL_S)


async def _is_renewing(survey: Survey, machine: Machine) -> bool:
    status = await survey.peers.ask_machine(machine, "/machine", MachineStatus)
    return status is not None and status.layout_version < survey.supervisor.config.layout.version


def _superseded(survey: Survey) -> bool:
    newest = survey.registry and survey.registry.layout
    return bool(newest and newest.version > survey.supervisor.config.layout.version)
