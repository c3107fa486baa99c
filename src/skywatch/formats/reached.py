"""A program that prints the newest time in a cluster's logs, once a majority answers.

The supervisor runs it apart, since decoding entries takes more memory than all else that it does.
"""

import asyncio
import sys
from pathlib import Path

from skywatch.cluster import logs
from skywatch.cluster.access import StoredRegistry, access_of
from skywatch.cluster.config import Config, load_config
from skywatch.formats.receptions import decode_header
from skywatch.formats.tick import decode_progress
from skywatch.storage.log import Store


async def time_reached(store: Store) -> float:
    async def of(name: str) -> float:
        if not (entry := await (await store.log(name)).latest()):
            return 0.0
        if logs.is_shard_log(name):
            return decode_progress(entry.data).issued
        return decode_header(entry.data).through

    names, _ = await store.names()
    timed = (name for name in names if logs.is_shard_log(name) or logs.is_reception_log(name))
    return max(await asyncio.gather(*map(of, timed)), default=0.0)


async def _main(config: Config) -> None:
    async with Store.connect(access_of(config), config.machine) as store:
        await (await StoredRegistry.open(store)).read_through(1)  # a restore loads it last
        print(await time_reached(store))


if __name__ == "__main__":
    asyncio.run(_main(load_config(Path(sys.argv[1]))))
