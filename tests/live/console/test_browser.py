"""The console in a real Chromium, against real gateways."""

import shutil
import time

import pytest
from msgspec.structs import replace
from playwright.async_api import async_playwright, expect

from skywatch.cluster.registry import Change, Receiver, uuid_digest
from tests.live.delivery.outcomes import WEST, change, lost, verdict
from tests.live.gateway.rig import WAIT_S, Rig

CHROMIUM = shutil.which("chromium") or shutil.which("google-chrome")
pytestmark = pytest.mark.skipif(not CHROMIUM, reason="Chromium is not installed")
expect.set_options(timeout=WAIT_S * 1000)


@pytest.fixture
async def opened():
    """Fails on any script error, and on any request that leaves the gateway."""
    async with Rig.running() as rig, async_playwright() as playwright:
        address, problems = str((await rig.gateway()).make_url("/")), []
        browser = await playwright.chromium.launch(executable_path=CHROMIUM)
        page = await browser.new_page(base_url=address)
        page.on("pageerror", lambda error: problems.append(error))
        page.on("request", lambda r: r.url.startswith(address) or problems.append(r.url))
        yield rig, page
        await browser.close()
        assert not problems


async def test_traffic_goes_out_of_date_and_a_stall_shows_as_a_banner(opened):
    rig, page = opened
    await page.goto("/#token=west")
    await expect(page.locator("#link")).to_contain_text("Live")
    assert "token" not in page.url
    rows = [verdict(n, (41 + n % 50 / 3, n / 201), time=time.time()) for n in range(2000)]
    await rig.shards[0].say(rows, gone=[lost(0, WEST)])
    await expect(page.locator("#count-clean")).to_have_text("1999")
    await expect(page.get_by_text("under suspicion")).to_be_visible()
    rig.shards[0].paused = True
    await expect(page.get_by_role("alert")).to_contain_text("delayed")
    await expect(page.get_by_text("under suspicion")).to_be_hidden()
    await expect(page.locator("#count-stale")).to_have_text("2000")
    rig.shards[0].paused = False
    await expect(page.get_by_role("alert")).to_be_hidden()


async def test_an_area_event_is_one_item_and_an_incident_has_a_page(opened):
    rig, page = opened
    began, markup = int(time.time()), "<img src=x>"
    crowd = [change(n, "opened", (45 + n / 100, 5), began=began, issued=began) for n in range(300)]
    lone = change(0xABCDEF, "opened", (58, 2), at=WEST, began=began, issued=began)
    row = verdict(0xABCDEF, WEST, began=began, time=began)
    row["witnesses"] = 5
    await rig.shards[0].say([row], [*crowd, replace(lone, evidence=markup)])
    await rig.shards[1].say([row])

    await page.goto("/")
    await page.get_by_label("token").fill("west")
    await page.keyboard.press("Enter")
    await expect(page.locator("article")).to_have_count(2)
    event = page.locator("article", has_text="300 aircraft")
    await event.get_by_role("button", name="Acknowledge").click()
    await expect(event.locator("h3")).to_contain_text("acknowledged")

    await page.get_by_role("link", name="ABCDEF").click()
    await page.reload()
    details = page.locator("#incident")
    await expect(details).to_contain_text(markup)
    await expect(details.locator(".chart rect.suspect")).to_have_count(1)
    await details.get_by_role("button", name="Dismiss").click()
    await expect(details.locator("h2")).to_contain_text("dismissed")
    await details.get_by_role("link", name="All incidents").click()
    await page.get_by_role("button", name="Last 24 h").click()
    await expect(page.locator("article.dismissed")).to_have_count(1)


async def test_a_volunteer_checks_a_receiver_without_the_uuid_entering_the_address(opened):
    rig, page = opened
    await rig.edit(Change(receivers={0: Receiver("roof", 60, 24, 30, uuid_digest("secret"))}))
    await page.goto("/receiver")
    await page.get_by_label("UUID").fill("secret")
    await page.keyboard.press("Enter")
    await expect(page.locator("#status")).to_contain_text("It is not connected")
    assert "secret" not in page.url
