"""A `Client` that follows both streams tells `on_trouble` that all is live while alerts are stalled.

Both dispatchers are paused for 12 s. In the control it follows only the alerts.
"""

import asyncio
import os
import signal
from collections.abc import AsyncIterator
from pathlib import Path

import harness as h

from skywatch.client import Client


async def drain(stream: AsyncIterator[object]) -> None:
    async for _ in stream:
        pass


async def follow(cluster: h.Cluster, control: bool) -> list[str | None]:
    told: list[str | None] = []
    client = Client(cluster.status["api"], cluster.token(), on_trouble=told.append)
    streams = [client.alerts()] if control else [client.alerts(), client.verdicts()]
    tasks = [asyncio.create_task(drain(stream)) for stream in streams]
    await asyncio.sleep(3)
    told.clear()
    for node in cluster.status["nodes"]:
        if node["role"] == "dispatcher":
            os.kill(node["pid"], signal.SIGSTOP)
    await asyncio.sleep(12)
    for task in tasks:
        task.cancel()
    return told


def test(folder: Path, control: bool) -> list[str]:
    cluster = h.Cluster(folder, h.Sky(4, 1), options=["--no-restart"])
    if not (told := asyncio.run(follow(cluster, control))):
        raise h.SetupFailed("the alerts never stalled")
    live = told.count(None)
    return [f"it was told {live} times that all was live"] if live else []


h.main(test)
