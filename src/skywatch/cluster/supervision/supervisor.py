"""Runs a folder's nodes, and moves them to each new layout without losing a job."""

import asyncio
import contextlib
from signal import SIGTERM

import structlog
from msgspec.structs import replace

from skywatch.base.errors import SkywatchError
from skywatch.cluster.access import access_of
from skywatch.cluster.config import CONFIG_FILE, Config, Layout, Machine, Role
from skywatch.cluster.ownership import holds_files
from skywatch.cluster.planning.certificates import key_id_in
from skywatch.cluster.planning.folders import forget_first_registry
from skywatch.cluster.supervision.control import record_pids
from skywatch.cluster.supervision.processes import LEAVE, Child, Launches
from skywatch.cluster.upgrading import write_as
from skywatch.storage.log.server.custody import Custody
from skywatch.storage.log.server.disk import Disk
from skywatch.storage.log.server.keeper import SERVER_NAME
from skywatch.storage.log.server.witness import forget_old_proofs

_log = structlog.get_logger()


class Supervisor:
    def __init__(self, config: Config, *, restart: bool) -> None:
        write_as(config.layout)
        self.config = config
        self.children: dict[str, Child] = {}
        self.layout_version = config.layout.version  # the newest that every child runs
        self.has_moved_replicas = False  # which its disk would not delete
        self._forgetting = asyncio.Lock()
        self._restart = restart
        self._launches = Launches(lambda: self.config)
        self._saved = config
        self._started_on: dict[str, Layout] = {}
        self._custodies: dict[str, Custody] = {}  # by storage node
        forget_old_proofs()
        self._retiring: list[asyncio.Task[None]] = []
        self._given_up: set[str] = set()  # were down while the layout had them elsewhere

    def start_role(self, role: Role) -> None:
        for node in self.config.local_nodes:
            if node.role is role and node.name not in self.children:
                self._start(node.name)

    def adopt(self, layout: Layout | None) -> bool:
        """Take the layout, for the nodes that start from now on, if it is a newer one."""
        now = self.config.layout
        if layout is None or not (layout.version > now.version or layout.follows(now)):
            return False
        if self.is_ousted_by(layout):
            path = self.config.folder / CONFIG_FILE
            path.rename(path.with_suffix(".retired"))  # so that it never starts again
            raise SkywatchError(f"{self.config.machine} has been removed or replaced")
        write_as(layout)
        self.config = replace(self.config, layout=layout)
        down = (name for name, child in self.children.items() if child.pid is None)
        self._given_up.update(name for name in down if not self._is_local(name))
        self.save()
        return True

    def is_ousted_by(self, layout: Layout) -> bool:
        """A machine that replaces this one may have its name and its address, but not its key."""
        own, tls = self.config.own_machine, self.config.tls
        if all(replace(each, datacenter=own.datacenter) != own for each in layout.known_machines):
            return True
        keys = not layout.is_rotating and layout.keys.get(own.name)  # a rerun lets it in again
        return bool(tls and keys and key_id_in(tls.cert.read_bytes()) not in keys)

    def note_beginning(self) -> None:
        """Once the registry has an entry. A cluster is begun only once."""
        if not self.config.has_begun:
            self.config = replace(self.config, has_begun=True)
            self.save()
        forget_first_registry(self.config.folder)

    @property
    def has_lost_its_replicas(self) -> bool:
        config = self.config
        folders = (config.data_dir(n) for n in config.local_nodes if n.role is Role.STORAGE)
        return config.has_begun and {holds_files(each) for each in folders if each} == {False}

    def save(self) -> None:
        """If need be and there is room. Other machines wait for this one, so it cannot wait too."""
        try:
            if self._saved is not self.config:
                self.config.save()
                self._saved = self.config
        except OSError as error:
            _log.error("cannot save the new layout", error=str(error))

    async def shed(self, *, is_fit: bool = True) -> None:
        """Stop the nodes that now run elsewhere, and replace the scorers of old shards.

        Those are not waited for, since a writer goes on until a new one has ended its shard.
        A lost machine that `is_fit` will soon be taken back, so it keeps its feeders meanwhile.
        """
        for name, layout in [*self._started_on.items()]:
            is_scorer = layout.node(name).role is Role.SCORER
            if is_scorer and layout.generation < self.config.layout.generation:
                del self._started_on[name]
                self._retiring.append(asyncio.create_task(self.children.pop(name).stop()))
        old = [name for name in self._started_on if not self._stays(name, is_fit)]
        await asyncio.gather(*map(self._remove, old))
        self.start_role(Role.SCORER)
        await self.forget_moved_replicas()

    def _stays(self, name: str, is_fit: bool) -> bool:
        if name in self._given_up:
            return False
        spec = self._started_on[name].node(name)
        has_feeders = "feed" in spec.ports and self.children[name].is_running()
        is_due_back = bool(self.config.machine) and is_fit and spec in self.config.layout.lent_nodes
        return self._is_local(name) or (has_feeders and is_due_back)

    def _is_local(self, name: str) -> bool:
        machine = self._started_on[name].node(name).machine
        return any((node.name, node.machine) == (name, machine) for node in self.config.local_nodes)

    async def forget_moved_replicas(self) -> None:
        """A server is dropped once others hold all that it did. It returns as a new one."""
        async with self._forgetting:
            try:
                await asyncio.to_thread(self._delete_moved_replicas)
                self.has_moved_replicas = False
            except OSError as error:
                _log.error("cannot delete the replicas that have moved", error=str(error))
                self.has_moved_replicas = True

    def _delete_moved_replicas(self) -> None:
        config = self.config
        layout = config.layout
        for name in {machine.name for machine in layout.known_machines} - {*layout.servers}:
            if name in layout.removed and config.machine in (None, name):
                Disk(config.folder / config.data / layout.storage_name(name)).forget_replicas()

    def outdated(self) -> list[str]:
        """The nodes that must restart to learn of the adopted layout's machines."""
        return [
            node.name
            for node in self.config.local_nodes
            if _outdated(node.role, self._started_on[node.name], self.config.layout)
            and self.children[node.name].is_running()
        ]

    async def redirect_storage(self) -> None:
        """One that is still at the gate may be waiting for a peer that has moved or gone."""
        for name, known in [*self._started_on.items()]:
            child, is_storage = self.children[name], known.node(name).role is Role.STORAGE
            is_waiting = is_storage and child.is_running() and child.program() != SERVER_NAME
            if is_waiting and storing(known) != storing(self.config.layout):
                await self.start_afresh(name)

    async def start_afresh(self, name: str) -> None:
        await self._remove(name)
        self._start(name)

    async def stop(self) -> None:
        """Storage goes last, after its keeper, so that the others can save what they hold."""
        is_a_server = self.config.machine in self.config.layout.servers  # `up` stops them all
        last = {Role.KEEPER: 1, Role.STORAGE: 2}
        turns = {node.name: last.get(node.role, 0) for node in self.config.layout.nodes}
        for turn, number in enumerate((SIGTERM, LEAVE if is_a_server else SIGTERM, SIGTERM)):
            group = [c for c in self.children.values() if turns.get(c.name, 0) == turn]
            await asyncio.gather(*(child.stop(number) for child in group), *self._retiring)
        among_others = access_of(self.config) if is_a_server else None
        await asyncio.gather(*(custody.end(among_others) for custody in self._custodies.values()))

    async def _remove(self, name: str) -> None:
        await self.children[name].stop()
        del self.children[name], self._started_on[name]
        self._given_up.discard(name)
        if custody := self._custodies.pop(name, None):
            await custody.end()

    def _start(self, name: str) -> None:
        layout = self._started_on[name] = self.config.layout
        if (node := layout.node(name)).role is Role.STORAGE:
            folder = self.config.folder / self.config.data / name
            self._custodies[name] = Custody(access_of(self.config), node.machine, folder)
        self.children[name] = Child(
            node,
            self.config.folder,
            self._launches,
            lambda: self._restarts(name),
            self._note_change,
        )

    def _restarts(self, name: str) -> bool:
        """A storage node that its keeper stopped, to mend it, did not die: it always comes back."""
        if name in self._started_on and not self._is_local(name):
            self._given_up.add(name)
            return False
        custody = self._custodies.get(name)
        return bool(custody and custody.witness.take_wish_for_restart()) or self._restart

    def _note_change(self) -> None:
        for custody in self._custodies.values():
            custody.look_now()
        pids = {name: child.pid for name, child in self.children.items() if child.pid}
        with contextlib.suppress(OSError):  # a full disk must not stop a node from starting
            record_pids(self.config.folder, pids)


def _outdated(role: Role, known: Layout, layout: Layout) -> bool:
    """Storage learns of new peers from the peers themselves, and the rest from the registry."""
    return role is Role.KEEPER and storing(known) != storing(layout)


def storing(layout: Layout) -> list[Machine]:
    return [machine for machine in layout.machines if machine.name in layout.servers]
