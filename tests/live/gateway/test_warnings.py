"""Warnings of who is next, from the dispatcher to an operator."""

import asyncio
import contextlib
import threading
import time

import numpy as np

from skywatch.client import Client
from skywatch.live.delivery import source
from tests.live.delivery.outcomes import WEST, change, with_fix, without_fix
from tests.live.gateway.rig import WAIT_S, Stream
from tests.live.gateway.test_queries import Api

INBOUND, OUTBOUND = 0xA00001, 0xA00002


def jam_with_traffic(rig, is_struck=lambda: False):
    """Two aircraft are just south of a jam. One flies towards it, and one away."""

    async def send(since):
        around = [(47.5, 5), (52.5, 5), (50, 1.3), (50, 8.7)]
        still = [with_fix(15, at, 0x10000 + 16 * n) for n, at in enumerate(around)]
        pair = with_fix(2, first=INBOUND)
        while True:
            flown = 0.0022 * ((now := time.time()) - since)
            pair["lat"], pair["lon"], pair["altitude_m"] = (48.85 + flown, 48.85 - flown), 5, 9144
            listed = [without_fix(40, since, now), without_fix(1, now - 1, now, first=INBOUND)]
            no_fix = np.concatenate(listed[: 1 + is_struck()])
            fixed = np.concatenate([*still, pair[is_struck() :]])
            await asyncio.shield(rig.shards[1].say(no_fix=no_fix, fixed=fixed))
            await asyncio.sleep(0.5)

    return rig.create_task(send(time.time()))


async def test_a_warning_is_saved_streamed_and_listed_until_its_aircraft_is_struck(rig):
    api, struck = await Api.of(await rig.gateway()), []
    stream = await Stream.open(api.gateway, "warnings/notices")
    jam_with_traffic(rig, lambda: bool(struck))
    told = (await stream.next("warning")).data
    assert (told["seq"], told["aircraft"], told["altitude_ft"]) == (1, "a00001", 30_000)
    assert told["expected_lat"] > told["lat"] and 0 < told["expected"] - told["issued"] < 300
    listed = await api.ask("get", "/v1/warnings")
    assert (listed["warnings"], listed["seq"]) == ([told], 1)
    client = Client([str(api.gateway.make_url(""))], "west")
    for after in None, 0:
        async with contextlib.aclosing(client.warnings(after=after)) as warnings:
            assert await anext(warnings) == told
    rig.dispatcher.cancel()
    await rig.start_dispatcher("b")
    other = await rig.gateway("b")
    assert (await (await Stream.open(other, "warnings/notices", 0)).next("warning")).data == told
    east = await other.get("/v1/warnings", headers={"Authorization": "Bearer east"})
    assert (await east.json())["warnings"] == []
    assert (await other.get("/v1/warnings?aircraft=a00001")).status == 400
    struck.append(True)
    async with asyncio.timeout(WAIT_S):
        while (await api.ask("get", "/v1/warnings"))["warnings"]:
            await asyncio.sleep(0.3)


async def test_a_fit_that_never_ends_holds_up_no_alert(rig, monkeypatch):
    began, over, fit = threading.Event(), threading.Event(), source.fit

    def stuck(flights):
        began.set()
        over.wait(2 * WAIT_S)
        return fit(flights)

    monkeypatch.setattr(source, "fit", stuck)
    alerts = await Stream.open(await rig.gateway(), "alerts", 0)
    jam_with_traffic(rig)
    try:
        assert await asyncio.to_thread(began.wait, WAIT_S)
        await rig.shards[0].say(changes=[change(0xABCDEF, "opened", WEST)])
        assert (await alerts.next("alert")).data["aircraft"] == "abcdef"
    finally:
        over.set()
