import asyncio
import time

import pytest
import standardwebhooks
from aiohttp import web
from aiohttp.test_utils import TestServer
from msgspec.structs import replace
from prometheus_client import REGISTRY

from skywatch.cluster import edits, lease
from skywatch.cluster.logs import WEBHOOKS
from skywatch.cluster.registry import Change, Filters, Webhook
from skywatch.live.delivery import webhooks
from skywatch.live.delivery.cursors import Cursors
from skywatch.live.gateway.gateway import GATEWAY
from tests.core.coverage.country import EVERYONE, beyond
from tests.live.delivery.outcomes import WEST, change
from tests.live.gateway.rig import Rig, Stream, until
from tests.live.gateway.test_coverage import Network

SECRET = "whsec_c2VjcmV0c2VjcmV0c2VjcmV0c2VjcmV0"


class Endpoints:
    def __init__(self):
        self.tries = {"good": [], "flaky": [], "hung": []}
        self.answers = {}  # for one request each, by endpoint
        self.takes_s = {}  # by seq
        self.times, self.confidences = [], []

    async def handle(self, request):
        name = request.match_info["name"]
        body = standardwebhooks.Webhook(SECRET).verify(await request.read(), dict(request.headers))
        self.tries[name].append((body["data"]["seq"], request.headers["webhook-id"], body["type"]))
        self.times.append(time.monotonic())
        self.confidences.append(body["data"].get("confidence"))
        await asyncio.sleep(self.takes_s.get(body["data"]["seq"], 0))
        if name in self.answers:
            return self.answers.pop(name)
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


async def cursors_saved(rig, hook, alert=0):
    cursors = Cursors(await rig.store.ledger(WEBHOOKS))
    for key, seq in [((), alert), (("area events",), 0)][: 1 + hook.area_events]:
        name = webhooks.digest("west", hook.url, *key)
        while (saved := await cursors.get(name)) is None or saved < seq:
            await asyncio.sleep(0.05)


async def add(rig, *hooks):
    await rig.set_operator("west", webhooks=hooks)
    for hook in hooks:
        await cursors_saved(rig, hook)


def failing():
    return REGISTRY.get_sample_value("skywatch_webhooks_failing", {"operator": "west"})


async def test_alerts_are_signed_in_order_and_retried_and_a_dead_endpoint_holds_up_none(served):
    rig, endpoints, hook = served
    await add(rig, *map(hook, endpoints.tries))
    await rig.shards[0].say(changes=[change(1, "opened", WEST), change(1, "closed", WEST)])
    await until(lambda: 2 in endpoints.seqs("good") and 2 in endpoints.seqs("flaky"))
    opened, closed = endpoints.tries["good"]
    assert (opened[::2], closed[::2]) == ((1, "incident.opened"), (2, "incident.closed"))
    assert opened[1] != closed[1]
    assert endpoints.tries["flaky"] == [opened, opened, opened, closed]
    await until(lambda: failing() == 1)
    assert endpoints.seqs("hung") == [1]  # it counts during its first attempt


async def test_an_endpoint_gets_what_follows_its_adding_and_a_successor_carries_on(served):
    rig, endpoints, hook = served
    await add(rig, hook("hung"))
    await rig.shards[0].say(changes=[change(1, "opened", WEST)])
    await until(lambda: endpoints.seqs("hung"))  # so the dispatcher knows that alert as past
    await add(rig, hook("good"))
    await rig.shards[0].say(changes=[change(1, "updated", WEST, seq=2)])
    await cursors_saved(rig, hook("good"), alert=2)
    rig.dispatcher.cancel()
    await rig.shards[0].say(changes=[change(1, "closed", WEST, seq=3)])
    await rig.start_dispatcher("b")
    await until(lambda: 3 in endpoints.seqs("good"))
    assert endpoints.seqs("good") == [2, 3]


async def test_an_endpoint_is_told_when_an_incident_is_confirmed(served):
    rig, endpoints, hook = served
    await add(rig, hook("good"))
    doubtful = replace(change(1, "opened", WEST), confidence="unconfirmed")
    await rig.shards[0].say(changes=[doubtful, change(1, "updated", WEST, seq=2)])
    await until(lambda: endpoints.confidences == ["unconfirmed", "confirmed"])


async def test_retry_after_is_waited_for(served):
    rig, endpoints, hook = served
    endpoints.answers["good"] = web.Response(status=429, headers={"Retry-After": "1"})
    await add(rig, hook("good"))
    await rig.shards[0].say(changes=[change(1, "opened", WEST)])
    await until(lambda: endpoints.seqs("good") == [1, 1])
    assert endpoints.times[1] - endpoints.times[0] >= 0.99


