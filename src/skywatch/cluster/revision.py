"""Tells when a rolling upgrade has ended, so that a new field of a log entry can be used.

A machine on the older release would ignore the field: its standbys would get other verdicts, and
its archiver would drop it.
"""

import asyncio
from contextlib import suppress
from typing import Final

from skywatch.cluster.node import Node
from skywatch.storage.log import Bus

REVISION: Final = 3
"""Raise it when entries gain such a field, or the engine gains `RULES`."""

_ANSWER_S: Final = 1.0


async def tell_revision(bus: Bus, machine: str) -> None:
    async with bus.subscribe(_subject(machine)) as requests:
        async for request in requests:
            await bus.publish(request.reply, b"%d" % REVISION)


async def until_all_have_revision(node: Node) -> None:
    upgraded = {node.machine}
    while lacking := {machine.name for machine in node.newest_layout.machines} - upgraded:
        for machine in sorted(lacking):
            with suppress(TimeoutError):
                if int(await node.store.bus.request(_subject(machine), b"", _ANSWER_S)) >= REVISION:
                    upgraded.add(machine)
        await asyncio.sleep(0 if lacking <= upgraded else _ANSWER_S)


def _subject(machine: str) -> str:
    return f"revision.{machine}"
