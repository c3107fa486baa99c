"""What a volunteer was given, or has typed, is not lost or misread."""

import asyncio
import math
import time

import pytest
from msgspec.structs import replace
from playwright.async_api import expect

from skywatch.cluster import joining
from skywatch.cluster.registry import Change

LINK = "/join#invitation=club"


@pytest.fixture
async def invited(opened):
    rig, page = opened
    await rig.edit(joining.invite("club", "", 1, time.time() + 3600))
    page.on("dialog", lambda dialog: dialog.accept())
    await page.goto(LINK)
    await expect(page.locator("#terms")).to_contain_text("probation")
    return opened


async def join(page, *site):
    labels = "Latitude", "Longitude", "Metres above"
    for label, value in zip(labels, site or (47, 11, 600), strict=True):
        await page.get_by_label(label).fill(str(value))
    await page.get_by_role("button", name="Join").click()


async def sites(rig):
    await rig.registry.refresh()
    return [(row.lat, row.lon, row.alt_m) for row in rig.registry.receivers if row.uuid_digest]


async def shows_the_secrets(rig, page):
    uuid, key = [await page.locator(each).inner_text() for each in ("#new-uuid", "#new-key")]
    await rig.registry.refresh()
    return rig.registry.row_of(uuid) == rig.registry.row_owned_by(key) is not None


@pytest.mark.parametrize("leaving", ["reload", "close"])
async def test_leaving_before_the_answer_loses_no_receiver(invited, leaving):
    async def hold_the_answer(route):
        await route.fetch()
        enrolled.set()

    (rig, page), enrolled = invited, asyncio.Event()
    await page.route("**/v1/join", hold_the_answer, times=1)
    await join(page)
    await enrolled.wait()
    await expect(page.get_by_role("button", name="Join")).to_be_disabled()
    if leaving == "reload":
        await page.reload()
    else:
        page = await page.context.new_page()
        await page.goto(LINK)
    assert await shows_the_secrets(rig, page)
    assert await sites(rig) == [(47, 11, 600)]
    assert await page.evaluate("localStorage.length") == 0


async def test_a_reload_keeps_the_invitation_and_then_the_secrets(invited):
    rig, page = invited
    await page.reload()
    await join(page)
    assert await shows_the_secrets(rig, page)
    await page.reload()
    assert await shows_the_secrets(rig, page)
    await page.keyboard.press("Tab")
    selected = await page.evaluate("getSelection().toString()")
    assert rig.registry.row_of(selected.strip()) == 0


async def test_a_replaced_uuid_stays_after_check_and_on_going_back(invited):
    rig, page = invited
    await join(page)
    old = await page.locator("#new-uuid").inner_text()
    await page.get_by_role("link", name="See whether").click()
    await page.get_by_role("button", name="Replace the UUID").click()
    await expect(page.locator("#new-uuid")).not_to_have_text(old)
    new = await page.locator("#new-uuid").inner_text()
    await page.get_by_role("button", name="Check").click()
    await expect(page.locator("#status h2")).to_be_visible()
    await expect(page.locator("#new-uuid")).to_have_text(new)
    await page.go_back()
    await expect(page.locator("#new-key")).to_be_visible()
    assert await shows_the_secrets(rig, page)


async def test_one_tab_can_add_several_receivers(invited):
    rig, page = invited
    await rig.edit(joining.invite("more", "", 2, time.time() + 3600))
    await join(page)
    assert await shows_the_secrets(rig, page)
    await page.evaluate("location.hash = 'invitation=more'")
    await join(page, 48, 12, 5)
    await page.get_by_role("button", name="Add another").click()
    await join(page, 49, 13, 5)
    assert await shows_the_secrets(rig, page)
    assert await sites(rig) == [(47, 11, 600), (48, 12, 5), (49, 13, 5)]


async def test_a_corrected_second_try_saves_the_corrected_site(invited):
    async def lose_the_answer(route):
        await route.fetch()
        await route.abort()

    rig, page = invited
    await page.route("**/v1/join", lose_the_answer)
    await join(page, 11, 47, 30)
    await expect(page.locator("#outcome")).to_contain_text("No gateway is answering")
    await page.unroute("**/v1/join")
    await join(page, 47, 11, 30)
    await expect(page.locator("#setup")).to_contain_text("Its site is 47, 11, at 30 m.")
    assert await sites(rig) == [(47, 11, 30)]
    assert await shows_the_secrets(rig, page)


async def test_a_height_is_saved_as_it_was_meant(invited):
    rig, page = invited
    await page.set_viewport_size({"width": 1024, "height": 640})
    for height in "1,200", "1.200 m":
        await join(page, 47, 11, height)
        await expect(page.locator("#outcome")).to_contain_text(f"{height[:5]} can be read in two")
        await expect(page.locator("#outcome")).to_be_in_viewport(ratio=1)
    await join(page, 47, 11, "350 ft")
    await expect(page.locator("#setup")).to_contain_text("at 106.7 m")
    assert await sites(rig) == [(47, 11, 106.7)]


