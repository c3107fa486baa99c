"""A cluster's configuration: its machines, their nodes, its logs and its credentials.

A node reads it once, at start. When the servers change, the keepers are restarted one at a time;
when the shards change, the scorers are. The others find the new layout in the registry.
"""

import contextlib
import functools
import hashlib
import math
import ssl
from collections.abc import Iterable
from enum import StrEnum
from pathlib import Path
from typing import Final, Literal, NamedTuple

import msgspec

from skywatch.base.errors import FormatError, SkywatchError
from skywatch.base.private import write_private
from skywatch.base.spreading import failure_domains, interleaved

SEED_MODEL: Final = Path("model", "model.zst")
CONFIG_FILE: Final = "cluster.json"
AUTHORITY_KEY: Final = "ca-key.pem"
"""It belongs with the administrator. Earlier releases put it in each machine's `tls` folder."""
LOCK_FILE: Final = "run/lock"  # held by whatever runs the folder's nodes
LODGERS: Final = "lodgers"  # in a machine's folder, the folder of theirs
LOOPBACK: Final = "127.0.0.1"
_TICKS_S: Final = ((16, 0.2), (math.inf, 0.4))

Port = Literal["client", "route", "feed", "relay", "api"]


class Role(StrEnum):
    STORAGE = "storage"
    KEEPER = "keeper"
    INGEST = "ingest"
    SCORER = "scorer"
    CALIBRATOR = "calibrator"
    LEARNER = "learner"
    DISPATCHER = "dispatcher"
    GATEWAY = "gateway"
    ARCHIVER = "archiver"


_KEEPING_FILES: Final = (Role.STORAGE, Role.ARCHIVER, Role.INGEST, Role.GATEWAY, Role.SCORER)


class Machine(msgspec.Struct, frozen=True, omit_defaults=True):
    name: str
    host: str  # the name or address that others connect to
    port: int  # its supervisor's, and the first of the block that its nodes use
    datacenter: str | None = None  # all of a cluster's machines have one, or none has
    lodges_with: str | None = None
    """If it is no machine of its own, but a second or third storage server on this one.

    JetStream cannot grow from one server to several. So a cluster that starts on one machine has
    two such lodgers, and each leaves when a real machine is added.
    """

    @property
    def place(self) -> str:
        """Copies and standbys are spread over these."""
        return self.datacenter or self.name

    def address(self, port: int) -> str:
        return f"[{self.host}]:{port}" if ":" in self.host else f"{self.host}:{port}"


def in_turn(machines: Iterable[Machine]) -> list[Machine]:
    """The order in which numbered nodes, and their logs, go round the machines."""
    return interleaved(machines, lambda machine: machine.place)


class NodeSpec(msgspec.Struct, frozen=True):
    """One process.

    Nodes with the same role and index are a group in different places: a shard's scorers,
    the calibrators, the learners, the dispatchers, the archivers. The first is the one that
    should be active. Each node of another role has an index of its own.
    """

    name: str
    role: Role
    index: int
    machine: str
    ports: dict[Port, int]  # none for an ingest node that only keeps another machine's log going


class Lost(msgspec.Struct, frozen=True):
    """A machine that stayed dead or unfit, so that others took its work until it returns."""

    machine: Machine
    nodes: list[NodeSpec]
    ailment: str = ""  # if it was running