@pytest.mark.parametrize(
    ("header", "wait_s"),
    [
        ("120", 120),
        ("Thu, 01 Jan 1970 00:01:00 GMT", 50),
        ("", 0),
        ("soon", 0),
        ("-1", 0),
        ("²", 0),
    ],
)
def test_retry_after_in_either_form(header, wait_s):
    assert webhooks.retry_after_s(header, now=10) == wait_s


async def test_an_endpoint_that_is_gone_gets_nothing_until_it_is_added_again(served):
    rig, endpoints, hook = served
    rig.create_task(rig.registry.follow())
    endpoints.answers["good"] = web.Response(status=410)
    await add(rig, hook("good"))
    await rig.shards[0].say(changes=[change(1, "opened", WEST), change(1, "closed", WEST)])
    await until(lambda: rig.registry.operators["west"].webhooks[0].gone and failing() == 1)
    await asyncio.sleep(0.5)
    assert endpoints.seqs("good") == [1]
    await add(rig, hook("good"))
    await until(lambda: endpoints.seqs("good") == [1, 1, 2] and failing() == 0)


async def test_a_restored_cluster_posts_nothing_until_it_replaces_the_old_one(served):
    rig, endpoints, hook = served
    await add(rig, hook("good"))
    rig.dispatcher.cancel()
    await rig.edit(Change(restored=True))
    await rig.start_dispatcher("b")
    await rig.shards[0].say(changes=[change(1, "opened", WEST)])
    await (await Stream.open(await rig.gateway(), "alerts")).next("alert")
    await asyncio.sleep(1)
    assert endpoints.seqs("good") == []
    await rig.edit(Change(restored=False))
    await until(lambda: endpoints.seqs("good") == [1])


async def test_alerts_and_area_events_are_posted_once_across_a_restores_leap(served):
    rig, endpoints, hook = served
    leap, gateway = 1_800_000_000_000, await rig.gateway()
    await add(rig, replace(hook("good"), area_events=True))
    await rig.shards[0].say(changes=[change(9, state, WEST) for state in ("opened", "closed")])
    step = await saved_step(rig, gateway, 2)
    await until(lambda: endpoints.seqs("good") == [1, 2])
    await asyncio.sleep(0.5)  # for its cursor to be saved
    rig.dispatcher.cancel()
    await rig.registry.edit(lambda registry: edits.succeed(registry, step, leap))
    await rig.start_dispatcher("b")
    now = time.time()
    await rig.shards[0].say(
        changes=[change(a, "opened", WEST, began=int(now), issued=now) for a in (1, 2, 3)]
    )
    await until(lambda: len(endpoints.tries["good"]) >= 6)
    await asyncio.sleep(0.5)
    assert endpoints.seqs("good") == [1, 2, leap + 1, leap + 2, leap + 3, leap + 1]
    assert len({name for _, name, _ in endpoints.tries["good"]}) == 6


async def test_an_area_event_is_posted_when_it_opens_and_ends_to_those_who_asked(served):
    rig, endpoints, hook = served
    await add(rig, replace(hook("good"), area_events=True), hook("flaky"))
    began = time.time()

    def posted():
        return [(seq, kind) for seq, _, kind in endpoints.tries["good"] if "area" in kind]

    for notices, state in enumerate(("opened", "closed"), 1):
        now = time.time()
        changes = [change(a, state, WEST, began=int(began), issued=now) for a in (1, 2, 3)]
        await rig.shards[0].say(changes=changes)
        await until(lambda: len(posted()) == notices)  # noqa: B023
    assert posted() == [(1, "area_event.opened"), (2, "area_event.ended")]
    await until(lambda: 6 in endpoints.seqs("flaky"))
    assert {kind for *_, kind in endpoints.tries["flaky"]} == {"incident.opened", "incident.closed"}
    assert len({name for _, name, _ in endpoints.tries["good"]}) == len(endpoints.tries["good"])


async def saved_step(rig, gateway, seq):
    alerts = gateway.app[GATEWAY].alerts
    await until(lambda: alerts.last_seq("west") == seq)
    return alerts.number


async def add_at(rig, hook, step):
    await rig.registry.edit(lambda now: edits.add_webhook(now, "west", hook.url, SECRET, step))


async def test_a_new_endpoint_starts_where_it_was_added_however_late_that_is_noticed(served):
    rig, endpoints, hook = served
    gateway = await rig.gateway()
    await rig.edit(Change(restored=True))
    await rig.shards[0].say(changes=[change(1, "opened", WEST)])
    await add_at(rig, hook("good"), await saved_step(rig, gateway, 1))
    await rig.shards[0].say(changes=[change(1, "closed", WEST)])
    await saved_step(rig, gateway, 2)
    await rig.edit(Change(restored=False))
    await until(lambda: endpoints.seqs("good"))
    assert endpoints.seqs("good") == [2]


