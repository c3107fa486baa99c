"""Unheard airspace must not look like covered airspace."""

from playwright.async_api import expect

from tests.core.coverage.country import EVERYONE, beyond
from tests.live.delivery.outcomes import WEST
from tests.live.gateway.test_coverage import Network


async def test_airspace_that_goes_blind_is_one_alarm_and_is_mapped_by_level(opened, monkeypatch):
    rig, page = opened
    await page.goto("/#token=west")
    await expect(page.locator("#pointed")).to_have_text("Coverage is not known just now.")
    network = await Network.start(rig, rig.gateways[0], monkeypatch)
    network.sending = beyond(200, *WEST)
    await expect(page).to_have_title("(1) Skywatch")
    await expect(page.locator("#level")).to_have_value("3000")
    await page.locator("#news").get_by_role("link", name="Gone blind").click()
    await expect(page.locator("article")).to_contain_text("NM² lost at some levels below FL100")
    await page.locator("#map").hover()
    await expect(page.locator("#pointed")).to_contain_text("Gone blind")
    await page.locator("#level").select_option("30000")
    await expect(page.locator("#pointed")).to_have_text("Rules out 0.6 NM")
    await page.get_by_role("button", name="Acknowledge").click()
    await expect(page).to_have_title("Skywatch")
    network.sending = beyond(400, *WEST)
    await expect(page).to_have_title("(1) Skywatch")
    network.sending = EVERYONE
    await expect(page.locator("#panel")).to_contain_text("It was heard again at")
    await expect(page.locator("#news")).to_contain_text("(restored)")
    await page.get_by_role("link", name="History").click()
    await expect(page.locator("form.search")).to_be_visible()
    await page.get_by_role("button", name="Acknowledge").click()
    await expect(page.locator("article h3")).to_contain_text("restoredacknowledged")
    await expect(page).to_have_title("Skywatch")
