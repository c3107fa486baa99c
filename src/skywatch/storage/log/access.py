"""Where the storage servers are, and the credentials that they ask for."""

import ssl
from pathlib import Path
from typing import Final, NamedTuple, Protocol

ACCOUNT: Final = "skywatch"  # owns the streams; also the name of its one user
SYSTEM: Final = "system"  # may ask the servers about themselves
REPLICAS: Final = 3


class Server(NamedTuple):
    machine: str
    host: str
    port: int
    route_port: int
    life: int = 0  # differs from that of any removed machine with the same name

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
    def client_context(self) -> ssl.SSLContext: ...
    def server_context(self, *, members_only: bool) -> ssl.SSLContext: ...


class Access(NamedTuple):
    servers: tuple[Server, ...]
    password: str
    tls: Tls | None = None
    listen: str = "127.0.0.1"  # the address that this machine's server binds

    def server(self, machine: str) -> Server:
        return next(server for server in self.servers if server.machine == machine)

    def homes_on(self, machine: str) -> list[str]:
        """A log whose home is one machine starts with replicas there and on the next two."""
        at = self.servers.index(self.server(machine))
        return [self.servers[at - back].machine for back in range(min(REPLICAS, len(self.servers)))]


def home_tag(machine: str) -> str:
    return f"home:{machine}"


def address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
