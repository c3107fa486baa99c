"""A note stays with its aircraft, and goes only when somebody means to replace it."""

import time

from playwright.async_api import expect

from tests.live.console.browser import lone, say
from tests.live.delivery.test_area_events import ring
from tests.live.gateway.rig import bearer
from tests.live.gateway.test_tokens import grant


async def write(page, note, button="Save note"):
    await page.get_by_label("Note").fill(note)
    await page.get_by_role("button", name=button).click()


async def saved(rig, alert):
    told = await (await rig.gateways[1].get(f"/v1/incidents/{alert.incident}")).json()
    return told["mark"], told["note"]


async def test_a_typed_note_goes_with_a_mark_and_outlasts_the_next(opened):
    rig, page = opened
    await say(rig, alert := lone())
    await page.goto(f"/#token=west&incident={alert.incident}")
    await write(page, "crew told", "Acknowledge")
    await expect(page.locator(".note q")).to_have_text("crew told")
    await page.get_by_role("button", name="Dismiss").click()
    await expect(page.locator(".note")).to_contain_text("Marked dismissed")
    await expect(page.locator(".note q")).to_have_text("crew told")
    assert await saved(rig, alert) == ("dismissed", "crew told")


async def test_an_events_mark_and_note_leave_its_members_notes(opened):
    rig, page = opened
    await say(rig, *(alerts := ring(5, "opened")))
    await page.goto(f"/#token=west&incident={alerts[0].incident}")
    await write(page, "crew told")
    await expect(page.locator(".note q")).to_have_text("crew told")
    await page.locator("#incident").get_by_role("link", name="area-").click()
    await expect(page.locator("#event")).to_be_visible()
    await write(page, "an exercise", "Dismiss")
    await expect(page.locator("#event .rows .dismissed")).to_have_count(5)
    await expect(page.locator(".note q")).to_have_text("an exercise")
    assert await saved(rig, alerts[0]) == ("dismissed", "crew told")


async def test_a_colleagues_note_is_replaced_only_once_it_has_been_shown(opened):
    rig, page = opened
    await say(rig, alert := lone())
    await page.goto(f"/#token=west&incident={alert.incident}")
    await expect(page.locator("#news a")).to_have_count(1)
    await page.route("**/v1/incidents", lambda route: route.abort())
    marking = {"incidents": [alert.incident], "mark": "acknowledged", "note": "theirs"}
    assert (await rig.gateways[0].post("/v1/marks", json=marking)).ok
    page.once("dialog", lambda dialog: dialog.dismiss())
    async with page.expect_event("dialog") as asked:
        await write(page, "mine")
    assert "theirs" in (await asked.value).message
    await expect(page.get_by_label("Note")).to_have_value("mine")
    assert await saved(rig, alert) == ("acknowledged", "theirs")
    page.once("dialog", lambda dialog: dialog.accept())
    await write(page, "mine")
    await expect(page.get_by_label("Note")).to_have_value("")
    assert await saved(rig, alert) == ("acknowledged", "mine")


async def test_a_draft_stays_with_its_aircraft(opened):
    rig, page = opened
    await say(rig, first := lone(1, callsign="FIN7"), lone(3, callsign="SAS9"))
    await page.goto(f"/#token=west&incident={first.incident}")
    await page.get_by_label("Note").fill("about FIN7")
    for callsign, draft in ("SAS9", ""), ("FIN7", "about FIN7"):
        await page.locator("#news").get_by_role("link", name=callsign).click()
        await expect(page.locator("#incident h2")).to_contain_text(callsign)
        await expect(page.get_by_label("Note")).to_have_value(draft)


async def test_a_mark_by_keyboard_keeps_the_focus_as_its_card_moves(opened):
    rig, page = opened
    await say(rig, *(lone(address) for address in (1, 3, 5)))
    await page.goto("/#token=west")
    await expect(page.locator("article")).to_have_count(3)
    await page.get_by_role("button", name="Acknowledge").first.press("Enter")
    await expect(page.locator("article.acknowledged button").first).to_be_focused()


async def test_a_note_that_a_colleague_saves_at_the_last_moment_is_not_overwritten(opened):
    rig, page = opened
    await say(rig, alert := lone())
    await page.goto(f"/#token=west&incident={alert.incident}")

    async def overtake(route):
        marking = {"incidents": [alert.incident], "mark": "acknowledged", "note": "theirs"}
        await rig.gateways[1].post("/v1/marks", json=marking)
        await route.continue_()

    await page.route("**/v1/marks", overtake)
    await write(page, "mine")
    await expect(page.locator(".note q")).to_have_text("theirs")
    await expect(page.locator("#panel .problem")).to_contain_text("has just changed the note")
    await expect(page.get_by_label("Note")).to_have_value("mine")
    assert await saved(rig, alert) == ("acknowledged", "theirs")


async def test_a_note_on_a_new_incident_leaves_it_alarming(opened):
    rig, page = opened
    await say(rig, alert := lone(callsign="FIN7"))
    await page.goto(f"/#token=west&incident={alert.incident}")
    await write(page, "please look at this")
    await expect(page.locator(".note q")).to_have_text("please look at this")
    await expect(page.locator("#news a")).to_have_text(["FIN7"])
    assert await saved(rig, alert) == (None, "please look at this")


async def test_a_note_leaves_a_mark_that_a_colleague_makes_while_its_question_is_open(opened):
    async def dismiss_meanwhile(dialog):
        marking = {"incidents": [alert.incident], "mark": "dismissed"}
        await rig.gateways[1].post("/v1/marks", json=marking, headers=bearer("anna"))
        await dialog.accept()

    rig, page = opened
    await grant(rig, "anna", "anna")
    await say(rig, alert := lone())
    await page.goto(f"/#token=west&incident={alert.incident}")
    await write(page, "first", "Acknowledge")
    await expect(page.locator(".note q")).to_have_text("first")
    page.once("dialog", dismiss_meanwhile)
    await write(page, "second")
    await expect(page.locator(".note q")).to_have_text("second")
    today = time.strftime("%Y-%m-", time.gmtime())
    await expect(page.locator(".note")).to_contain_text(f"Marked dismissed by anna at {today}")


async def test_a_draft_is_not_saved_by_a_button_that_it_is_not_beside(opened):
    rig, page = opened
    await say(rig, alert := lone())
    await page.goto(f"/#token=west&incident={alert.incident}")
    await page.get_by_label("Note").fill("half a tho")
    await page.get_by_role("link", name="Now").click()
    await page.locator("article").get_by_role("button", name="Acknowledge").click()
    await expect(page.locator("article h3")).to_contain_text("acknowledged")
    await page.locator("article h3 a").click()
    await expect(page.get_by_label("Note")).to_have_value("half a tho")
    assert await saved(rig, alert) == ("acknowledged", None)


async def test_a_mark_that_waits_for_a_frozen_gateway_says_so_at_once(opened):
    rig, page = opened
    await say(rig, lone())
    await page.route(f"{rig.gateways[0].make_url('/v1/marks')}", lambda _: None)
    await page.goto("/#token=west")
    await page.get_by_role("button", name="Acknowledge").click()
    await expect(page.locator("article")).to_contain_text("Saving…")
    await expect(page.locator("article h3")).to_contain_text("acknowledged")
    await expect(page.locator("article")).not_to_contain_text("Saving…")
