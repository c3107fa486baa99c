import asyncio
import itertools
import json
import math
import os
import signal
import socket
import sys
import time
from contextlib import aclosing, asynccontextmanager

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from msgspec.structs import replace

from skywatch.base.errors import FormatError, SkywatchError
from skywatch.cli.watch import describe
from skywatch.client import Client, RefusedError, statuses
from skywatch.client.events import Event
from skywatch.cluster.config import Machine, tls_in
from skywatch.cluster.planning.certificates import Authority
from skywatch.formats.alerts import Alert, Delivery
from skywatch.live.gateway.feed import Feed
from skywatch.live.gateway.gateway import GATEWAY, Gateway
from skywatch.testbed.storage.servers import free_ports
from tests.live.delivery.outcomes import WEST, change, late, point, verdict
from tests.live.delivery.test_paging import attack
from tests.live.gateway.rig import WAIT_S, Rig, until


@pytest.fixture
async def rig():
    async with Rig.running() as running:
        yield running


def url(gateway):
    return str(gateway.make_url("/"))


async def take(items, count):
    async with asyncio.timeout(WAIT_S):
        return [await anext(items) for _ in range(count)]


async def until_kind(events, kind):
    async with asyncio.timeout(WAIT_S):
        while (event := await anext(events)).kind != kind:
            pass
    return event


async def incident(rig, address):
    await rig.shards[0].say(
        changes=[change(address, state, WEST) for state in ("opened", "closed")]
    )


async def test_it_leaves_gateways_that_are_silent_cut_off_or_gone_and_loses_nothing(rig):
    held = []
    silent = await asyncio.start_server(lambda _, writer: held.append(writer), "127.0.0.1")
    gateways = [await rig.gateway(machine) for machine in "cba"]
    urls = [f"http://127.0.0.1:{silent.sockets[0].getsockname()[1]}", *map(url, gateways)]
    troubles, seen = [], []
    async with aclosing(Client(urls, "west", on_trouble=troubles.append).verdicts()) as events:
        await until_kind(events, "status")
        for seq, fault in enumerate([lambda: rig.cut_off("c"), lambda: drop(gateways[1]), bool]):
            fault()
            await rig.shards[seq % 2].say([verdict(1, WEST, seq=seq)])
            seen += (await until_kind(events, "verdicts")).data
    for each in (silent, *held):
        each.close()
    assert [each["seq"] for each in seen] == [0, 1, 2]
    assert urls[0] in troubles[0]
    assert None in troubles


async def test_a_stall_of_the_whole_cluster_moves_no_verdict_stream(rig):
    gateways = [await rig.gateway(machine) for machine in "ab"]
    async with aclosing(Client([*map(url, gateways)], "west").verdicts()) as events:
        await until_kind(events, "status")
        for shard in rig.shards:
            shard.paused = True
        lag_s = 0
        while lag_s < 4:
            (event,) = await take(events, 1)
            assert event.kind == "status" and not event.data["stalled"]
            lag_s = event.data["lag_s"]
        assert event.data["delayed"]


async def test_gateways_that_all_say_they_have_stalled_do_not_set_it_circling(rig, monkeypatch):
    monkeypatch.setattr(Feed, "is_better_elsewhere", Feed.stalled)
    gateways = [await rig.gateway(machine) for machine in "ab"]
    async with aclosing(Client([*map(url, gateways)], "west").verdicts()) as events:
        await until_kind(events, "status")
        for shard in rig.shards:
            shard.paused = True
        stays = [0]
        while len(stays) < 3:
            (event,) = await take(events, 1)
            stays[-1] += event.kind == "status" and event.data["stalled"]
            stays += [0] * (event.kind == "disconnected")
    assert stays == [3, 7, 0]


def test_its_rest_between_tries_grows_with_an_outage_and_ends_with_it(monkeypatch):
    def rest_s(at, stalled):
        monkeypatch.setattr(statuses, "monotonic", lambda: at)
        stalls.should_leave(stalled)
        return stalls.rest_s()

    monkeypatch.setattr(statuses, "monotonic", lambda: 0.0)
    stalls = statuses.Stalls()
    signs = (50, False), (51, True), (60, True), (650, True), (651, False), (652, True)
    assert [rest_s(*each) for each in signs] == pytest.approx([0, 0.1, 1, 2, 0, 0.1])


def drop(gateway):
    for connection in gateway.server.runner.server.connections:
        connection.transport.abort()


