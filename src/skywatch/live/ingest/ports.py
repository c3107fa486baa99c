"""An ingest node's two ports, which are open only while it takes feeders."""

import asyncio
import functools
import socket
from collections.abc import Awaitable, Callable

from skywatch.cluster.config import Port
from skywatch.cluster.node import Node
from skywatch.cluster.planning.ports import listener
from skywatch.live.ingest.connections import PROBE_S, Connection
from skywatch.live.ingest.door import MOST_HANDSHAKES, Door
from skywatch.live.ingest.greeting import greet_beast, greet_relay
from skywatch.live.ingest.sweep import Feeders


class Ports:
    def __init__(
        self, node: Node, feeders: Feeders, catch_up: Callable[[], Awaitable[None]]
    ) -> None:
        self.are_open = False
        self._node, self._feeders = node, feeders
        self._serving: list[asyncio.Task[None]] = []
        name, tls = f"{node.layout.cluster_id}/{node.name}", node.config.public_tls
        beast = functools.partial(greet_beast, node.registry, catch_up)
        relay = functools.partial(greet_relay, node.registry, name)
        self._doors: dict[Port, Door] = {
            "feed": Door(beast, self._admit, node.log, proxy_protocol=node.config.proxy_protocol),
            "relay": Door(relay, self._admit, node.log, tls=tls.server_context if tls else None),
        }

    @property
    def are_shut(self) -> bool:
        """Not open, and done closing, which takes a moment."""
        return not self.are_open and all(task.done() for task in self._serving)

    @property
    def may_admit(self) -> bool:
        """Whether a Beast connection may yet be handed over."""
        return not self.are_shut or self._doors["feed"].is_greeting

    def open(self, group: asyncio.TaskGroup) -> None:
        self.are_open = True
        self._serving = [
            group.create_task(self._doors[port].serve(self._listen(port)))
            for port in self._node.spec.ports
        ]

    def close(self) -> None:
        if self.are_open:
            self.are_open = False
            for task in self._serving:
                task.cancel()

    def _admit(self, connection: Connection) -> None:
        connection.probe_every(PROBE_S)
        self._feeders.add(connection)
        if not self.are_open:  # it dialled as the ports closed, so read it to its end too
            self._feeders.send_away([connection])

    def _listen(self, port: Port) -> socket.socket:
        return listener(self._node.config.listen, self._node.spec.ports[port], MOST_HANDSHAKES)
