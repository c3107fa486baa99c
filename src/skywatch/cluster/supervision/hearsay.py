"""The layouts that other machines have, for one whose own storage cannot tell it of them.

A folder may be an old copy. Its servers may then wait for machines that are gone or, if they were
all in one place, make a majority by themselves and run a *second cluster* at the first's address.
"""

import asyncio
import contextlib
import time
from typing import Final

import structlog

from skywatch.base.private import sync
from skywatch.base.spreading import majority
from skywatch.cluster.config import LODGERS, Config, Layout, Machine
from skywatch.cluster.supervision.peers import MACHINE_TIMEOUT_S
from skywatch.cluster.supervision.survey import Survey
from skywatch.cluster.supervision.timekeeper import EVERY_S
from skywatch.storage.log.server.disk import SET_ASIDE, Disk
from skywatch.storage.log.server.files import peer_id

LISTEN_S: Final = EVERY_S + 2 * MACHINE_TIMEOUT_S
"""In so long every machine asks each server for its clock, even if another is silent."""
_POLL_S: Final = 0.25
_STRAGGLERS_S: Final = 0.3  # for the rest of the answers; storage may have no majority meanwhile

_log = structlog.get_logger()


class SecondCluster(Exception):
    def __init__(self, layout: Layout) -> None:
        self.layout = layout  # of the real one


async def ask_for_layout(survey: Survey) -> None:
    """Before any node starts: a machine that was removed while it was down must not rejoin.

    Servers that need nobody else for a majority first wait to be called by any that they lack.
    """
    config = survey.supervisor.config
    if config.machine and not config.own_machine.lodges_with and _is_in_one_place(config.layout):
        await asyncio.sleep(LISTEN_S)
    unheard = {*config.layout.servers} - {config.machine}

    async def ask(machine: Machine) -> None:
        if layout := await survey.peers.ask_machine(machine, "/layout", Layout):
            survey.hear(layout)
            unheard.discard(machine.name)
            # Every change was saved by a majority of a lane's replicas, so one of them has spoken.
            if len(unheard) < majority(config.layout.replicas) and not limit.when():
                limit.reschedule(asyncio.get_running_loop().time() + _STRAGGLERS_S)

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(None) as limit:
            await asyncio.gather(*map(ask, config.other_machines))
    adopt_heard(survey)
    survey.supervisor.layout_version = survey.supervisor.config.layout.version


def adopt_heard(survey: Survey) -> None:
    """Raises SecondCluster first if need be, so that its storage never meets the real one's."""
    layout = survey.heard or survey.supervisor.config.layout
    if _has_outlived_its_lodgers(survey.supervisor.config, layout):
        raise SecondCluster(layout)
    survey.supervisor.adopt(layout)


async def exchange_layouts(survey: Survey) -> None:
    """With each machine whose answers show another. `follow_layouts` takes up what is heard."""
    supervisor, peers = survey.supervisor, survey.peers
    while supervisor.config.machine:
        await asyncio.sleep(_POLL_S)
        own, marks, peers.layout_marks = supervisor.config.layout, peers.layout_marks, {}
        others = (machine for machine, mark in marks.items() if mark != own.mark)
        asking = (peers.ask_machine(machine, "/layout", Layout, own) for machine in others)
        for layout in await asyncio.gather(*asking):
            survey.hear(layout)
        if heard := survey.heard:
            if supervisor.is_ousted_by(heard):
                supervisor.adopt(heard)  # which ends this process
            if _has_outlived_its_lodgers(supervisor.config, heard) or await _denies(survey, heard):
                raise SecondCluster(heard)


def set_data_aside(config: Config) -> None:
    """All of it, since a second cluster's entries have the numbers of the real one's."""
    data = config.folder / config.data
    kept = data / SET_ASIDE / str(time.time_ns())
    _log.error(
        "this folder is from before the cluster grew, so the machine starts on an empty one. "
        "Whatever it recorded by itself is not in the cluster",
        set_aside=str(kept),
    )
    kept.mkdir(parents=True)
    # Storage goes last, since a start that follows a crash here must still find it old.
    for folder in sorted(data.glob("*/"), key=lambda each: each.name.startswith("storage")):
        if folder.is_dir() and folder.name not in (SET_ASIDE, "lost+found"):
            folder.rename(kept / folder.name)
    sync(kept, data)


def _is_in_one_place(layout: Layout) -> bool:
    servers = map(layout.machine, layout.servers)
    return len({each.datacenter or each.lodges_with or each.name for each in servers}) == 1


def _has_outlived_its_lodgers(config: Config, layout: Layout) -> bool:
    """Whether its log has only voters on this machine, which no removal could leave it with."""
    lodgers = {folder.name for folder in config.folder.glob(f"{LODGERS}/*")}
    if not config.machine or lodgers.isdisjoint(layout.removed):
        return False
    disk = Disk(config.folder / config.data / config.layout.storage_name(config.machine))
    return disk.noted_servers() == {*map(peer_id, (config.machine, *lodgers))}


async def _denies(survey: Survey, heard: Layout) -> bool:
    """Whether the replicas have moved on by that layout, and its own majority has never had it."""
    own = survey.supervisor.config.layout
    has_moved = any(heard.removed.get(name) != own.removed.get(name) for name in own.servers)
    if (registry := survey.registry) and has_moved and _is_in_one_place(own):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(MACHINE_TIMEOUT_S):
                await registry.refresh()
            return bool(registry.layout and heard.follows(registry.layout))
    return False
