"""Reaching a cluster's storage, and the registry that it holds."""

import asyncio
import contextlib
import getpass
import os
import socket
import time
from collections.abc import AsyncIterator
from typing import Final, Self

from msgspec.structs import replace

from skywatch.base.errors import SkywatchError
from skywatch.base.packing import pack, unpack
from skywatch.cluster import logs
from skywatch.cluster.config import Config, Role, in_turn
from skywatch.cluster.registry import FORMAT, Author, Change, Proposal, Registry
from skywatch.cluster.supervision.control import refuse_another_copy
from skywatch.cluster.upgrading import write_as
from skywatch.storage.log import Conflict, Entry, Ledger, Store
from skywatch.storage.log.access import Access, Server

COMMAND_WAIT_S: Final = 30.0
"""Longer than the storage nodes need to elect new leaders."""
LEASE_S: Final = 5.0
"""A node serves operators for this long after it last proved that its registry was current."""


def access_of(config: Config) -> Access:
    layout = config.layout
    ports = {node.machine: node.ports for node in layout.with_role(Role.STORAGE)}
    servers = tuple(
        Server(
            machine.name,
            machine.host,
            ports[machine.name]["client"],
            ports[machine.name]["route"],
            layout.removed.get(machine.name, 0),
            machine.datacenter,
        )
        for machine in in_turn(layout.machines)
        if machine.name in ports
    )
    computing = {name: place for name, place in layout.places.items() if name not in ports}
    secrets = config.password, config.tls, config.listen, layout.admitted_keys
    route_keys = tuple(sorted(key for name in ports for key in layout.keys.get(name, ())))
    access = Access(servers, *secrets, layout.replicas, computing, layout.removed, route_keys)
    return access._replace(has_begun=config.has_begun)


def administrator() -> str:
    """Who runs this command, on their own word: whoever can read the folder can write anything."""
    try:
        user = os.environ.get("SKYWATCH_ACTOR") or os.environ.get("SUDO_USER") or getpass.getuser()
    except (KeyError, OSError):  # a container's user may have no name
        user = f"uid {os.getuid()}"
    return f"{user}@{socket.gethostname()}".encode(errors="replace").decode()


class StoredRegistry(Registry):
    """A registry whose version is the number of the last ledger entry applied to it."""

    def __init__(self, ledger: Ledger) -> None:
        super().__init__()
        self._ledger = ledger
        self._refreshing = asyncio.Lock()
        self._begun = self._completed = 0  # counts of refreshes

    @classmethod
    async def open(cls, store: Store) -> Self:
        """Load what any one storage node has, so that a node can start during an election."""
        registry = cls(await store.ledger(logs.REGISTRY))
        await registry.read_through(await registry._ledger.last_hint())
        return registry

    async def follow(self) -> None:
        async for entry in self._ledger.follow(self.version + 1):
            self._take(entry)

    async def refresh(self) -> None:
        """Catch up with all that was committed before this call. Waits while there is no majority.

        Callers that arrive during one refresh share the next.
        """
        begun_before = self._begun
        async with self._refreshing:
            if self._completed > begun_before:
                return
            self._begun += 1
            await self.read_through(await self._ledger.last())
            self._completed = self._begun

    async def confirm(self) -> None:
        """Catch up with every `edit` that has returned. It needs a majority, but no leader."""
        await self.read_through(await self._ledger.last_of_majority(self.version))

    async def edit(self, propose: Proposal, actor: str | None = None) -> Change:
        """Commit a change, working it out afresh if another was committed first.

        Its one entry names its actor too, so that no change can miss the audit log.
        """
        while True:
            await self.refresh()
            change, version = propose(self), self.version
            if change == Change():
                return change
            signed = replace(change, author=Author(time.time(), actor or administrator()))
            with contextlib.suppress(Conflict):
                number = await self._ledger.append(pack(FORMAT, signed), after=version)
                await self._ledger.last()  # a fence, so that `confirm` fetches no bulky record
                await self._ledger.last_of_majority(number)
                await self.read_through(number)
                return change

    async def read_through(self, last: int) -> None:
        if last > self.version:
            async for entry in self._ledger.read(self.version + 1, last):
                self._take(entry)

    def _take(self, entry: Entry) -> None:
        if entry.number > self.version:
            self.apply(unpack(FORMAT, entry.data, Change))


@contextlib.asynccontextmanager
async def connect(config: Config) -> AsyncIterator[tuple[Store, StoredRegistry]]:
    """For commands: the store and the current registry, or an error if there is no majority."""
    async with Store.connect(access_of(config), config.machine) as store:
        async with majority_answers(config):
            registry = await StoredRegistry.open(store)
            await registry.refresh()
        refuse_another_copy(config)
        try:  # a change that came before the first entry would displace it, or a restored backup
            async with asyncio.timeout(COMMAND_WAIT_S):
                await registry.read_through(1)
        except TimeoutError as error:
            raise SkywatchError(f"the cluster in {config.folder} is still starting") from error
        newest = config_now(config, registry)
        write_as(newest.layout)
        if access_of(newest) == access_of(config):
            yield store, registry
            return
    async with connect(newest) as connected:
        yield connected


def config_now(config: Config, registry: Registry) -> Config:
    """Only a folder that is being served learns of new layouts by itself."""
    if registry.layout and registry.layout.version > config.layout.version:
        return replace(config, layout=registry.layout)
    return config


@contextlib.asynccontextmanager
async def majority_answers(config: Config) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(COMMAND_WAIT_S):
            yield
    except TimeoutError as error:
        raise SkywatchError(
            f"no majority of the storage nodes answered in {COMMAND_WAIT_S:g} s; "
            f"see `skywatch status --dir {config.folder}`"
        ) from error


def current_registry(config: Config) -> Registry:
    return commit(config, lambda _registry: Change())


def commit(config: Config, propose: Proposal) -> Registry:
    """Make one change from a command, and return the registry that results."""

    async def run() -> Registry:
        async with connect(config) as (_store, registry), majority_answers(config):
            await registry.edit(propose)
            return registry

    return asyncio.run(run())


def withdraw(config: Config, propose: Proposal) -> None:
    """Commit a change that ends someone's access, and wait until no node can still grant it."""
    commit(config, propose)
    time.sleep(LEASE_S)
