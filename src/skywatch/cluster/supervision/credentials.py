"""A machine's part in rotating credentials, and in shutting out machines that are gone."""

import asyncio
import contextlib
from pathlib import Path
from typing import Final

import msgspec
import psutil

from skywatch.base.errors import InputError, SkywatchError
from skywatch.base.private import sync, write_private
from skywatch.cluster.access import StoredRegistry, access_of
from skywatch.cluster.config import AUTHORITY_KEY, Layout, Machine, Role, Tls
from skywatch.cluster.planning.certificates import key_id_at, key_id_in, new_key_in
from skywatch.cluster.planning.changes import with_keys
from skywatch.cluster.registry import Change
from skywatch.cluster.supervision.peers import MACHINE_TIMEOUT_S
from skywatch.cluster.supervision.supervisor import Supervisor
from skywatch.cluster.supervision.survey import Survey
from skywatch.storage.log.server.credentials import with_credentials
from skywatch.storage.log.server.keeper import SERVER_NAME
from skywatch.storage.log.server.reloading import reconfigure

OVERTAKEN: Final = "another rotation has overtaken this one"
_LOOK_S: Final = 1.0


class Step(msgspec.Struct, frozen=True):
    """Each part can be asked for again."""

    make_key: bool = False  # its next one, which never leaves it
    trust: bytes | None = None  # one more authority
    admit: str | None = None  # one more password
    certificate: bytes | None = None  # of its next key, to use from now on
    use: str | None = None  # one of its passwords
    only: bytes | None = None  # forget every other authority and password, and any authority's key
    rotation: int = 0  # the run that asks; see `Layout.rotation`


class Standing(msgspec.Struct, frozen=True):
    key: str  # the id of the one in use
    layout_version: int  # whose keys its storage has been given, or 0 if that is not running
    next_key: bytes | None = None  # its public half


def take(supervisor: Supervisor, step: Step) -> Standing:
    config, tls = supervisor.config, supervisor.config.tls
    assert tls
    passwords = access_of(config).passwords()
    is_current = step.rotation == config.layout.rotation or step == Step(trust=step.trust)
    if not is_current or (step.use and step.use not in passwords):
        raise InputError(OVERTAKEN)
    if step.trust and step.trust not in (trusted := tls.ca.read_bytes()):
        write_private(tls.ca, trusted + step.trust)
    if step.certificate:
        _use(tls, step.certificate)
    wanted = [*dict.fromkeys(filter(None, (step.use, *passwords, step.admit)))]
    if (wanted := wanted[:1] if step.only else wanted) != passwords:
        write_private(tls.passwords_file, "\n".join(wanted).encode())
    if step.only:
        write_private(tls.ca, step.only)
        tls.ca.with_name(AUTHORITY_KEY).unlink(missing_ok=True)
    next_key = new_key_in(_next(tls.key)) if step.make_key else None
    version = config.layout.version if _tell_storage(supervisor) else 0
    return Standing(key_id_in(tls.cert.read_bytes()), version, next_key)


def finish_exchange(tls: Tls) -> None:
    """A key and its certificate are two files, and a power cut may have come between them."""
    if _next(tls.cert).exists():
        with contextlib.suppress(FileNotFoundError):
            _next(tls.key).replace(tls.key)
        _next(tls.cert).replace(tls.cert)
        sync(tls.cert.parent)


async def follow_keys(supervisor: Supervisor) -> None:
    """Keep storage's keys those of the layout."""
    while supervisor.config.tls:
        await asyncio.sleep(_LOOK_S)
        _tell_storage(supervisor)


async def list_keys(survey: Survey, registry: StoredRegistry, layout: Layout) -> None:
    """A cluster of an earlier release lists none, and so admits machines that it has removed.

    Every machine must give its own first, since one that the list left out would be shut out.
    """

    async def key_of(machine: Machine) -> list[str]:
        with contextlib.suppress(SkywatchError, TimeoutError):
            async with asyncio.timeout(MACHINE_TIMEOUT_S):
                asking = survey.peers.request(machine, "POST", "/credentials", Standing, Step())
                return [(await asking).key]
        return []

    if layout.keys or not survey.supervisor.config.tls:
        return
    while not all(found := await asyncio.gather(*map(key_of, layout.known_machines))):
        await asyncio.sleep(_LOOK_S)
    keys = {machine.name: key for machine, key in zip(layout.known_machines, found, strict=True)}
    listed = with_keys(layout, keys)
    await registry.edit(
        lambda now: Change(layout=listed if now.layout == layout else None), "the controller"
    )


def _use(tls: Tls, certificate: bytes) -> None:
    if certificate == tls.cert.read_bytes():
        return
    if not _next(tls.key).exists() or key_id_at(_next(tls.key)) != key_id_in(certificate):
        raise InputError(OVERTAKEN)
    write_private(_next(tls.cert), certificate)
    finish_exchange(tls)


def _next(path: Path) -> Path:
    return path.with_name(f"next-{path.name}")


def _tell_storage(supervisor: Supervisor) -> bool:
    """Whether it goes by the layout now, or the machine has none."""
    config = supervisor.config
    if config.machine not in config.layout.servers:
        return True
    names = (node.name for node in config.local_nodes if node.role is Role.STORAGE)
    child = supervisor.children.get(next(names, ""))
    if not child or not child.is_running() or child.program() != SERVER_NAME:
        return False
    with contextlib.suppress(OSError, psutil.Error):  # it may just have ended
        server = psutil.Process(child.pid)
        if _has_started(server):
            reconfigure(server, lambda now: with_credentials(now, access_of(config)))
            return True
    return False


def _has_started(server: psutil.Process) -> bool:
    """Until it has a socket, the signal to reload might end it."""
    files = Path(f"/proc/{server.pid}/fd").iterdir()
    return any(file.is_socket() for file in files)
