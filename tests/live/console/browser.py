"""A real Chromium against real gateways, and what the tests tell those."""

import asyncio
import itertools
import json
import shutil
import time

import pytest
from msgspec.structs import replace
from playwright.async_api import async_playwright, expect

from skywatch.live.gateway.addresses import Addresses
from skywatch.live.gateway.node import warm
from tests.live.delivery.outcomes import change
from tests.live.gateway.rig import WAIT_S, Rig

NOW = int(time.time())
CHROMIUM = shutil.which("chromium") or shutil.which("google-chrome")
expect.set_options(timeout=WAIT_S * 1000)


@pytest.fixture
async def opened(monkeypatch):
    """Fails on any script error, and on any request that leaves the gateways."""
    if not CHROMIUM:
        pytest.skip("Chromium is not installed")
    warm()
    async with Rig.running() as rig, async_playwright() as playwright:
        rig.gateways, problems = [await rig.gateway(machine) for machine in "ab"], []
        addresses = tuple(str(gateway.make_url("/")) for gateway in rig.gateways)
        monkeypatch.setattr(Addresses, "urls", lambda _: addresses)
        browser = await playwright.chromium.launch(executable_path=CHROMIUM)
        page = await (await browser.new_context(base_url=addresses[0])).new_page()
        page.on("pageerror", lambda error: problems.append(error))
        page.on("request", lambda r: r.url.startswith(addresses) or problems.append(r.url))
        yield rig, page
        await browser.close()
        assert not problems


async def say(rig, *changes):
    now = time.time()
    await rig.shards[0].say(changes=[replace(each, issued=now, time=now) for each in changes])


async def stream(page, **events):
    """Answers the verdict stream with these events, each a list of its data."""
    body = "".join(
        f"event: {kind}\nid: 1\ndata: {json.dumps(data)}\n\n"
        for kind, each in events.items()
        for data in each
    )
    await page.route("**/v1/verdicts", lambda route: route.fulfill(body=body))


def lone(address=0xABCDEF, state="opened", **fields):
    heard = (58 - address % 7 * 3, 1)
    return replace(change(address, state, heard, at=(heard[0], 1.02), began=NOW), **fields)


def fly(rig, rows):
    """Keeps sending `rows(seq)`."""

    async def send():
        for seq in itertools.count(1):
            fresh = rows(seq)
            for row in fresh:
                row["time"] = time.time()
            await asyncio.shield(rig.shards[0].say(fresh))  # a cancelled append ends the writer
            await asyncio.sleep(0.3)

    return rig.create_task(send())
