"""The first of a client's gateways is frozen, and the client asks for a replay.

It must leave that gateway as it does for any other request (C7). --control freezes nothing.
"""

import asyncio
import time

import harness as h

from skywatch.client import Client


def check() -> list[str]:
    with h.Cluster.up([h.box("atc")], duration_s=60) as cluster:
        token = cluster.token("atc")
        alerts = h.Stream(cluster.api[1] + "/v1/alerts", token)
        feeding = cluster.feed()
        alert = h.wait_until(alerts.alerts, 90, "an alert")[0]
        h.stop(feeding)
        path = f"/v1/incidents/{alert['incident']}/replay"
        body = {"verdict_id": alert["verdict_id"]}
        h.require(h.ask(cluster.api[1] + path, token, body)[0] == 200, "no replay with no fault")

        async def timed(*asked: object) -> float:
            began = time.monotonic()
            request = asyncio.create_task(Client(cluster.api, token).request(*asked))
            if (await asyncio.wait([request], timeout=45))[0]:
                request.result()
            return time.monotonic() - began

        async def both() -> list[float]:
            return await asyncio.gather(timed("GET", "/v1/incidents"), timed("POST", path, body))

        with h.frozen([] if h.CONTROL else cluster.processes("gateway-0")):
            list_s, replay_s = asyncio.run(both())
        print(f"the list took {list_s:.1f} s, and the replay {replay_s:.1f} s")
        return ["no replay in 45 s, with two sound gateways"] if replay_s >= 45 else []


h.main(check)
