"""An ingest node's two ports, which are open only while it takes feeders."""

import asyncio
import functools
import socket
from collections.abc import Awaitable, Callable

from skywatch.cluster.config import Port
from skywatch.cluster.node import Node
from skywatch.cluster.planning.ports import listener
from skywatch.live.ingest.connections.acceptor import MOST_HANDSHAKES, Acceptor
from skywatch.live.ingest.connections.connection import PROBE_S, Connection
from skywatch.live.ingest.connections.greeting import BeastGreeter, greet_relay
from skywatch.live.ingest.connections.sweep import Feeders
from skywatch.live.ingest.connections.unknown_feeders import UnknownFeeders
from skywatch.live.ingest.jobs import Jobs


class Ports:
    def __init__(
        self,
        node: Node,
        feeders: Feeders,
        catch_up: Callable[[], Awaitable[bool]],
        unknown: UnknownFeeders,
        jobs: Jobs,
    ) -> None:
        self.are_open = False
        self._node, self._feeders, self._jobs = node, feeders, jobs
        self._serving: dict[Port, asyncio.Task[None]] = {}
        name, tls = f"{node.layout.cluster_id}/{node.name}", node.config.public_tls
        beast = self._beast = BeastGreeter(node.registry, catch_up, unknown)
        self.withdrawals = beast.withdrawals
        relay = functools.partial(greet_relay, node.registry, name)
        self._acceptors: dict[Port, Acceptor] = {
            "feed": Acceptor(
                beast, self._admit, node.log, proxy_protocol=node.config.proxy_protocol
            ),
            "relay": Acceptor(
                relay, self._admit, node.log, tls=tls.server_context if tls else None
            ),
        }

    @property
    def are_shut(self) -> bool:
        """Not open, and done closing, which takes a moment."""
        return not self.are_open and all(task.done() for task in self._serving.values())

    @property
    def may_admit(self) -> bool:
        """Whether a Beast connection may yet be handed over, without waiting for a majority."""
        return not self.are_shut or self._acceptors["feed"].greeting > self._beast.doubts

    @property
    def has_doubts(self) -> bool:
        return self._beast.doubts > 0

    def open(self) -> None:
        self.are_open = True
        for port in self._node.spec.ports:
            self._serve(port)

    def close(self) -> None:
        self.are_open = False
        for port in filter(self._is_served, self._serving):
            self._serving[port].cancel()

    def refuse_relays(self) -> None:
        if self._is_served("relay"):
            self._serving["relay"].cancel()

    def take_relays(self) -> None:
        if self.are_open and "relay" in self._serving and self._serving["relay"].done():
            self._serve("relay")

    def _serve(self, port: Port) -> None:
        self._serving[port] = self._jobs.start(self._acceptors[port].serve(self._listen(port)))

    def _is_served(self, port: Port) -> bool:
        return port in self._serving and not self._serving[port].cancelling()

    def _admit(self, connection: Connection) -> None:
        connection.probe_every(PROBE_S)
        self._feeders.add(connection)
        if connection.revoked:
            self._feeders.revoke(connection)
        elif connection.relay and not self._is_served("relay"):
            self._feeders.send_away([connection])  # it dialled as the port closed

    def _listen(self, port: Port) -> socket.socket:
        return listener(self._node.config.listen, self._node.spec.ports[port], MOST_HANDSHAKES)
