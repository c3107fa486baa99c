"""How a command reaches the supervisor of its folder. It imports little, to start quickly."""

import fcntl
import http.client
import json
from pathlib import Path
from typing import Final

import msgspec
import psutil

from skywatch.base.errors import SkywatchError
from skywatch.cluster.config import LOCK_FILE, Config
from skywatch.cluster.health import (
    ClusterStatus,
    MachineStatus,
    NodeHealth,
    cluster_status,
    node_status,
)

STATUS_TIMEOUT_S: Final = 5.0
_SUPERVISOR: Final = "supervisor"


def ask(config: Config, method: str, path: str, timeout_s: float) -> bytes:
    host, port = config.local_host, config.own_machine.port
    if config.tls:
        context = config.tls.client_context()
        context.check_hostname = False  # we reach our own machine by another name than others do
        connection: http.client.HTTPConnection = http.client.HTTPSConnection(
            host, port, timeout=timeout_s, context=context
        )
    else:
        connection = http.client.HTTPConnection(host, port, timeout=timeout_s)
    try:
        connection.connect()
        refuse_another_copy(config)
        connection.request(method, path, headers={"Authorization": f"Bearer {config.password}"})
        response = connection.getresponse()
        body = response.read()
    except (OSError, http.client.HTTPException) as error:
        raise SkywatchError(f"the cluster in {config.folder} does not answer: {error}") from error
    finally:
        connection.close()
    if response.status != http.client.OK:
        raise SkywatchError(body.decode())
    return body


def refuse_another_copy(config: Config) -> None:
    """For when the cluster has answered. A copy of an `up` folder has its ports and password."""
    if config.machine is None and (config.folder / LOCK_FILE).exists() and not is_served(config):
        raise SkywatchError(f"{config.folder} is stopped, and a copy of it runs on its ports")


def is_served(config: Config) -> bool:
    """Whether a supervisor runs in this very folder."""
    try:
        with (config.folder / LOCK_FILE).open() as lock:
            fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except OSError as error:
        return not isinstance(error, FileNotFoundError)
    return False


def read_status(config: Config) -> ClusterStatus:
    """Ask the supervisor. Failing that, list the processes that it last had."""
    try:
        answer = ask(config, "GET", "/cluster", STATUS_TIMEOUT_S)
    except SkywatchError as error:
        pids, unknown = _living_pids(config.folder), NodeHealth(["unknown"])
        nodes = [node_status(config, n, pids.get(n.name), unknown) for n in config.layout.nodes]
        machine = MachineStatus(name=config.own_machine.name, nodes=nodes)
        return cluster_status(config, [str(error)], [], [machine])
    return msgspec.json.decode(answer, type=ClusterStatus)


def record_pids(folder: Path, pids: dict[str, int]) -> None:
    draft = folder / "run" / "pids.new"
    draft.write_text(json.dumps(pids | {_SUPERVISOR: psutil.Process().pid}))
    draft.replace(draft.with_suffix(".json"))


def recorded_pids(folder: Path) -> dict[str, int]:
    """The nodes' and the supervisor's, by name. Any of them may have died since."""
    return msgspec.json.decode((folder / "run" / "pids.json").read_bytes(), type=dict[str, int])


def _living_pids(folder: Path) -> dict[str, int]:
    """Only the supervisor's own children, since any other process may have reused a number."""
    try:
        pids = recorded_pids(folder)
        children = psutil.Process(pids[_SUPERVISOR]).children()
        living = {child.pid for child in children if child.status() != psutil.STATUS_ZOMBIE}
    except (OSError, ValueError, psutil.Error):
        return {}
    return {name: pid for name, pid in pids.items() if pid in living}
