"""Pages for Slack and for a real Alertmanager, and the filters of any webhook."""

import asyncio
import shutil
import time

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from msgspec.structs import replace

from skywatch.base import edition
from skywatch.base.errors import InputError
from skywatch.cluster import edits
from skywatch.cluster.config import NodeSpec, Role
from skywatch.cluster.registry import Change, Filters, Registry, Webhook
from skywatch.live.delivery import webhooks
from skywatch.live.delivery.paging import pager
from skywatch.testbed.storage.servers import free_ports
from tests.feed.test_real_programs import running
from tests.live.airspace.skies import airspace
from tests.live.delivery.outcomes import OPERATORS, WEST, change
from tests.live.delivery.test_area_events import ring
from tests.live.delivery.test_webhooks import SECRET, add, cursors_saved
from tests.live.gateway.rig import WAIT_S, Rig, Stream, until

FAR = 42.0, 1.0
ALERTMANAGER = shutil.which("prometheus-alertmanager")


@pytest.fixture
async def served(monkeypatch):
    """The rig, an address, and the bodies that it has been posted."""
    monkeypatch.setattr(webhooks, "FIRST_RETRY_S", 0.05)
    posted, app = [], web.Application()

    async def handle(request):
        posted.append(await request.json())
        return web.Response()

    app.router.add_post("/", handle)
    async with TestServer(app) as server, Rig.running() as rig:
        yield rig, str(server.make_url("/")), posted


def now_change(aircraft, state, heard, began, **fields):
    made = change(
        aircraft, state, heard, at=fields.pop("at", None), began=began, issued=time.time()
    )
    return replace(made, **fields)


async def attack(rig, state, began):
    """Twenty aircraft are sent to one place, and one far away is spoofed by itself."""
    places = [(each.true_lat, each.true_lon) for each in ring(20, state)]
    victims = [now_change(n, state, at, began, at=(55.0, 9.0)) for n, at in enumerate(places, 1)]
    lone = now_change(99, state, FAR, began, callsign="DLH4", altitude_ft=35_000)
    await rig.shards[0].say(changes=[*victims, lone])


async def test_slack_gets_one_page_for_an_event_and_one_for_a_lone_spoof(served, tmp_path):
    rig, url, posted = served
    await rig.edit(edits.put_airspace(rig.registry, airspace(tmp_path)))
    await add(rig, hook := Webhook(url, SECRET, area_events=True, format="slack"))
    await attack(rig, "opened", began := int(time.time()))
    await until(lambda: len(posted) == 2)
    event, lone = (each["text"] for each in posted)
    assert event.startswith("GNSS spoofing ") and "FIRs: EBBU, LFFF. Sectors: &lt;Hígh&gt;" in event
    assert lone.startswith("DLH4 is probably spoofed (confirmed)\n000063 at FL350, heard ")
    await cursors_saved(rig, hook, alert=21)
    alerts = await Stream.open(await rig.gateway(), "alerts", 21)
    rig.dispatcher.cancel()
    await rig.start_dispatcher("b")
    await rig.shards[0].say(changes=[now_change(7, "updated", WEST, began, at=(55.0, 9.0))])
    await alerts.next("alert", state="updated", aircraft="000007")
    await asyncio.sleep(1)
    await attack(rig, "updated", began)
    await rig.shards[0].say(changes=[now_change(99, "closed", FAR, began, ending="unheard")])
    await until(lambda: len(posted) > 2)
    assert len(posted) == 3 and "no longer heard, and may still be spoofed" in posted[2]["text"]


async def test_a_page_links_to_the_console_on_the_machine_that_sent_it(served):
    rig, url, posted = served
    ports = {"a": 8001, "b": 8002}
    gateways = [NodeSpec(f"gateway-{m}", Role.GATEWAY, p, m, {"api": p}) for m, p in ports.items()]
    nodes = [*rig.layout.nodes, *gateways]
    await rig.edit(Change(layout=replace(rig.layout, version=2, nodes=nodes)))
    await add(rig, Webhook(url, SECRET, format="slack"))
    rig.dispatcher.cancel()
    await rig.start_dispatcher("b")
    spoof = now_change(99, "opened", FAR, int(time.time()))
    await rig.shards[0].say(changes=[spoof])
    await until(lambda: posted)
    assert posted[0]["text"].endswith(f"\nhttp://127.0.0.1:8002/#incident={spoof.incident}")


