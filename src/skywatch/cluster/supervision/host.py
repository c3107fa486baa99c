"""The foreground process of `up` and `serve`: starts a folder's nodes, and looks after them."""

import asyncio
import contextlib
import fcntl
import resource
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Final, cast

import structlog

from skywatch.base.errors import SkywatchError
from skywatch.base.signals import run_until_signalled
from skywatch.cluster.clock import uptime
from skywatch.cluster.config import LOCK_FILE, Config, Role
from skywatch.cluster.health import MachineStatus
from skywatch.cluster.planning.ports import is_free
from skywatch.cluster.registry import Proposal
from skywatch.cluster.right_of_way import RightOfWay
from skywatch.cluster.supervision.compiling import compile_roles
from skywatch.cluster.supervision.credentials import follow_keys
from skywatch.cluster.supervision.disk import DiskWatch
from skywatch.cluster.supervision.endpoint import endpoint
from skywatch.cluster.supervision.file_systems import risk_to
from skywatch.cluster.supervision.hearsay import (
    SecondCluster,
    ask_for_layout,
    exchange_layouts,
    set_data_aside,
)
from skywatch.cluster.supervision.layouts import follow_layouts
from skywatch.cluster.supervision.peers import Supervisors
from skywatch.cluster.supervision.supervisor import Supervisor
from skywatch.cluster.supervision.survey import Survey, alarms_of
from skywatch.cluster.supervision.timekeeper import Timekeeper
from skywatch.cluster.upgrading import require_company
from skywatch.storage.log.server.program import find_server, version_of

HANDOVER_S: Final = 15.0
"""How long the last supervisor of the folder, and its nodes, may take to let go."""
WATCH_EVERY_S: Final = 10.0

_log = structlog.get_logger()


@contextlib.contextmanager
def claim(folder: Path) -> Iterator[None]:
    """Be the only supervisor of a folder."""
    for each in (folder, folder / "run", folder / "logs"):
        each.mkdir(mode=0o700, parents=True, exist_ok=True)
    with (folder / LOCK_FILE).open("a") as lock:

        def locked() -> bool:
            with contextlib.suppress(BlockingIOError):
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                return True
            return False

        _insist(locked, f"a cluster is already running in {folder}")
        yield


def _insist(condition: Callable[[], bool], complaint: str) -> None:
    deadline = uptime() + HANDOVER_S
    while not condition():
        if uptime() > deadline:
            raise SkywatchError(complaint)
        time.sleep(0.1)


def run_host(config: Config, proposal: Proposal, *, restart: bool) -> None:
    """Run until SIGINT, SIGTERM or SIGHUP. `proposal` is committed to the registry at start."""
    server = find_server(config.folder)  # says whose build it is, and which it passed over
    risk = risk_to(config.folder / config.data, version_of(Path(server)))
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    ports = [port for node in config.local_nodes for port in node.ports.values()]
    require_free(config, [config.own_machine.port, *ports])
    run_until_signalled(_host(config, proposal, restart, risk))


def require_free(config: Config, ports: list[int]) -> None:
    for port in ports:
        complaint = (
            f"cannot listen on port {port} of {config.listen}, which this cluster uses: "
            "another program has it, perhaps a copy of this folder"
        )
        _insist(partial(is_free, config.listen, port), complaint)


async def _host(config: Config, proposal: Proposal, restart: bool, risk: str | None) -> None:
    _log.info("starting", folder=str(config.folder))
    while True:
        try:
            await _supervise(supervisor := Supervisor(config, restart=restart), proposal, risk)
        except* SecondCluster as found:
            supervisor.note_beginning()
            set_data_aside(supervisor.config)
            supervisor.adopt(cast(SecondCluster, found.exceptions[0]).layout)
            config = supervisor.config


async def _supervise(supervisor: Supervisor, proposal: Proposal, risk: str | None) -> None:
    data = supervisor.config.folder / supervisor.config.data
    data.mkdir(mode=0o700, parents=True, exist_ok=True)
    async with Supervisors.open(supervisor.config) as peers:
        timekeeper = Timekeeper(lambda: supervisor.config, peers)
        survey = Survey(supervisor, peers, timekeeper, DiskWatch(data), risk)
        try:
            async with endpoint(survey), asyncio.TaskGroup() as tasks:
                compiling = tasks.create_task(compile_roles(supervisor.config.folder))
                await ask_for_layout(survey)
                config = supervisor.config
                for machine in config.other_machines if config.layout.edition < 2 else ():
                    require_company(await peers.ask_machine(machine, "/machine", MachineStatus))
                supervisor.start_role(Role.STORAGE)
                tasks.create_task(_watch(survey))
                if config.machine:  # those of `up` share a disk, so none could stand in
                    tasks.create_task(survey.disk.keep_trying(_storage_folder(config)))
                tasks.create_task(timekeeper.keep())
                tasks.create_task(follow_keys(supervisor))
                tasks.create_task(exchange_layouts(survey))
                await compiling
                for role in Role:  # they load their code while storage elects its leaders
                    supervisor.start_role(role)
                tasks.create_task(_announce(survey, RightOfWay.on_machine(config.folder)))
                await follow_layouts(survey, proposal)
        finally:
            _log.info("stopping")
            await supervisor.stop()


def _storage_folder(config: Config) -> Path:
    """Or where that would be. A lost machine is taken back only once it works."""
    data, layout, name = config.folder / config.data, config.layout, config.own_machine.name
    own = [*config.local_nodes, *(node for node in layout.lent_nodes if node.machine == name)]
    return next((data / node.name for node in own if node.role is Role.STORAGE), data)


async def _announce(survey: Survey, way: RightOfWay) -> None:
    while not (status := await survey.cluster()).ready:
        await asyncio.sleep(1)
        await way.give()
    _log.info("ready", feed=status.feed, api=status.api)


async def _watch(survey: Survey) -> None:
    """Sample the disk, try again what it has refused, and log each alarm once a minute."""
    while True:
        for _ in range(6):
            survey.disk.sample(uptime())
            survey.supervisor.save()
            if survey.supervisor.has_moved_replicas:
                await survey.supervisor.forget_moved_replicas()
            await asyncio.sleep(WATCH_EVERY_S)
        for alarm in alarms_of(await survey.machine()):
            _log.warning("alarm", alarm=alarm)