class Layout(msgspec.Struct, frozen=True):
    """The part of the configuration that every machine shares."""

    cluster_id: str
    version: int  # rises with each change
    shard_counts: list[int]  # one for each generation of shards; the last is current
    machines: list[Machine]
    nodes: list[NodeSpec]
    leaving: list[str] | str | None = None  # see `leavers`; earlier releases removed one at a time
    scrape_digest: str = ""  # of monitoring's token. Each folder has it, so it needs no majority.
    removed: dict[str, int] = {}  # by machine: the version that last dropped one of that name
    lost: dict[str, Lost] = {}  # by name. Each is among `machines` until its replicas have moved.
    balancing: bool = False  # the replicas are to be spread evenly
    edition: int = 1  # of the formats that are written; see `base/edition.py`
    keys: dict[str, list[str]] = {}  # by machine: the ids of its TLS keys. See `admitted_keys`.
    rotation: int = 0  # while one is unfinished, the version at which its newest run began
    replicas: int = 3  # of each lane. While their number changes, this is the larger.

    @property
    def admitted_keys(self) -> tuple[str, ...]:
        """Only these open storage. An earlier release listed none, and then any key does."""
        names = (machine.name for machine in self.known_machines)
        return tuple(sorted(key for name in names for key in self.keys.get(name, ())))

    @property
    def mark(self) -> str:
        """Machines whose marks differ have something to tell each other."""
        return f"{self.version} {sum(self.removed.values())}"

    def follows(self, other: "Layout") -> bool:
        """Whether it has come of that one. An old copy that ran alone can have a higher version."""
        known = {*(machine.name for machine in self.known_machines), *self.removed}
        return (
            self.cluster_id == other.cluster_id
            and all(machine.name in known for machine in other.known_machines)
            and all(self.removed.get(name, 0) >= life for name, life in other.removed.items())
            and (self.removed != other.removed or self.version > other.version)
        )

    @property
    def is_rotating(self) -> bool:
        """An earlier release names no run, but leaves a machine two keys."""
        listed = (self.keys.get(machine.name, ()) for machine in self.known_machines)
        return bool(self.rotation) or any(len(keys) > 1 for keys in listed)

    @property
    def leavers(self) -> list[str]:
        """The machines that are being removed for good."""
        return [self.leaving] if isinstance(self.leaving, str) else self.leaving or []

    @property
    def generation(self) -> int:
        return len(self.shard_counts) - 1

    @property
    def shards(self) -> int:
        return self.shard_counts[-1]

    @property
    def tick_s(self) -> float:
        """How often reception logs advance, and so shards tick.

        Each tick, every log sends every shard a message, and every shard sends every gateway one.
        In a large cluster those cost more than the receptions in them, so it ticks less often.
        With longer ticks still, ingest could not wait for receipts: see journal/spares.md.
        """
        pairs = len(self.with_role(Role.INGEST)) * self.shards
        return next(tick_s for most, tick_s in _TICKS_S if pairs <= most)

    @property
    def datacenters(self) -> list[str]:
        return [*dict.fromkeys(m.datacenter for m in self.machines if m.datacenter)]

    @property
    def places(self) -> dict[str, str]:
        return {machine.name: machine.place for machine in self.machines}

    @property
    def servers(self) -> list[str]:
        """The machines that store. The others only compute."""
        return [node.machine for node in self.with_role(Role.STORAGE)]

    @property
    def lodgers(self) -> list[Machine]:
        return [machine for machine in self.machines if machine.lodges_with]

    @property
    def survives(self) -> int:
        """How many machines may fail at once. Each job has one node more than that."""
        return self.replicas // 2

    @property
    def domains(self) -> dict[str, str]:
        return failure_domains(self.places)

    def node(self, name: str) -> NodeSpec:
        for node in self.nodes:
            if node.name == name:
                return node
        known = ", ".join(node.name for node in self.nodes)
        raise SkywatchError(f"there is no node named {name!r}; the nodes are {known}")

    @property
    def known_machines(self) -> list[Machine]:
        """Lost ones too."""
        return [*dict.fromkeys([*self.machines, *(each.machine for each in self.lost.values())])]

    @property
    def lent_nodes(self) -> list[NodeSpec]:
        """Those that lost machines will get back."""
        return [node for lost in self.lost.values() for node in lost.nodes]

    def machine(self, name: str) -> Machine:
        for machine in self.known_machines:
            if machine.name == name:
                return machine
        known = ", ".join(machine.name for machine in self.machines)
        raise SkywatchError(f"there is no machine named {name!r}; the machines are {known}")

    def with_role(self, role: Role) -> list[NodeSpec]:
        return [node for node in self.nodes if node.role is role]

    def group(self, role: Role, index: int = 0) -> list[NodeSpec]:
        return [node for node in self.with_role(role) if node.index == index]

    def workers(self, machine: str) -> list[NodeSpec]:
        """A machine's nodes that could run elsewhere."""
        return [n for n in self.nodes if n.machine == machine and not self.must_stay(n)]

    def must_stay(self, node: NodeSpec) -> bool:
        """Until its machine is dropped, since others copy from it."""
        is_emptying = node.role is Role.ARCHIVER and node.machine in self.leavers
        return is_emptying or node.role in (Role.STORAGE, Role.KEEPER)

    @property
    def archivers(self) -> list[NodeSpec]:
        """Those that have a share of the archive. A leaver's only serves what it holds."""
        return [node for node in self.with_role(Role.ARCHIVER) if node.machine not in self.leavers]

    @property
    def archive_domains(self) -> dict[str, str]:
        """As `domains`, among the machines that have a share."""
        places = self.places
        return failure_domains({node.machine: places[node.machine] for node in self.archivers})

    def takes_feeders(self, machine: str) -> bool:
        """If so, its disk may hold receptions that no log has. That goes for a lost one too."""
        own = self.lost[machine].nodes if machine in self.lost else self.workers(machine)
        return any("feed" in node.ports for node in own)

    def storage_name(self, machine: str) -> str:
        """The name of a machine's storage node, also while it has none."""
        nodes = [*self.nodes, *self.lent_nodes]
        keeper = next(n for n in nodes if n.machine == machine and n.role is Role.KEEPER)
        return f"{Role.STORAGE}-{keeper.index}"

    def address(self, node: NodeSpec, port: Port) -> str:
        """The "host:port" that others connect to."""
        return self.machine(node.machine).address(node.ports[port])

    def addresses(self, role: Role, port: Port) -> list[str]:
        return [self.address(node, port) for node in self.with_role(role) if node.ports]


