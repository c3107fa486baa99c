"""Clients are sent to another gateway only if one is known to have got further.

Most delays are a shard's, and so the same at every gateway. A move then only adds work, since the
next gateway must read and encode that client's verdicts again. So a gateway that is late asks the
others how far they have got. If one is ahead, its streams say `stalled`.

One that stays far behind ends its streams. Their clients might otherwise stay, and it would owe
them all a backlog at once when it recovered. A client that reconnects to it loses nothing.
It probably knows no other, and each handshake makes the gateway later, so it is kept for longer.

A gateway on a machine that the keepers call slow need not wait, or get an answer: they have
compared already. Nor need one that has lost storage. But they too keep their streams if the others
say that they are as late.
"""

import asyncio
import random
from collections import deque
from typing import Final

import msgspec

from skywatch.cluster.config import NodeSpec, Role
from skywatch.cluster.health import MachineStatus, NodeHealth
from skywatch.cluster.node import Node
from skywatch.cluster.right_of_way import LATE_S
from skywatch.cluster.supervision.peers import Supervisors, ask_node
from skywatch.live.delivery.excerpts import DELAYED_S
from skywatch.live.gateway.feed import LEAD_S, Feed

BEHIND_S: Final = 3.0
LOOK_S: Final = 0.5
PATIENCE_LOOKS: Final = 10
"""Counted in looks, not seconds, so that a gateway that was frozen gets time to catch up."""
RESTS_S: Final = (5.0, 30.0, 120.0)
"""After each send-off in a row, until the gateway has been on time for all of its looks."""
ASKED: Final = 2
"""In a second, and in other failure domains, since neighbours are cut off together. If all asked
all, a late cluster would be kept busy answering."""
THROUGH: Final = "judged_through"


class Rivals:
    def __init__(self, node: Node, feed: Feed) -> None:
        self.send_offs = 0  # a stream ends when this changes
        self._node, self._feed = node, feed
        self._answered = False  # by all, when it last asked in the delay that is going on

    def are_no_better(self) -> bool:
        return self._answered and self._feed.outdone_by_s() <= LEAD_S

    async def watch(self) -> None:
        node, feed, lags_s = self._node, self._feed, deque[float](maxlen=PATIENCE_LOOKS)
        in_a_row, rest_s = 0, 0.0
        while True:
            await asyncio.sleep(LOOK_S)
            lags_s.append(feed.lag_s())
            node.facts["lag_s"] = round(lags_s[-1], 1)
            node.facts[THROUGH] = f"{feed.judged_through():.1f}"  # unlike a lag, never too good
            in_a_row, rest_s = (in_a_row, rest_s - LOOK_S) if max(lags_s) > LATE_S else (0, 0.0)
            if len(lags_s) < PATIENCE_LOOKS or rest_s > 0:
                continue
            is_late_itself = node.now() - feed.issued() > LATE_S  # a late shard is so everywhere
            slow = node.store.bus.slow and is_late_itself and not self.are_no_better()
            losing = min(lags_s) >= BEHIND_S and lags_s[-1] >= lags_s[0]
            if slow or (losing and feed.outdone_by_s() > BEHIND_S):
                node.log.warning("ending streams", lag_s=node.facts["lag_s"], slow_machine=slow)
                self.send_offs += 1
                rest_s, in_a_row = RESTS_S[min(in_a_row, len(RESTS_S) - 1)], in_a_row + 1

    async def compare(self) -> None:
        """Connections are kept, or a late gateway would spend its time on handshakes."""
        async with Supervisors.open(self._node.config) as peers:
            await self._compare(peers)

    async def _compare(self, peers: Supervisors) -> None:
        node, feed, asked = self._node, self._feed, list[NodeSpec]()
        while True:
            await asyncio.sleep(LOOK_S)
            if node.now() - feed.judged_through() <= DELAYED_S:
                self._answered = False
                continue
            layout, domains = node.newest_layout, node.newest_layout.domains
            others = [
                g for g in layout.with_role(Role.GATEWAY) if domains[g.machine] != node.domain
            ]
            if not self._answered or random.random() < 1 / PATIENCE_LOOKS:  # each costs a handshake
                asked = random.sample(others, min(ASKED, len(others)))
            questions = (self._ask(peers, rival) for rival in asked)
            _, *answers = await asyncio.gather(asyncio.sleep(LOOK_S), *questions)
            self._answered = bool(answers) and all(answers)

    async def _ask(self, peers: Supervisors, rival: NodeSpec) -> bool:
        through = float((await _facts_of(self._node, peers, rival)).get(THROUGH, 0.0))
        self._feed.elsewhere = max(self._feed.elsewhere, through)
        return through > 0


async def _facts_of(node: Node, peers: Supervisors, rival: NodeSpec) -> dict[str, float | str]:
    """Empty if it does not answer. Not asked on the bus, which a slow link clogs with the logs."""
    if not node.config.tls:  # the whole cluster is on this machine
        body = await ask_node(node.config, rival, "health")
        return msgspec.json.decode(body, type=NodeHealth).facts if body else {}
    machine = node.newest_layout.machine(rival.machine)
    status = await peers.ask_machine(machine, "/machine", MachineStatus)
    return next((n.facts for n in (status.nodes if status else ()) if n.name == rival.name), {})
