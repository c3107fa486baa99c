"""Where the storage servers are, and the credentials that they ask for."""

import hashlib
import ssl
import zlib
from collections.abc import Collection, Container, Mapping
from pathlib import Path
from typing import Final, NamedTuple, Protocol

from skywatch.base.spreading import failure_domains, interleaved

ACCOUNT: Final = "skywatch"  # owns the streams
SYSTEM: Final = "system"  # may ask the servers about themselves
REPLICAS: Final = 3
"""Of a lane, unless the cluster has the machines for more."""


class Server(NamedTuple):
    machine: str
    host: str
    port: int
    route_port: int
    life: int = 0  # differs from that of any removed machine with the same name
    datacenter: str | None = None

    @property
    def place(self) -> str:
        """Replicas are spread over these."""
        return self.datacenter or self.machine

    @property
    def name(self) -> str:
        """In JetStream, which refuses a removed server's name for five minutes."""
        return f"{self.machine}@{self.life}" if self.life else self.machine


def machine_of(server_name: str) -> str:
    return server_name.partition("@")[0]


class Tls(Protocol):
    """The cluster's authority and this machine's certificate, for mutual TLS."""

    @property
    def ca(self) -> Path: ...
    @property
    def cert(self) -> Path: ...
    @property
    def key(self) -> Path: ...
    def passwords(self) -> list[str]: ...
    def certificates(self) -> bytes: ...
    def client_context(self) -> ssl.SSLContext: ...
    def server_context(self, *, members_only: bool) -> ssl.SSLContext: ...


class Access(NamedTuple):
    servers: tuple[Server, ...]
    password: str
    tls: Tls | None = None
    listen: str = "127.0.0.1"  # the address that this machine's server binds
    keys: tuple[str, ...] = ()  # if any, only certificates with these keys are let in
    replicas: int = REPLICAS  # of a new lane. One that is being moved or resized has another number
    computing: Mapping[str, str] = {}  # the places of the machines that have no server
    removed: Mapping[str, int] = {}  # by machine: the `life` before which its servers are gone
    route_keys: tuple[str, ...] = ()  # those of the servers' machines
    has_begun: bool = False  # so servers that are all empty are no new cluster

    def passwords(self) -> list[str]:
        """As they are now, the one to use first. There are two while they are rotated."""
        return (self.tls.passwords() if self.tls else []) or [self.password]

    def server(self, machine: str) -> Server:
        return next(server for server in self.servers if server.machine == machine)

    def home_of(self, machine: str) -> str:
        """The server that a machine uses first: its own, or else one in its place if there is one.

        Machines with none take turns, so that each server carries about as much.
        """
        if (place := self.computing.get(machine)) is None:
            return machine
        near = [server for server in self.servers if server.place == place] or self.servers
        alike = [name for name, its in self.computing.items() if its == place]
        turn = alike.index(machine) if len(alike) > 1 else [*self.computing].index(machine)
        return near[turn % len(near)].machine

    def holders_of(
        self, log: str, absent: Container[str] = (), *, aside: bool = False
    ) -> list[str]:
        """The machines that a new log starts on. An absent one is used only to spread it.

        Numbered logs go round the machines as their writers do, which evens out the traffic.
        Those `aside` begin half way round, so that a checkpoint shares fewer routes with ticks.
        """
        number, count = log.rpartition("-")[2], len(self.servers)
        first = int(number) if number.isdigit() else zlib.crc32(log.encode())
        start = (first + aside * count // 2) % count
        ring = self.servers[start:] + self.servers[:start]
        present_first = sorted(ring, key=lambda server: server.machine in absent)
        chosen = interleaved(present_first, lambda server: server.place)[: self.replicas]
        return [server.machine for server in chosen]

    @property
    def former_names(self) -> list[str]:
        """All that a server which has been removed can have had."""
        lives = ((machine, life) for machine, end in self.removed.items() for life in range(end))
        return [Server(machine, "", 0, 0, life).name for machine, life in lives]

    @property
    def places(self) -> dict[str, str]:
        """Of the machines that have a server."""
        return {server.machine: server.place for server in self.servers}

    @property
    def domains(self) -> dict[str, str]:
        """Of all machines."""
        return failure_domains({**self.places, **self.computing})


def is_spread(holders: Collection[str], places: Mapping[str, str]) -> bool:
    """Whether the machines that hold a lane are in as many places as they could be."""
    held = {places.get(machine, machine) for machine in holders}
    return len(held) >= min(len(holders), len({*places.values()}))


def user_of(account: str, password: str) -> str:
    """A server knows one password for a user, so each password has a user of its own."""
    return f"{account}-{hashlib.sha256(password.encode()).hexdigest()[:8]}"


def machine_tag(machine: str) -> str:
    return f"machine:{machine}"


def address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
