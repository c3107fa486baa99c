import asyncio

import pytest
import standardwebhooks
from aiohttp import web
from aiohttp.test_utils import TestServer

from skywatch.cluster.logs import WEBHOOKS
from skywatch.cluster.registry import Webhook
from skywatch.live.delivery import webhooks
from tests.live.delivery.outcomes import WEST, change
from tests.live.gateway.rig import Rig, until

SECRET = "whsec_c2VjcmV0c2VjcmV0c2VjcmV0c2VjcmV0"


class Endpoints:
    def __init__(self):
        self.tries = {"good": [], "flaky": [], "hung": []}

    async def handle(self, request):
        name = request.match_info["name"]
        body = standardwebhooks.Webhook(SECRET).verify(await request.read(), dict(request.headers))
        self.tries[name].append((body["data"]["seq"], request.headers["webhook-id"], body["type"]))
        if name == "hung":
            await asyncio.Future()
        if name == "flaky" and len(self.tries[name]) < 3:
            return web.Response(status=500 if len(self.tries[name]) == 1 else 302)
        return web.Response(status=204)

    def seqs(self, name):
        return [seq for seq, *_ in self.tries[name]]


@pytest.fixture
async def served(monkeypatch):
    monkeypatch.setattr(webhooks, "FIRST_RETRY_S", 0.05)
    endpoints, app = Endpoints(), web.Application()
    app.router.add_post("/{name}", endpoints.handle)
    async with TestServer(app) as server, Rig.running() as rig:
        yield rig, endpoints, lambda name: Webhook(str(server.make_url(f"/{name}")), SECRET)


async def cursors_saved(rig, entries):
    await (await rig.store.ledger(WEBHOOKS)).get(entries)


async def test_alerts_are_signed_in_order_and_retried_and_a_dead_endpoint_holds_up_none(served):
    rig, endpoints, hook = served
    await rig.set_operator("west", webhooks=tuple(map(hook, endpoints.tries)))
    await cursors_saved(rig, 1)
    await rig.shards[0].say(changes=[change(1, "opened", WEST), change(1, "closed", WEST)])
    await until(lambda: 2 in endpoints.seqs("good") and 2 in endpoints.seqs("flaky"))
    opened, closed = endpoints.tries["good"]
    assert (opened[::2], closed[::2]) == ((1, "incident.opened"), (2, "incident.closed"))
    assert opened[1] != closed[1]
    assert endpoints.tries["flaky"] == [opened, opened, opened, closed]
    assert 2 not in endpoints.seqs("hung")


async def test_an_endpoint_gets_what_follows_its_adding_and_a_successor_carries_on(served):
    rig, endpoints, hook = served
    await rig.set_operator("west", webhooks=(hook("hung"),))
    await cursors_saved(rig, 1)
    await rig.shards[0].say(changes=[change(1, "opened", WEST)])
    await until(lambda: endpoints.seqs("hung"))  # so the dispatcher knows that alert as past
    await rig.set_operator("west", webhooks=(hook("good"),))
    await cursors_saved(rig, 2)
    await rig.shards[0].say(changes=[change(1, "updated", WEST, seq=2)])
    await cursors_saved(rig, 3)
    rig.dispatcher.cancel()
    await rig.shards[0].say(changes=[change(1, "closed", WEST, seq=3)])
    await rig.start_dispatcher("b")
    await until(lambda: 3 in endpoints.seqs("good"))
    assert endpoints.seqs("good") == [2, 3]
