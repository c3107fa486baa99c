"""How long a gateway takes over the requests that look back, on a cluster that is under load.

    skywatch bench peak --out FOLDER --set duration_s=300 &
    python -m benchmarks.looking_back FOLDER/cluster

Start it once the load has run for three minutes, so that the oldest period is in the archive.
"""

import asyncio
import sys
import time
from pathlib import Path

import msgspec

from skywatch.client import Client
from skywatch.cluster import edits
from skywatch.cluster.access import connect
from skywatch.cluster.config import load_config

RUNS = 3
ROUTE = {"waypoints": [{"lat": 35 + n / 4, "lon": -10 + n / 2, "fl": 350} for n in range(100)]}


def paths(now: float) -> dict[str, str]:
    return {
        "playback of the last 30 s": "playback/verdicts",
        "of 30 s, three minutes ago": f"playback/verdicts?since={now - 180}",
        "tracks of the last 150 s": "playback/tracks",
        "the traffic picture": "traffic",
        "a month's totals": "statistics",
        "spells of 30 days": f"spells?since={now - 30 * 86_400}",
        "a route of 100 waypoints": "route",
    }


async def main(folder: Path) -> None:
    config, token = load_config(folder), edits.new_token()
    async with connect(config) as (_, registry):
        operator = next(iter(registry.operators))
        await registry.edit(lambda now: edits.add_token(now, operator, token, time.time()))
    client = Client(config.api_urls[:1], token, ca=config.tls.ca if config.tls else None)
    for name, path in paths(time.time()).items():
        method, body, runs = *(("POST", ROUTE) if path == "route" else ("GET", None)), []
        for _ in range(RUNS):
            began = time.perf_counter()
            answer = await client.request(method, f"/v1/{path}", body)
            runs.append(f"{time.perf_counter() - began:.2f}")
        print(f"{name}: {', '.join(runs)} s, {len(msgspec.json.encode(answer)) / 1000:.0f} kB")


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1])))
