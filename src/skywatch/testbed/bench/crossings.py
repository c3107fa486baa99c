"""Counts the bytes that pass between data centres, from the kernel's count for each connection.

A connection is counted both ways at the end that dialled it. What it carried between the last
reading and its close is missed, and so are packets' headers.
"""

import re
import socket
import subprocess
from collections import Counter
from collections.abc import Mapping

from skywatch.cluster.config import Config, Role

_CONNECTION = re.compile(r"(\S+) +\[?([^\s\]]+)\]?:(\d+) +users:\(\(.*?pid=(\d+)(.*)")
_BYTES = re.compile(r"bytes_(acked|received):(\d+)")


class Crossings:
    def __init__(self, config: Config) -> None:
        layout = config.layout
        self._places = {node.name: layout.places[node.machine] for node in layout.nodes}
        self._roles = {node.name: node.role.value for node in layout.nodes}
        self._servers = {
            (str(found[4][0]), port): layout.places[node.machine]
            for node in layout.with_role(Role.STORAGE)
            for found in socket.getaddrinfo(layout.machine(node.machine).host, None)
            for port in node.ports.values()
        }
        self._before: dict[tuple[str, str, str, str], int] = {}

    def since_last(self, nodes: Mapping[int, str]) -> Counter[tuple[str, str, str]]:
        """By sender, receiver and dialling role. `nodes` names this machine's processes."""
        ports = " or ".join({f"dport = :{port}" for _, port in self._servers})
        command = "ss", "-HOtinp", "state", "established", f"( {ports} )"
        listing = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        grown, counts = Counter[tuple[str, str, str]](), {}
        for own, host, port, pid, facts in _CONNECTION.findall(listing):
            here = self._places.get(nodes.get(int(pid), ""))
            there = self._servers.get((host, int(port)))
            if here and there and here != there:
                for way, count in _BYTES.findall(facts):
                    counts[key := (own, host, port, way)] = int(count)
                    ends = (here, there) if way == "acked" else (there, here)
                    path = *ends, self._roles[nodes[int(pid)]]
                    grown[path] += max(int(count) - self._before.get(key, 0), 0)
        self._before = counts
        return grown