async def test_the_cursor_file_moves_only_past_alerts_that_were_handled(rig, tmp_path):
    client, cursor = Client([url(await rig.gateway())], "west"), tmp_path / "cursor"
    await incident(rig, 1)
    await incident(rig, 2)
    for expected in ([1, 2, 3], [3, 4]):
        async with aclosing(client.alerts(cursor)) as alerts:
            assert [alert["seq"] for alert in await take(alerts, len(expected))] == expected
    await client.ack(1)
    async with aclosing(client.alerts()) as alerts:
        assert (await anext(alerts))["seq"] == 2


async def test_what_retrying_cannot_mend_is_an_error(rig, tmp_path):
    urls, cursor = [url(await rig.gateway())], tmp_path / "cursor"
    cursor.write_text('{"stream": "cafe0123/east", "last": "0"}')
    for client, message in [
        (Client(urls, "wrong"), "401"),
        (Client(urls, "west"), "the cursor is for cafe0123/east"),
        (Client([urls[0].removeprefix("http://")], "west"), "cannot use"),
    ]:
        with pytest.raises(RefusedError, match=message):
            await anext(client.alerts(cursor))
    cursor.write_text("")
    with pytest.raises(FormatError, match="not a cursor file"):
        await anext(Client(urls, "west").alerts(cursor))


async def test_watch_prints_each_alert_once_across_restarts(rig, tmp_path):
    command = ["-m", "skywatch", "watch", "--json", "--cursor", tmp_path / "cursor"]
    settings = {"SKYWATCH_API": url(await rig.gateway()), "SKYWATCH_TOKEN": "west"}
    printed = []
    for address in (1, 2):
        await incident(rig, address)
        watch = await asyncio.create_subprocess_exec(
            sys.executable, *command, stdout=asyncio.subprocess.PIPE, env=os.environ | settings
        )
        try:
            printed += await take(watch.stdout, 2)
        finally:
            watch.send_signal(signal.SIGTERM)
        assert await watch.wait() == 0
    assert [json.loads(line)["seq"] for line in printed] == [1, 2, 3, 4]
    assert all(" confirmed" in describe(json.loads(line)) for line in printed)


async def test_watch_prints_area_events_as_json_unasked(rig, tmp_path):
    settings = {"SKYWATCH_API": url(await rig.gateway()), "SKYWATCH_TOKEN": "west"}
    watch = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "skywatch", "watch", "--json", "--cursor", tmp_path / "cursor"),
        stdout=asyncio.subprocess.PIPE,
        env=os.environ | settings,
    )
    try:
        await attack(rig, "opened", int(time.time()))
        while "kind" not in (line := json.loads(*await take(watch.stdout, 1))):
            assert "incident" in line
        assert line["kind"] == "spoofing" and "incident" not in line
    finally:
        watch.terminate()
        await watch.wait()


@pytest.mark.parametrize(("options", "seqs"), [([], [1, 2]), (["--late"], [1, None, 2])])
async def test_watch_prints_late_verdicts_only_when_asked(rig, options, seqs):
    settings = {"SKYWATCH_API": url(await rig.gateway()), "SKYWATCH_TOKEN": "west"}
    watch = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "skywatch", "watch", "--verdicts", *options),
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.PIPE,
        env=os.environ | settings,
    )
    try:
        assert await take(watch.stderr, 1) == [b"The stream is live.\n"]
        await rig.shards[0].say([verdict(1, WEST, seq=1), late(1, WEST)])
        await rig.shards[0].say([verdict(1, WEST, seq=2)])
        assert [json.loads(line)["seq"] for line in await take(watch.stdout, len(seqs))] == seqs
    finally:
        watch.terminate()
        await watch.wait()


def test_watch_names_the_flight():
    named = replace(change(1, "opened", WEST), callsign="KLM1023", altitude_ft=38_000)
    alert = Delivery(Alert.of(named, None), {"west": 1}).for_operator("west")
    assert "KLM1023  38,000 ft  claims 50.000,5.000" in describe(alert)


async def test_it_keeps_its_start_though_another_program_acknowledges(rig, tmp_path):
    gateway, troubles, cursor = await rig.gateway(), [], tmp_path / "cursor"
    client = Client([url(gateway)], "west", on_trouble=troubles.append)
    async with aclosing(client.alerts(cursor)) as alerts:
        waiting = asyncio.ensure_future(anext(alerts))
        await until(lambda: None in troubles)
        waiting.cancel()
        await asyncio.wait([waiting])
    await incident(rig, 1)
    await until(lambda: gateway.app[GATEWAY].alerts.last_seq("west") == 2)
    await client.ack(1)
    async with aclosing(client.alerts(cursor)) as alerts:
        assert (await anext(alerts))["seq"] == 1