async def test_an_endpoint_that_is_added_again_is_not_posted_the_time_between(served):
    rig, endpoints, hook = served
    gateway = await rig.gateway()
    await add(rig, hook("good"))
    await add(rig, hook("flaky"))
    await rig.shards[0].say(changes=[change(1, "opened", WEST)])
    await add_at(rig, hook("good"), await saved_step(rig, gateway, 1))
    await rig.shards[0].say(changes=[change(1, "closed", WEST)])
    await until(lambda: endpoints.seqs("good"))
    assert endpoints.seqs("good") == [2]


async def test_a_poster_whose_registry_may_be_old_posts_nothing(served, monkeypatch):
    rig, endpoints, hook = served
    gateway = await rig.gateway()
    await add(rig, hook("good"))
    monkeypatch.setattr(lease, "LEASE_S", 0)
    await rig.shards[0].say(changes=[change(1, "opened", WEST)])
    await saved_step(rig, gateway, 1)
    await asyncio.sleep(1)
    assert endpoints.seqs("good") == []
    monkeypatch.setattr(lease, "LEASE_S", 30)
    await until(lambda: endpoints.seqs("good") == [1])


async def test_an_alert_in_a_backup_keeps_its_webhook_id_and_a_later_one_does_not(served):
    rig, endpoints, hook = served
    gateway = await rig.gateway()
    await add_at(rig, hook("good"), 0)
    await rig.shards[0].say(changes=[change(1, "opened", WEST)])
    step = await saved_step(rig, gateway, 1)
    await rig.shards[0].say(changes=[change(1, "closed", WEST)])
    await cursors_saved(rig, hook("good"), alert=2)
    rig.dispatcher.cancel()
    await rig.registry.edit(lambda registry: edits.succeed(registry, step, 0))
    rig.layout = replace(rig.layout, cluster_id="beef4567")
    await add_at(rig, hook("flaky"), 0)
    await rig.start_dispatcher("b")
    await until(lambda: 2 in endpoints.seqs("flaky"))
    before, after = ({seq: id for seq, id, _ in endpoints.tries[at]} for at in ("good", "flaky"))
    assert before[1] == after[1] and before[2] != after[2]


async def test_the_cursor_moves_within_a_burst_so_that_a_successor_repeats_little(served):
    rig, endpoints, hook = served
    await add(rig, good := hook("good"))
    endpoints.takes_s = {1: 2 * webhooks.SAVE_CURSOR_S, 2: 3600}
    await rig.shards[0].say(changes=[change(1, "opened", WEST), change(1, "closed", WEST)])
    await asyncio.wait_for(cursors_saved(rig, good, alert=1), 12)
    assert endpoints.seqs("good")[0] == 1


async def test_gaps_in_coverage_are_posted_only_to_those_who_ask(served, monkeypatch):
    rig, endpoints, hook = served
    await add(rig, hook("flaky"))
    url = hook("good").url
    await rig.registry.edit(lambda now: edits.add_webhook(now, "west", url, SECRET, 0, None, True))
    network = await Network.start(rig, await rig.gateway(), monkeypatch)
    network.sending = beyond(200, *WEST)
    await until(lambda: endpoints.tries["good"])
    network.sending = EVERYONE
    await until(lambda: endpoints.seqs("good") == [1, 2])
    assert [kind for *_, kind in endpoints.tries["good"]] == ["gap.opened", "gap.ended"]
    assert not endpoints.tries["flaky"]


async def test_a_handler_that_still_has_the_former_secret_misses_nothing(served):
    rig, endpoints, hook = served
    changed = {"secret": edits.new_webhook_secret(), "former_secret": SECRET}
    await add(rig, replace(hook("good"), **changed, former_until=time.time() + 3600))
    await rig.shards[0].say(changes=[change(1, "opened", WEST)])
    await until(lambda: endpoints.seqs("good") == [1])


async def test_a_filtered_address_gets_nothing_new_after_closed_from_a_successor(
    served, monkeypatch
):
    rig, endpoints, hook = served
    monkeypatch.setattr(webhooks, "SAVE_CURSOR_S", 1000)
    filtered = replace(hook("good"), filters=Filters(updates=False))
    await add(rig, filtered)
    await rig.shards[0].say(changes=[change(1, "opened", WEST)])
    await cursors_saved(rig, filtered, 1)
    endpoints.takes_s[4] = 2
    rest = [change(1, "updated", WEST), change(1, "closed", WEST), change(2, "opened", WEST)]
    await rig.shards[0].say(changes=rest)
    await until(lambda: endpoints.seqs("good") == [1, 3, 4])
    await rig.set_operator("west", webhooks=(replace(filtered, former_until=1.0),))  # a new sender
    await until(lambda: endpoints.seqs("good").count(4) == 2)
    assert 2 not in endpoints.seqs("good")