class Tls(NamedTuple):
    """PEM files: the cluster's own authority, and this machine's certificate and key."""

    ca: Path
    cert: Path
    key: Path

    @property
    def passwords_file(self) -> Path:
        return self.ca.with_name("passwords")

    def passwords(self) -> list[str]:
        """Storage's, the one to use first. None until they have been rotated."""
        return self.passwords_file.read_text().split() if self.passwords_file.exists() else []

    def certificates(self) -> bytes:
        return self.ca.read_bytes() + self.cert.read_bytes()

    def client_context(self) -> ssl.SSLContext:
        context = ssl.create_default_context(cafile=self.ca)
        context.load_cert_chain(self.cert, self.key)
        return context

    def server_context(self, *, members_only: bool = False) -> ssl.SSLContext:
        """Each handshake uses the files as they then are, so a rotation needs no restart."""

        @functools.lru_cache(1)
        def loaded(_certificates: bytes) -> ssl.SSLContext:
            context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=self.ca)
            context.load_cert_chain(self.cert, self.key)
            if members_only:
                context.verify_mode = ssl.CERT_REQUIRED
            return context

        def renew(connection: ssl.SSLSocket | ssl.SSLObject, *_: object) -> None:
            with contextlib.suppress(OSError):  # one file of a pair may just be being replaced
                connection.context = loaded(self.certificates())

        first = loaded(self.certificates())
        first.sni_callback = renew
        return first


def tls_in(folder: Path) -> Tls:
    return Tls(*(folder / "tls" / name for name in ("ca.pem", "cert.pem", "key.pem")))


class Config(msgspec.Struct, frozen=True, kw_only=True):
    """What one folder runs: a whole cluster on loopback, or one machine of a spread one."""

    format: Literal["cluster/1"] = "cluster/1"
    folder: Path
    layout: Layout
    password: str  # for its supervisor, and for storage until `Tls.passwords` has any
    machine: str | None = None  # None when the folder runs every machine
    listen: str = LOOPBACK  # the address that nodes bind
    data: Path = Path("data")  # relative to the folder, unless absolute
    proxy_protocol: bool = False  # feeders' connections begin with a PROXY header
    labels_its_data: bool = False  # and always has, unlike a folder of the first release
    has_begun: bool = False  # the registry has had an entry, so empty disks are no new cluster

    @property
    def local_nodes(self) -> list[NodeSpec]:
        return [node for node in self.layout.nodes if self.machine in (None, node.machine)]

    @property
    def own_machine(self) -> Machine:
        """Machines that share a folder share its supervisor, and so its address."""
        return self.layout.machine(self.machine) if self.machine else self.layout.machines[0]

    @property
    def other_machines(self) -> list[Machine]:
        """Those with supervisors of their own."""
        return [m for m in self.layout.machines if self.machine not in (None, m.name)]

    @property
    def local_host(self) -> str:
        """Where this machine's own commands find it."""
        return {"0.0.0.0": LOOPBACK, "::": "::1"}.get(self.listen, self.listen)

    @property
    def tls(self) -> Tls | None:
        """Required of all traffic between machines. None when everything is on loopback."""
        return None if self.machine is None else tls_in(self.folder)

    @property
    def public_tls(self) -> Tls | None:
        """For operators and relaying feeders: the administrator's certificate, else our own."""
        cert, key = self.folder / "tls/public-cert.pem", self.folder / "tls/public-key.pem"
        return Tls(self.tls.ca, cert, key) if self.tls and cert.exists() else self.tls

    @property
    def api_urls(self) -> list[str]:
        scheme = "https" if self.tls else "http"
        return [f"{scheme}://{address}" for address in self.layout.addresses(Role.GATEWAY, "api")]

    @property
    def seed_model(self) -> Path | None:
        """The `--model` folder, to start from while the cluster has published no model."""
        path = self.folder / SEED_MODEL
        return path.parent if path.is_file() else None

    def data_dir(self, node: NodeSpec) -> Path | None:
        keeps_files = node.role in _KEEPING_FILES
        return self.folder / self.data / node.name if keeps_files else None

    def probe_socket(self, node: NodeSpec) -> str:
        """Where a node answers its supervisor. It is abstract, so the folder's path may be long.

        In a reshard, two scorers of one name run for a while.
        """
        generation = self.layout.generation if node.role is Role.SCORER else 0
        name = f"{node.name}@{generation}" if generation else node.name
        return f"\0skywatch-{hashlib.sha256(bytes(self.folder)).hexdigest()[:16]}-{name}"

    def encode(self) -> bytes:
        fields = msgspec.to_builtins(self, enc_hook=str)
        del fields["folder"]  # so that the folder can be moved or copied
        return msgspec.json.format(msgspec.json.encode(fields))

    def save(self) -> None:
        write_private(self.folder / CONFIG_FILE, self.encode())


def load_config(folder: Path) -> Config:
    path = folder / CONFIG_FILE
    if not path.exists():
        raise SkywatchError(f"{folder} holds no cluster: start one with `skywatch up`")
    return decode_config(folder, path.read_bytes())


def decode_config(folder: Path, data: bytes) -> Config:
    try:
        fields = msgspec.json.decode(data, type=dict) | {"folder": folder.resolve()}
        return msgspec.convert(fields, Config, dec_hook=lambda _kind, value: Path(value))
    except msgspec.DecodeError as error:
        raise FormatError(f"{folder / CONFIG_FILE}: {error}") from error