async def test_a_refusal_shows_the_terms_as_they_are_now(opened):
    rig, page = opened
    await rig.edit(Change(settings=replace(rig.registry.settings, joins_per_hour=5)))
    await page.goto("/join/")
    await expect(page.locator("#terms")).to_contain_text("Anybody may join.")
    await rig.edit(Change(settings=replace(rig.registry.settings, joins_per_hour=0)))
    await join(page)
    await page.get_by_label("Invitation").fill("expired")
    await rig.edit(Change(settings=replace(rig.registry.settings, joins_per_hour=5)))
    await join(page)
    await expect(page.locator("#terms")).to_contain_text("empty its field")


async def test_a_check_says_that_it_is_busy_and_shows_nothing_of_the_last(invited):
    _, page = invited
    await join(page)
    key = await page.locator("#new-key").inner_text()
    await page.get_by_role("link", name="See whether").click()
    await page.get_by_label("Metres above").fill("high")
    await page.get_by_role("button", name="Save the site").click()
    await expect(page.locator("#outcome")).to_contain_text("must be a decimal")
    for pasted, words in ("two words", "has a space"), (f"Bearer {key}", "not being used"):
        await page.locator("#uuid").fill(pasted)
        await page.get_by_role("button", name="Check").click()
        await expect(page.locator("#status")).to_contain_text(words)
    await expect(page.locator("#outcome")).to_be_empty()
    await page.route("**/v1/receiver", lambda _: None)
    await page.get_by_role("button", name="Check").click()
    await expect(page.locator("#status")).to_have_text("Checking…")


async def test_neither_a_double_click_nor_adding_another_discards_the_key(invited):
    rig, page = invited
    await join(page)
    key = await page.locator("#new-key").inner_text()
    another = page.get_by_role("button", name="Add another")
    await another.dispatch_event("click", {"detail": 2})
    assert await shows_the_secrets(rig, page)
    await another.click()
    await expect(page.get_by_label("Latitude")).to_have_value("")
    await page.locator("#earlier summary").click()
    await expect(page.locator("#earlier").get_by_text(key)).to_be_visible()


async def test_figures_are_read_as_people_write_them_or_else_refused(invited):
    _, page = invited
    script = """async ([name, ...given]) => {
        const figures = await import("/console/figures.js");
        try { return figures[name](...given); } catch (error) { return error.message; }
    }"""
    heights = {"1,200 ft": 365.8, "12.000 feet": 3657.6, "1 200 m": 1200, "1,200.5": 1200.5}
    heights |= {"35 metres": 35, "35.123 m AMSL": 35.123, "-3,5 Meter": -3.5, "35 yards": None}
    heights["1,200"] = "The height 1,200 can be read in two ways. Write 1200 m or 1.2 m."
    latitudes = {"48.1 N": 48.1, "48.1°": 48.1, "S 48,1°": -48.1, "48.1° s": -48.1, "−48.1": -48.1}  # noqa: RUF001
    latitudes |= dict.fromkeys(["48.1 E", "-48.1 S", "N 48.1 S", "48°06'N", "48.1, 11.5", "N", ""])
    asked = {("metresIn", text): value for text, value in heights.items()}
    asked |= {("degreesIn", text, "NS"): value for text, value in latitudes.items()}
    asked["degreesIn", "11.5W", "EW"] = -11.5
    for call, value in asked.items():
        found = await page.evaluate(script, [*call])
        assert math.isnan(found) if value is None else found == value, call


@pytest.mark.parametrize("pasted", ["club.", "(https://sky.example/join#invitation=club)."])
async def test_what_was_typed_outlasts_a_reload_and_secrets_are_taken_as_pasted(invited, pasted):
    rig, page = invited
    typed = {"Latitude": "48.1 N", "Longitude": "11.5° W", "Metres above": "1,200 ft"}
    for label, text in (typed | {"Invitation": pasted}).items():
        await page.get_by_label(label).fill(text)
    await page.reload()
    await expect(page.get_by_label("Metres above")).to_have_value("1,200 ft")
    await page.get_by_role("button", name="Join").click()
    uuid = await page.locator("#new-uuid").inner_text()
    assert await sites(rig) == [(48.1, -11.5, 365.8)]
    await page.goto("/receiver")
    for text in f"{uuid};", f"uuid={uuid}", f"adsb,host,30004,beast_reduce_plus_out,uuid={uuid};":
        await page.locator("#uuid").fill(text)
        await page.get_by_role("button", name="Check").click()
        await expect(page.locator("#status h2")).to_contain_text("is not being used")


async def test_an_invitation_that_has_expired_says_so_and_enrols_nobody(opened):
    rig, page = opened
    await rig.edit(joining.invite("club", "", 1, time.time() - 1))
    await page.goto(LINK)
    await join(page)
    await expect(page.locator("#outcome")).to_contain_text("expired")
    await expect(page.get_by_label("Latitude")).to_have_value("47")
    assert not await sites(rig)
