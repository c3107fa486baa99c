"""Where operators can reach each gateway.

The layout has the hosts by which machines reach one another. A public certificate may name
another, and a browser then accepts only that. So each gateway tells the others its own.
"""

import asyncio
import contextlib
from pathlib import Path
from typing import Final

from cryptography import x509
from msgspec.structs import replace

from skywatch.base.packing import pack, unpack
from skywatch.cluster.config import Config, Machine, NodeSpec, Port, Role
from skywatch.cluster.node import Node

FORMAT: Final = "address/1"
EXPIRY_ALARM_S: Final = 7 * 86_400
_SUBJECT: Final = "gateways.address"
_EVERY_S: Final = 1.0


def public_host(certificate: x509.Certificate, host: str) -> str | None:
    """That host if the certificate names it, or else its one name. None if that cannot be told."""
    extensions = (each.value for each in certificate.extensions)
    found = (each for each in extensions if isinstance(each, x509.SubjectAlternativeName))
    names = {str(name.value).lower() for each in found for name in each}
    if names & {host, f"*.{host.partition('.')[2]}"}:
        return host
    return only if len(names) == 1 and "*" not in (only := names.pop()) else None


def own_url(config: Config) -> str | None:
    """Of this machine's gateway, by the host that its certificate names."""
    own = [each for each in config.layout.with_role(Role.GATEWAY) if each.machine == config.machine]
    if not (own and config.public_tls):
        return None
    machine = config.layout.machine(own[0].machine)
    host = public_host(_first_in(config.public_tls.cert), machine.host)
    return host and f"https://{replace(machine, host=host).address(own[0].ports['api'])}"


def _first_in(chain: Path) -> x509.Certificate:
    return x509.load_pem_x509_certificates(chain.read_bytes())[0]


class Addresses:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._hosts: dict[str, str] = {}  # by gateway

    def urls(self) -> list[str]:
        layout, scheme = self._node.newest_layout, "https" if self._node.config.tls else "http"
        return [f"{scheme}://{self.of(each, 'api')}" for each in layout.with_role(Role.GATEWAY)]

    def of(self, node: NodeSpec, port: Port) -> str:
        return self.machine(node.machine).address(node.ports[port])

    def machine(self, name: str) -> Machine:
        """With the host that its gateway's certificate names."""
        layout = self._node.newest_layout
        gateways = (each.name for each in layout.with_role(Role.GATEWAY) if each.machine == name)
        machine = layout.machine(name)
        return replace(machine, host=self._hosts.get(next(gateways, ""), machine.host))

    async def exchange(self, certificate: Path) -> None:
        """Goes by that file as it now is, as each handshake does."""
        name, bus = self._node.name, self._node.store.bus
        self.note(certificate)
        async with bus.subscribe(_SUBJECT) as inbox:
            while True:
                for message in inbox.drain():
                    self._hosts |= unpack(FORMAT, message.data, dict[str, str])
                with contextlib.suppress(OSError, ValueError):  # it may just be being replaced
                    self.note(certificate)
                await bus.publish(_SUBJECT, pack(FORMAT, {name: self._hosts[name]}))
                await asyncio.sleep(_EVERY_S)

    def note(self, certificate: Path) -> None:
        """Takes this gateway's host from it, and raises or ends its alarms."""
        served = _first_in(certificate)
        node, end = self._node, served.not_valid_after_utc
        own = node.layout.machine(node.machine).host
        for alarm in "certificate's name", "certificate's end":
            node.alarms.pop(alarm, None)
        if not (host := public_host(served, own)):
            node.alarms["certificate's name"] = (
                f"its certificate names neither {own} nor just one other host, so consoles "
                "cannot move to it"
            )
        self._hosts[node.name] = host or own
        if end.timestamp() - node.now() < EXPIRY_ALARM_S:
            node.alarms["certificate's end"] = (
                f"its certificate is valid only until {end:%F %R} UTC; renew it"
            )
