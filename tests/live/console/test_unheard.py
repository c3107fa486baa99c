"""No page about a place and a time in which nothing was heard reads as an all-clear."""

import time

from playwright.async_api import expect

from skywatch.cluster import edits
from tests.core.coverage.country import EVERYONE, NOBODY, beyond
from tests.live.console.browser import fly, lone, say
from tests.live.delivery.outcomes import WEST, verdict
from tests.live.gateway.rig import Stream
from tests.live.gateway.test_coverage import Network
from tests.live.gateway.test_no_fix import jam
from tests.live.gateway.test_reports import MIDNIGHT, count


async def test_every_page_says_that_nothing_was_heard_before_the_cluster_began(opened):
    rig, page = opened
    await rig.edit(edits.configure(rig.registry, public_map_after_hours=24))
    await say(rig, incident := lone(spoofed_from=time.time() - 600))
    jam(rig)
    day = "Nothing was heard from 2023-11-15 00:00:00Z until 2023-11-16 00:00:00Z."
    for address, words in {
        f"history&since={MIDNIGHT}&until={MIDNIGHT + 86_400}": day,
        f"history&since={MIDNIGHT}&until={MIDNIGHT + 86_400}&aircraft=FIN7": day,
        "history&since=4000000000": "nothing is known of the times above",
        "hand-over": "Nothing was heard from",
        "interference=2023-11-15": day,
        "month=2023-11": "Nothing was heard in that month.",
        "month=2099-01": "Nothing was heard in that month.",
        "month": "nothing was heard in the month before",
        f"playback={incident.incident}": "nothing is known of it.Nothing was heard from",
    }.items():
        await page.goto(f"/#token=west&{address}")
        await expect(page.locator("#view")).to_contain_text(words)
    await page.goto("/map#2023-11-15")
    await expect(page.locator("#said")).to_have_text("Nothing was heard on that day.")


async def test_the_daily_map_is_not_green_where_nobody_was_seen_to_be_spared(opened):
    rig, page = opened
    await count(rig, 0, (WEST, (1, 1)), ((52, 5), (9, 0)), ((48, 5), (9, 0)))
    await page.goto("/#token=west&interference=2023-11-15")
    await expect(page.locator("#interference dl")).to_contain_text(
        "Cannot tell 1 cellUnder 2% 2 cells"
    )


async def test_a_gap_is_shown_with_the_size_that_it_had_at_each_time(opened, monkeypatch):
    rig, page = opened
    network = await Network.start(rig, rig.gateways[0], monkeypatch)
    stream, told = await Stream.open(rig.gateways[0], "coverage/notices"), []
    for sending in beyond(200, *WEST), NOBODY, beyond(200, *WEST), EVERYONE:
        network.sending = sending
        told.append((await stream.next("gap")).data)
    for stage, words in zip(told, ["below FL100", "at every level", "below FL100"], strict=False):
        since = stage["issued"] + 0.01
        await page.goto(f"/#token=west&history&since={since}&until={since + 0.01}")
        await expect(page.locator("article")).to_contain_text(words)
        await expect(page.locator("article")).to_contain_text("were lost from")
        await expect(page.locator("div.unheard")).to_contain_text("Partly blind")
    await page.locator("article h3 a").click()
    await expect(page.locator("dt:text('Stages') + dd p")).to_have_count(3)


async def test_a_route_stops_being_clear_as_soon_as_the_console_is_not_live(opened, monkeypatch):
    rig, page = opened
    await Network.start(rig, rig.gateways[0], monkeypatch)
    flying = fly(rig, lambda seq: [verdict(1, WEST, seq=seq)])
    await page.goto("/#token=west&route=50 4.9 350%0A50 5.1 350")
    await expect(page.locator("#route .badge")).to_have_text("clear")
    await expect(page.locator("#route")).to_contain_text("As of 2")
    flying.cancel()
    await expect(page.locator("#banner")).to_contain_text("No aircraft is being heard")
    assert await page.locator("#route .badge").text_content() == "unknown"


async def test_the_month_has_its_time_and_the_figures_of_the_file_that_it_saves(opened):
    rig, page = opened
    await say(rig, lone(spoofed_from=time.time()))
    while not (await (await rig.gateways[0].get("/v1/spells")).json())["spells"]:
        await page.wait_for_timeout(200)
    await page.goto("/#token=west&month")
    await expect(page.locator("#month dl")).to_contain_text("Flights1 affected")
    await expect(page.locator("#month dl")).to_contain_text("As of2")
    jam(rig)
    while len((await (await rig.gateways[0].get("/v1/spells")).json())["spells"]) < 21:
        await page.wait_for_timeout(200)
    await page.get_by_role("button", name="Save CSV").click()
    await expect(page.locator("#month dl")).to_contain_text("21 affected", timeout=20_000)
