"""Following a jammed aircraft, and writing the event up."""

import re

from playwright.async_api import expect

from tests.live.delivery.outcomes import WEST
from tests.live.gateway.test_no_fix import jam
from tests.live.gateway.test_reports import count, jam_and_track


async def test_a_jammed_aircraft_is_tracked_and_one_click_gives_its_events_report(opened):
    rig, page = opened
    jam_and_track(rig)
    await page.goto("/#token=west&aircraft=000100")
    await expect(page.locator("#aircraft")).to_contain_text("Moving360° at 432 kt")
    await page.locator("#news a").click()
    await page.get_by_role("button", name="Report").click()
    await expect(page.locator("#report tbody tr")).to_have_count(20)
    await expect(page.locator("#report pre")).to_contain_text("GNSS JAMMING SUSPECTED")
    async with page.expect_download() as saving:
        await page.get_by_role("button", name="Save CSV").click()
    assert len((await (await saving.value).path()).read_text().splitlines()) == 21
    await page.emulate_media(media="print")
    await expect(page.get_by_role("button")).to_have_count(0)
    await expect(page.get_by_text(re.compile("95% likely within"))).to_be_visible()


async def test_the_map_of_interference_goes_by_day_and_hour(opened):
    rig, page = opened
    await count(rig, 0, (WEST, (10, 4)))
    await count(rig, 3600, (WEST, (40, 0)))
    await page.goto("/#token=west&interference=2023-11-15")
    panel = page.locator("#interference")
    await expect(panel).to_contain_text("2 to 10% 1 cell")
    await page.get_by_label("Hour").select_option("00")
    await expect(panel).to_contain_text("Over 10% 1 cell")
    await page.get_by_role("link", name="Earlier").click()
    await expect(panel).to_contain_text("No flight was counted")
    await expect(page.get_by_label("Day, UTC")).to_have_value("2023-11-14")


async def test_days_part_at_midnight_utc_wherever_the_browser_is(opened):
    rig, page = opened
    tools = await page.context.new_cdp_session(page)
    await tools.send("Emulation.setTimezoneOverride", {"timezoneId": "America/Anchorage"})
    await count(rig, -60, (WEST, (40, 0)))
    await count(rig, 0, (WEST, (10, 4)))
    await page.goto("/#token=west&interference=2023-11-14")
    for hour in "", "23":
        await page.goto(f"/#interference=2023-11-14&hour={hour}")
        await expect(page.locator("#interference")).to_contain_text("Under 2% 1 cell")
        await page.get_by_role("link", name="Later").click()
        await expect(page.locator("#interference")).to_contain_text("Over 10% 1 cell")
        await expect(page.get_by_label("Day, UTC")).to_have_value("2023-11-15")


async def test_a_report_agrees_with_its_own_rows_and_its_events_page(opened):
    def fact(term):
        return page.locator(f"dt:text-is('{term}') + dd").inner_text()

    rig, page = opened
    jam_and_track(rig)
    await page.goto("/#token=west")
    await page.locator("#news a").click()
    await expect(page.locator("#event #no-fix li")).to_have_count(20)
    struck = await fact("Struck")
    await page.get_by_role("button", name="Report").click()
    await expect(page.locator("#report tbody tr")).to_have_count(20)
    assert await fact("Struck") == struck
    path = f"/v1/area-events/{await fact('Event')}/report"
    report = await (await rig.gateways[0].get(path)).json()
    assert report["until"] >= max(flight["until"] for flight in report["flights"])


async def test_an_open_report_keeps_up_with_its_event_and_has_the_rows_of_its_file(opened):
    rig, page = opened
    jam_and_track(rig)
    await page.goto("/#token=west")
    await page.locator("#news a").click()
    await page.get_by_role("button", name="Report").click()
    await expect(page.locator("#report tbody tr")).to_have_count(20)
    jam(rig, 5, first=0x900)
    await expect(page.locator("#report tbody tr")).to_have_count(25)
    async with page.expect_download() as saving:
        await page.get_by_role("button", name="Save CSV").click()
    assert len((await (await saving.value).path()).read_text().splitlines()) == 26
