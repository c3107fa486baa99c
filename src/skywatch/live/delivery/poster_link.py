"""The dispatcher's side of its poster. A cluster that has no webhook runs none."""

import asyncio
import math
import time

import msgspec

from skywatch.cluster.health import POSTER
from skywatch.cluster.node import Node
from skywatch.live.delivery.poster import ASKED_EVERY_S, Greeting
from skywatch.live.delivery.watcher_link import Ask, Processes
from skywatch.live.delivery.webhooks import Failing, show
from skywatch.storage.log.duty import BEAT_S, SILENT_BEATS

SLOW_S, HUNG_S = 10.0, 60.0
"""One that takes longer to answer is a problem, and then is replaced. It may wait for storage."""


class Posters(Processes):
    """A standby keeps one that follows the registry and the alerts, so that no page waits."""

    def __init__(self, node: Node) -> None:
        super().__init__(node.facts, POSTER)
        self._node, self._asked_at = node, math.inf

    def problem(self) -> str | None:
        is_slow = time.monotonic() > self._asked_at + SLOW_S
        return "the process that posts webhooks is not answering" if is_slow else None

    def is_wanted(self) -> bool:
        return any(each.webhooks for each in self._node.registry.operators.values())

    async def prepare(self) -> asyncio.subprocess.Process:
        """Storage may have moved to other machines since the dispatcher started."""
        if not self._spare or self._spare.returncode is not None:
            config = msgspec.structs.replace(self._node.config, layout=self._node.newest_layout)
            greeting = Greeting(str(config.folder), config.encode(), self._node.spec)
            self._greeting = msgspec.json.encode(greeting)
        return await super().prepare()

    async def post(self, node: Node) -> None:
        """One poster's time on duty. It ends if this process sleeps long enough to be deposed.

        A successor may have posted newer things meanwhile, and a new poster reads what was sent.
        """
        while not self.is_wanted():
            await asyncio.sleep(ASKED_EVERY_S)
        clock = asyncio.get_running_loop().time
        try:
            async with self.next() as ask:
                awake_at = clock()
                while True:
                    async with asyncio.timeout(HUNG_S), asyncio.TaskGroup() as group:
                        answer, self._asked_at = group.create_task(_asked(ask)), time.monotonic()
                        while not answer.done():
                            await asyncio.sleep(ASKED_EVERY_S)
                            if awake_at + SILENT_BEATS * BEAT_S < (awake_at := clock()):
                                answer.cancel()
                                return
                    show(node, answer.result())
        finally:
            self._asked_at = math.inf
            show(node, {})


async def _asked(ask: Ask) -> Failing:
    return msgspec.json.decode(await ask(b""), type=Failing)