@pytest.mark.skipif(not ALERTMANAGER, reason="prometheus-alertmanager is not installed")
async def test_alertmanager_notifies_once_and_is_reminded_after_a_restart(
    served, tmp_path, monkeypatch
):
    monkeypatch.setattr(pager, "REMIND_S", 0.5)
    rig, url, posted = served
    (port,) = free_ports(1)
    (settings := tmp_path / "alertmanager.yml").write_text(
        "route: {receiver: it, group_by: ['...'], group_wait: 0s, group_interval: 1s}\n"
        f"receivers: [{{name: it, webhook_configs: [{{url: '{url}'}}]}}]\n"
    )
    command = [ALERTMANAGER, f"--config.file={settings}", f"--storage.path={tmp_path}"]
    command += [f"--web.listen-address=127.0.0.1:{port}", "--cluster.listen-address="]
    api = f"http://127.0.0.1:{port}/api/v2/alerts"

    def notified():
        return [(each["status"], each["commonLabels"]["alertname"]) for each in posted]

    async def until_firing(*names):
        async with aiohttp.ClientSession() as http, asyncio.timeout(WAIT_S):
            while True:
                try:
                    firing = await (await http.get(api)).json()
                    if sorted(each["labels"]["alertname"] for each in firing) == [*names]:
                        return
                except aiohttp.ClientError:
                    pass
                await asyncio.sleep(0.1)

    await add(rig, Webhook(api, SECRET, area_events=True, format="alertmanager"))
    with running(*command):
        await attack(rig, "opened", began := int(time.time()))
        await until(lambda: len(posted) == 2)
        await attack(rig, "updated", began)
        await asyncio.sleep(2)
        assert notified() == [("firing", "SkywatchAreaEvent"), ("firing", "SkywatchIncident")]
    with running(*command):
        await until_firing("SkywatchAreaEvent", "SkywatchIncident")
        await rig.shards[0].say(changes=[now_change(99, "closed", FAR, began, ending="cleared")])
        await until_firing("SkywatchAreaEvent")


async def test_a_successor_ends_what_was_paged_and_names_nothing_else(served):
    rig, url, posted = served
    await add(rig, hook := Webhook(url, SECRET, area_events=True, format="alertmanager"))
    await attack(rig, "opened", began := int(time.time()))
    await until(lambda: posted and len(posted[-1]) == 2)
    rig.dispatcher.cancel()
    member, lone = (now_change(n, "closed", WEST, began, ending="cleared") for n in (7, 99))
    await rig.shards[0].say(changes=[member, lone])
    await rig.start_dispatcher("b")
    await cursors_saved(rig, hook, alert=23)
    await until(lambda: any("ended" in each["annotations"] for each in posted[-1]))
    (end,) = (each for each in posted[-1] if each["endsAt"] == each["startsAt"])
    assert end["labels"]["id"] == lone.incident
    assert len({each["labels"]["id"] for body in posted for each in body}) == 2


async def test_an_address_that_is_added_during_an_event_is_paged_for_all_that_goes_on(served):
    rig, url, posted = served
    notices = await Stream.open(await rig.gateway(), "notices")
    await attack(rig, "opened", int(time.time()))
    await notices.next("area_event")
    await add(rig, Webhook(url, SECRET, area_events=True, format="slack"))
    await until(lambda: len(posted) == 2)
    assert [each["text"][:13] for each in posted] == ["GNSS spoofing", "DLH4 is proba"]


@pytest.mark.parametrize(
    ("filters", "seqs"),
    [
        (Filters(updates=False), [1, 4, 5]),
        (Filters(unconfirmed=False), [3, 4, 5]),
        (Filters(min_offset_km=5), [2, 3, 4, 5]),
        (Filters(updates=False, unconfirmed=False), [3, 4, 5]),
        (Filters(updates=False, min_offset_km=5), [2, 4, 5]),
    ],
)
async def test_filters_leave_out_alerts(served, filters, seqs):
    rig, url, posted = served
    await add(rig, Webhook(url, SECRET, filters=filters))
    steps = [
        ("opened", "unconfirmed", 1),
        ("updated", "unconfirmed", 5),
        ("updated", "confirmed", 6),
        ("closed", "confirmed", 6),
    ]
    changes = [
        replace(change(1, state, WEST, seq=n), confidence=sure, largest_offset_km=km)
        for n, (state, sure, km) in enumerate(steps)
    ]
    await rig.shards[0].say(changes=[*changes, change(2, "opened", FAR)])
    await until(lambda: posted and posted[-1]["data"]["seq"] == 5)
    assert [each["data"]["seq"] for each in posted] == seqs


def test_an_address_keeps_its_settings_and_alerts_that_are_turned_on_start_from_then(monkeypatch):
    registry = Registry()
    registry.apply(Change(operators=OPERATORS))

    def added(step, **settings):
        registry.apply(edits.add_webhook(registry, "west", "http://a/", SECRET, step, **settings))
        return registry.operators["west"].webhooks[0]

    added(1, format="slack", incidents=False, min_offset_km=9.0)
    hook = added(7, incidents=True, updates=None)
    assert (hook.format, hook.filters, hook.since) == ("slack", Filters(min_offset_km=9), 7)
    with pytest.raises(InputError, match="ends in /api/v2/alerts"):
        added(8, format="alertmanager")
    monkeypatch.setattr(edition, "in_force", 2)
    with pytest.raises(InputError, match="upgrade --finish"):
        added(8)
