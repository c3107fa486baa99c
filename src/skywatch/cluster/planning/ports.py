"""Each machine uses a block of consecutive ports, of which its supervisor holds the first."""

import math
import random
import socket
from collections.abc import Sequence
from pathlib import Path
from typing import Final

from skywatch.base.errors import SkywatchError
from skywatch.cluster.config import LOOPBACK, Machine, NodeSpec, Port

BLOCK: Final = 100
LODGERS_PORTS: Final = (90, 93)
"""Places in a machine's block. Each needs three."""
_MACHINES_A_BLOCK: Final = 8
_LOWEST: Final = 10_000
_MOST_CLAIMS: Final = 2
_CLAIMS: Final[list[socket.socket]] = []
_USUAL: Final[dict[Port, int]] = {"client": 1, "route": 2, "feed": 3, "relay": 4, "api": 5}
"""Places in a block. They are alike on every machine, so that one name can stand for several."""


def span_of(machines: int) -> int:
    """How many ports so many machines may use, if they share their first, as those of `up` do."""
    return BLOCK * math.ceil(machines / _MACHINES_A_BLOCK)


def free_block(span: int = BLOCK) -> int:
    """A block that is unused on loopback, and that outgoing connections will never borrow from.

    A port in the kernel's ephemeral range could be taken while its node is down.
    """
    low, high = map(int, Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split())
    firsts = list(range(_LOWEST, 65_536 - span, BLOCK))
    random.shuffle(firsts)  # so that clusters that start together pick different blocks
    firsts.sort(key=lambda first: first + span > low and first <= high)
    for first in firsts:
        if all(is_free(LOOPBACK, port) for port in range(first, first + span)) and _claim(first):
            return first
    raise SkywatchError(f"found no {span} consecutive free ports on {LOOPBACK}")


def _claim(first: int) -> bool:
    """Keeps other processes from picking this block, in the seconds before it is bound."""
    try:
        _CLAIMS.append(socket.create_server(f"\0skywatch-ports-{first}", family=socket.AF_UNIX))
    except OSError:
        return False
    if len(_CLAIMS) > _MOST_CLAIMS:
        _CLAIMS.pop(0).close()
    return True


def listener(host: str, port: int, backlog: int | None = None) -> socket.socket:
    """On the host's IPv4 address if it has one, and otherwise on its IPv6 address."""
    found = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    family, *_, address = min(found, key=lambda each: each[0] != socket.AF_INET)
    return socket.create_server(address, family=family, backlog=backlog)


def is_free(host: str, port: int) -> bool:
    try:
        listener(host, port).close()
    except OSError:
        return False
    return True


def unused_ports(
    machine: Machine, nodes: Sequence[NodeSpec], kinds: Sequence[Port], span: int = BLOCK
) -> dict[Port, int]:
    """The usual ports, or the lowest others of the block if a neighbour among `nodes` has them."""
    taken = {port for node in nodes for port in node.ports.values()}
    if taken.isdisjoint((usual := {kind: machine.port + _USUAL[kind] for kind in kinds}).values()):
        return usual
    others = range(machine.port + len(_USUAL) + 1, machine.port + span)
    if len(free := [port for port in others if port not in taken]) < len(kinds):
        raise SkywatchError(f"machine {machine.name} has used all {span} of its ports")
    return dict(zip(kinds, free, strict=False))