@pytest.mark.parametrize(("in_file", "after"), [(1, 3), (3, 1)])
async def test_it_starts_after_the_later_of_file_and_argument(rig, tmp_path, in_file, after):
    cursor = tmp_path / "cursor"
    cursor.write_text(json.dumps({"stream": "cafe0123/west", "last": str(in_file)}))
    gateway = await rig.gateway()
    await incident(rig, 1)
    await incident(rig, 2)
    await until(lambda: gateway.app[GATEWAY].alerts.last_seq("west") == 4)
    async with aclosing(Client([url(gateway)], "west").alerts(cursor, after=after)) as alerts:
        assert (await anext(alerts))["seq"] == 4


@pytest.mark.parametrize("status", [200, 403, 404, 408])
async def test_a_proxy_that_has_lost_its_gateway_ends_nothing(rig, status):
    async def lost(_request):
        return web.Response(status=status, text="no such service")

    app = web.Application()
    app.router.add_get("/{path:.*}", lost)
    await incident(rig, 1)
    async with TestServer(app) as proxy:
        urls = [url(proxy), url(await rig.gateway())]
        async with aclosing(Client(urls, "west").alerts(after=0)) as alerts:
            assert (await anext(alerts))["seq"] == 1
        assert (await Client(urls, "west").request("GET", "/v1/operator"))["id"] == "west"
        with pytest.raises(RefusedError, match=url(proxy)):
            await anext(Client(urls[:1], "west").alerts())
        with socket.socket() as booting, pytest.raises(SkywatchError, match=url(proxy)) as raised:
            booting.bind(("127.0.0.1", 0))
            others = [url(proxy), f"http://127.0.0.1:{booting.getsockname()[1]}"]
            await Client(others, "west").request("GET", "/v1/operator")
        assert not isinstance(raised.value, RefusedError)


async def test_one_gateways_bad_tls_ends_nothing(rig):
    good = url(await rig.gateway())
    await incident(rig, 1)
    async with aclosing(Client([good.replace("http", "https"), good], "west").alerts()) as alerts:
        assert (await anext(alerts))["seq"] == 1
    with pytest.raises(RefusedError, match="no TLS handshake"):
        await anext(Client([good.replace("http", "https")], "west").alerts())


async def test_a_running_client_takes_up_a_new_authority(tmp_path):
    tls, numbers = tls_in(tmp_path), itertools.count(1)

    async def one_event(_request):
        text = f"event: lost\nid: {next(numbers)}\ndata: []\n\n"
        return web.Response(text=text, headers={"Skywatch-Stream": "any"})

    def new_authority():
        Authority.create("test").enrol(Machine("a", "127.0.0.1", 0), tls)

    new_authority()
    app = web.Application()
    app.router.add_get("/v1/verdicts", one_event)
    server = TestServer(app)
    await server.start_server(ssl=tls.server_context())
    async with server, aclosing(Client([url(server)], "west", ca=tls.ca).verdicts()) as events:
        assert [event.kind for event in await take(events, 2)] == ["lost", "disconnected"]
        new_authority()
        assert (await anext(events)).id == "2"


def test_a_status_that_was_held_on_its_way_is_delayed(monkeypatch):
    def received(sent_at, at):
        monkeypatch.setattr(statuses, "monotonic", lambda: at)
        raw = json.dumps({"delayed": False, "lag_s": 0.1, "time": 5000 + sent_at}).encode()
        return dating.dated(Event("status", "id", raw)).data

    monkeypatch.setattr(statuses, "monotonic", lambda: 0.0)
    dating = statuses.Dating()
    found = [received(*times) for times in [(0, 0.1), (1, 1.5), (2, 9.1), (10, 10.2)]]
    assert [each["delayed"] for each in found] == [False, False, True, False]
    assert found[2]["lag_s"] == pytest.approx(7, abs=0.1)


@pytest.mark.parametrize(("within_s", "first"), [(math.inf, 1), (1, 2)])
async def test_a_stream_that_wants_only_the_present_skips_an_outage(rig, within_s, first):
    gateway = await rig.gateway()
    async with aclosing(Client([url(gateway)], "west").verdicts(within_s=within_s)) as events:
        await until_kind(events, "status")
        drop(gateway)
        await until_kind(events, "disconnected")
        await rig.shards[0].say([verdict(1, WEST, seq=1)])
        await asyncio.sleep(2)
        waiting = asyncio.ensure_future(until_kind(events, "verdicts"))
        await until(lambda: gateway.app[GATEWAY].streams["west"] or waiting.done())
        await rig.shards[0].say([verdict(1, WEST, seq=2)])
        assert (await waiting).data[0]["seq"] == first


async def test_addresses_that_all_refuse_give_no_event(rig):
    wrong = [url(await rig.gateway(machine)).replace("http", "https") for machine in "ab"]
    with pytest.raises(RefusedError, match="no TLS handshake"):
        await anext(Client(wrong, "west").verdicts())


