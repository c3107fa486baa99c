"""The poster's process: `python -m skywatch.live.delivery.poster`, a child of a dispatcher.

It posts webhooks and pages, from its own reading of the alert log. So whatever it does to its
processor holds up no alert. It posts only while its dispatcher, on duty, keeps asking how it fares.
"""

import asyncio
import math
import os
import sys
import time
from functools import partial
from pathlib import Path
from typing import Final

import msgspec
import structlog
import uvloop

from skywatch.base.children import LENGTH, name_process
from skywatch.base.log_format import configure_logging
from skywatch.cluster.config import NodeSpec, decode_config
from skywatch.cluster.health import POSTER
from skywatch.cluster.node import Node
from skywatch.cluster.runtime import run_node
from skywatch.live.delivery.webhooks import Failing, post_all

ASKED_EVERY_S: Final = 0.2
_UNASKED_S: Final = 0.7  # a dispatcher that is silent for longer may have been deposed


class Greeting(msgspec.Struct):
    """The first request, which gets no answer. The others are empty."""

    folder: str
    config: bytes
    spec: NodeSpec  # the dispatcher's


async def _request(requests: asyncio.StreamReader) -> bytes:
    return await requests.readexactly(*LENGTH.unpack(await requests.readexactly(LENGTH.size)))


async def _serve(requests: asyncio.StreamReader, answers: int, node: Node) -> None:
    node.ready()
    failing, asked_at = Failing(), -math.inf

    def tell(newest: Failing) -> None:
        nonlocal failing
        failing = newest

    async with asyncio.TaskGroup() as group:
        group.create_task(post_all(node, tell, lambda: time.monotonic() < asked_at + _UNASKED_S))
        while True:
            await _request(requests)
            answer, asked_at = msgspec.json.encode(failing), time.monotonic()
            os.write(answers, LENGTH.pack(len(answer)) + answer)


async def _main() -> None:
    name_process(POSTER)
    answers, requests = os.dup(1), asyncio.StreamReader()
    os.dup2(2, 1)  # so that nothing else that is printed passes for an answer
    configure_logging(node=POSTER)
    protocol = asyncio.StreamReaderProtocol(requests)
    await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin.buffer)
    greeting = msgspec.json.decode(await _request(requests), type=Greeting)
    config = decode_config(Path(greeting.folder), greeting.config)
    await run_node(config, greeting.spec, partial(_serve, requests, answers))


if __name__ == "__main__":
    try:
        uvloop.run(_main())
    except Exception:
        structlog.get_logger().exception("the poster failed")
    os._exit(1)