async def test_a_replay_may_take_longer_than_other_requests_unless_its_gateway_is_frozen(
    monkeypatch,
):
    async def slowly(_request):
        await asyncio.sleep(4)
        return web.json_response({"identical": True})

    monkeypatch.setattr("skywatch.client.client.REQUEST_S", 3.0)
    app = web.Application()
    app.router.add_post("/v1/incidents/a/replay", slowly)
    async with TestServer(app) as server, asyncio.timeout(60):
        with socket.create_server(("127.0.0.1", 0)) as frozen:
            client = Client([f"http://127.0.0.1:{frozen.getsockname()[1]}", url(server)], "west")
            answer = await client.request("POST", "/v1/incidents/a/replay", {})
    assert answer == {"identical": True}


async def test_one_name_stands_for_gateways_of_which_the_first_is_frozen(rig, monkeypatch):
    port, look_up = (await rig.gateway()).port, socket.getaddrinfo

    def name_server(host, *rest, **options):
        hosts = ["127.0.0.2", "127.0.0.1"] if host == "api.example" else [host]
        return [found for each in hosts for found in look_up(each, *rest, **options)]

    monkeypatch.setattr(socket, "getaddrinfo", name_server)
    monkeypatch.setattr("skywatch.client.client.REQUEST_S", 3.0)
    urls = [f"http://api.example:{port}"]
    with socket.create_server(("127.0.0.2", port)):
        assert "area_events" in await Client(urls, "west").request("GET", "/v1/area-events")
        async with aclosing(Client(urls, "west").verdicts()) as events:
            assert [(await anext(events)).kind for _ in range(2)] == ["disconnected", "status"]


@pytest.mark.parametrize("is_known", [False, True])
async def test_a_slow_or_dead_name_server_strands_no_stream(rig, monkeypatch, is_known):
    port, look_up, has_failed = (await rig.gateway()).port, socket.getaddrinfo, not is_known

    def name_server(_host, *rest, **options):
        time.sleep(2 * has_failed)
        if has_failed and is_known:
            raise socket.gaierror(socket.EAI_AGAIN, "no name server answers")
        return look_up("127.0.0.1", *rest, **options)

    monkeypatch.setattr(socket, "getaddrinfo", name_server)
    client = Client([f"http://api.example:{port}"], "west")
    if is_known:
        await client.request("GET", "/v1/area-events")
        has_failed = True
    async with asyncio.timeout(30), aclosing(client.verdicts()) as events:
        while (event := await anext(events)).kind != "status":
            assert event.kind == "disconnected"


@asynccontextmanager
async def sending_asterix(rig, host, port):
    command = "asterix", host, str(port), "--sac", "1", "--sic", "1", "--token", "west"
    command += "--api", url(await rig.gateway())
    sender = await asyncio.create_subprocess_exec(
        sys.executable, "-m", "skywatch", *command, stderr=asyncio.subprocess.PIPE
    )

    async def fly():
        for seq in itertools.count(1):
            points = point(1, WEST, time=time.time())
            await rig.shards[0].say([verdict(1, WEST, seq=seq, time=time.time())], tracks=points)
            await asyncio.sleep(0.1)

    rig.create_task(fly())
    try:
        async with asyncio.timeout(2 * WAIT_S):
            yield sender
    finally:
        sender.kill()
        await sender.wait()


async def test_asterix_says_when_nothing_listens(rig):
    async with sending_asterix(rig, "127.0.0.1", *free_ports(1)) as sender:
        assert await sender.stderr.readuntil(b"not getting through")


async def test_asterix_sends_to_the_loopback_networks_broadcast_address(rig):
    with socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as display:
        display.bind(("127.255.255.255", 0))
        async with sending_asterix(rig, *display.getsockname()):
            categories = set()
            while len(categories) < 3:
                categories.add((await asyncio.get_running_loop().sock_recv(display, 2000))[0])
            assert categories == {19, 20, 21}


async def test_one_live_stream_does_not_end_the_trouble_of_another(rig, monkeypatch):
    troubles = []
    client = Client([url(await rig.gateway())], "west", on_trouble=troubles.append)
    monkeypatch.setattr(Gateway, "alerts_stalled", lambda _: True)
    waiting = asyncio.ensure_future(anext(client.alerts()))
    await until(lambda: troubles)
    async with aclosing(client.verdicts()) as events:
        while (await until_kind(events, "status")).data["delayed"]:
            pass
        await until_kind(events, "status")
        assert None not in troubles
        waiting.cancel()  # which closes that stream
        while None not in troubles:
            await until_kind(events, "status")
