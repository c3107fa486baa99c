"""Joining and mending a site, and what a token's role and a note show, in a real browser."""

import asyncio
import time
from collections import Counter

import pytest
from msgspec.structs import replace
from playwright.async_api import expect

from skywatch.cluster import edits, joining
from skywatch.cluster.logs import CELLS
from skywatch.cluster.registry import Change, Owner, Receiver, token_digest, uuid_digest
from skywatch.core.learning.cells.experience import from_bytes, to_bytes
from skywatch.core.model.cells import blank_cells
from skywatch.history.models.parts import cell_arrays
from skywatch.history.models.versions import NO_VERSION, next_version
from skywatch.live.gateway import volunteers
from skywatch.live.ingest.enquiry import NodeState, ReceiverState
from skywatch.live.learning.enquiry import Dossier
from tests.live.console.browser import lone, say
from tests.live.gateway.rig import WAIT_S, until
from tests.live.gateway.test_queries import UUID, Api
from tests.live.gateway.test_reports import MIDNIGHT
from tests.live.gateway.test_tokens import grant


async def test_a_volunteer_joins_mistypes_and_accepts_the_surveyed_site(opened, monkeypatch):
    async def connected(_bus, row, _nodes):
        return [NodeState("a", {row: ReceiverState("a", 0.0, None, time.time() - 600, 41.5)}, {})]

    async def misplaced(_bus, _row):
        return Dossier(12, 240.0, 9, 0, None, "misplaced", (60.2, 24.9, 150.0), 1210.0)

    monkeypatch.setattr(volunteers, "ask_nodes", connected)
    monkeypatch.setattr(volunteers, "ask_calibrator", misplaced)
    rig, page = opened
    await rig.edit(joining.invite("club", "", 1, time.time() + 3600))
    await page.goto("/join#invitation=club")
    await page.click("#map")
    await expect(page.get_by_label("Longitude")).not_to_have_value("")
    await page.get_by_label("Latitude").fill("60°12'")
    await page.get_by_label("Metres above").fill("30")
    await page.get_by_role("button", name="Join").click()
    await expect(page.locator("#outcome")).to_contain_text("latitude must be a decimal number")
    await page.get_by_label("Latitude").fill("62,0")
    await page.get_by_label("Longitude").fill("24.9")
    await page.get_by_role("button", name="Join").click()
    uuid = await page.locator("#new-uuid").inner_text()
    await expect(page.locator("#skywatch-feed")).to_contain_text(uuid)
    await page.get_by_role("link", name="See whether").click()
    for words in "on probation", "do not fit", "41.5 positions", "240 km", "10 minutes":
        await expect(page.locator("#status")).to_contain_text(words)
    await expect(page.locator("#status")).to_contain_text("height seems about 1200 m too low")
    await page.get_by_label("Metres above").fill("1190")
    await page.get_by_role("button", name="Accept the surveyed site").click()
    await expect(page.locator("#outcome")).to_have_text("The site is saved.")
    await expect(page.get_by_label("Latitude")).to_have_value("60.2")
    await rig.registry.refresh()
    assert [(row.lat, row.alt_m) for row in rig.registry.receivers] == [(62, 30), (60.2, 1190)]
    assert rig.registry.row_of(uuid) == 1


async def test_a_feed_that_is_slow_to_follow_a_saved_site_is_not_called_absent(opened, monkeypatch):
    async def following(_bus, row, _nodes):
        asked[row] += 1
        return [NodeState("a", {} if row and asked[row] < 4 else {row: ReceiverState("a")}, {})]

    async def pass_on(route, answers):
        """Chromium may drop a body before a test has asked for it."""
        answer = await route.fetch()
        answers.put_nowait(await answer.json())
        await route.fulfill(response=answer)

    (rig, page), asked = opened, Counter()
    before, saved, after = (asyncio.Queue() for _ in range(3))
    monkeypatch.setattr(volunteers, "ask_nodes", following)
    monkeypatch.setattr(volunteers, "_FOLLOW_S", 60)  # however slowly this runs
    await rig.edit(joining.invite("club", "", 1, time.time() + 3600))
    site = joining.Site(60, 24, 30)
    await rig.registry.edit(lambda it: joining.join(it, site, "uuid", "key", "club", time.time()))
    await page.goto("/receiver")
    await page.locator("#uuid").fill("key")
    await page.keyboard.press("Enter")
    await page.get_by_label("Metres above").fill("35")
    await page.route("**/v1/receiver/site", lambda route: pass_on(route, saved))
    await page.route(
        "**/v1/receiver", lambda route: pass_on(route, before if saved.empty() else after)
    )
    await page.get_by_role("button", name="Save the site").click()
    assert (await asyncio.wait_for(after.get(), WAIT_S))["state"] == "probation"
    await expect(page.locator("#status h2")).to_contain_text("is on probation")
    await page.unroute_all(behavior="ignoreErrors")


async def test_a_note_is_shown_as_text_and_a_reading_token_is_offered_no_change(opened):
    rig, page = opened
    await rig.registry.edit(lambda now: edits.add_token(now, "west", "wall", 0.0, "wall", ["read"]))
    await say(rig, incident := lone())
    await page.goto(f"/#token=west&incident={incident.incident}")
    await page.get_by_label("Note").fill("<i>crew told</i>")
    await page.get_by_role("button", name="Save note").click()
    await expect(page.locator(".note q")).to_have_text("<i>crew told</i>")
    await page.goto(f"/#token=wall&incident={incident.incident}")
    await expect(page.locator("#operator")).to_have_text("west · wall · read only")
    await expect(page.locator(".note")).to_contain_text("a token with the role mark")
    await expect(page.locator(".note q")).to_have_text("<i>crew told</i>")
    await expect(page.locator("#incident .actions, .note form")).to_have_count(0)


@pytest.mark.parametrize(
    ("finding", "words"),
    [("too_few", "It has not been checked yet."), ("agrees", "Check its height, 1644 m above sea")],
)
async def test_what_has_not_been_checked_is_not_called_right(opened, monkeypatch, finding, words):
    async def connected(_bus, row, _nodes):
        return [NodeState("a", {row: ReceiverState("a")}, {})]

    async def heard(_bus, _row):
        return Dossier(finding=finding)

    monkeypatch.setattr(volunteers, "ask_nodes", connected)
    monkeypatch.setattr(volunteers, "ask_calibrator", heard)
    (rig, page), site = opened, joining.Site(60, 24, 1644)
    await rig.edit(joining.invite("club", "", 1, time.time() + 3600))
    await rig.registry.edit(lambda it: joining.join(it, site, "uuid", "key", "club", time.time()))
    await page.goto("/receiver")
    await page.locator("#uuid").fill("key")
    await page.keyboard.press("Enter")
    await expect(page.locator("#status")).to_contain_text(words)


async def test_a_console_whose_token_expires_is_signed_out_with_the_cause(opened):
    rig, page = opened
    await grant(rig, "brief", expires=time.time() + 3600)
    await page.goto("/#token=brief")
    await expect(page.locator("#operator")).to_have_text("west")
    await grant(rig, "brief", expires=time.time())
    await expect(page.locator("#refusal")).to_have_text("The token has expired.")
    await expect(page.locator("#link")).to_have_text("Not live")


async def test_an_owner_sees_its_reach_now_and_on_an_earlier_day(opened):
    rig, page = opened
    await rig.edit(Change(receivers={0: Receiver("r0", 60, 25, 30, uuid_digest(UUID))}))
    await rig.edit(Change(owners={"r0": Owner(token_digest("key"))}))
    sites, cells = rig.registry.sites(), blank_cells(1)
    writer, version = await (await rig.store.log(CELLS)).take_over(), NO_VERSION
    for day, sectors in (1, 6), (3, 12):
        experience = from_bytes(cells.experience)
        experience["heard"][0, :sectors] = 4
        cells.coverage["sight"][0, :sectors, 2:] = 8  # clear down to the horizon
        cells.coverage["sight"][0, 0, :9] = 0  # a hill
        arrays = cell_arrays(sites, cells._replace(experience=to_bytes(experience)))
        version, entry = next_version(version, arrays, 1, MIDNIGHT + day * 86_400)
        await writer.append(entry)

    api = await Api.of(rig.gateways[0])
    assert await api.ask("get", "/v1/receiver/coverage", UUID) == 403
    assert not (await api.ask("get", "/v1/receiver/coverage", "key", params={"time": MIDNIGHT}))[
        "coverage"
    ]
    reach = (await api.ask("get", "/v1/receiver/coverage", "key"))["coverage"]["reach_km"]
    hill, clear, *_ = reach["35000"]
    assert 50 < hill < 150 < reach["10000"][1] < clear < 450 and reach["35000"][12:] == [None] * 12

    await page.goto("/receiver")
    await page.locator("#uuid").fill("key")
    await page.get_by_role("button", name="Check").click()
    await expect(page.locator("#reach-words")).to_contain_text("heard on 12 of 24 bearings")
    await page.get_by_label("Compare with").fill("2023-11-16")
    await expect(page.locator("#reach-words p").last).to_contain_text("heard on 6 of 24 bearings")

    await page.get_by_label("Compare with").fill("2999-01-01")
    await expect(page.locator("#reach-words")).to_have_text("That day has not come yet.")
    await page.get_by_label("Compare with").fill("")

    await page.get_by_label("Metres above").fill("31")
    await page.get_by_role("button", name="Save the site").click()
    await expect(page.locator("#outcome")).to_have_text("The site is saved.")
    await rig.registry.refresh()
    cells, experience = blank_cells(2), from_bytes(blank_cells(2).experience)
    experience["heard"][0, :12] = experience["heard"][1, 10:15] = 4
    arrays = cell_arrays(rig.registry.sites(), cells._replace(experience=to_bytes(experience)))
    await writer.append(next_version(version, arrays, 1, MIDNIGHT + 4 * 86_400)[1])
    await page.evaluate("const now = Date.now; Date.now = () => now() + 61000; 0")
    await expect(page.locator("#reach-words")).to_contain_text("heard on 15 of 24 bearings")


@pytest.fixture
async def owned(opened):
    """The page of a proven receiver that is not connected."""
    rig, page = opened
    await rig.edit(Change(receivers={0: Receiver("r0", 60, 25, 30, uuid_digest(UUID))}))
    await rig.edit(Change(owners={"r0": Owner(token_digest("key"))}))
    await page.goto("/receiver")
    await page.locator("#uuid").fill("key")
    await page.keyboard.press("Enter")
    await expect(page.locator("#setup")).to_be_visible()
    return rig, page


async def test_a_uuid_that_no_longer_works_is_not_offered(owned):
    rig, page = owned
    page.on("dialog", lambda dialog: dialog.accept())
    await page.get_by_role("button", name="Replace the UUID").click()
    first = await page.locator("#new-uuid").inner_text()
    await page.route("**/v1/receiver", lambda route: route.abort())
    await page.get_by_role("button", name="Replace the UUID").click()
    await expect(page.locator("#new-uuid")).not_to_have_text(first)
    await page.unroute_all(behavior="ignoreErrors")
    await rig.registry.edit(lambda it: joining.replace_uuid(it, "key", UUID, time.time()))
    await page.reload()
    await expect(page.locator("#setup")).to_contain_text("no longer works")
    await expect(page.locator("#new-uuid")).to_have_count(0)


async def test_the_page_for_joining_drops_a_uuid_that_was_revoked(opened):
    rig, page = opened
    await rig.edit(joining.invite("club", "", 1, time.time() + 3600))
    await page.goto("/join#invitation=club")
    for lat, lon, outcome in ("0", "0", "0, 0 is in the Atlantic"), ("51.5", "-.12", ""):
        for label, typed in {"Latitude": lat, "Longitude": lon, "Metres above": "9"}.items():
            await page.get_by_label(label).fill(typed)
        await page.get_by_role("button", name="Join").click()
        await expect(page.locator("#outcome")).to_contain_text(outcome)
    await expect(page.locator("#new-uuid")).to_be_visible()
    await rig.registry.refresh()
    await rig.edit(Change(receivers={0: replace(rig.registry.receivers[0], uuid_digest=None)}))
    await page.wait_for_timeout(500)
    await page.reload()
    await expect(page.locator("#setup")).to_contain_text("no longer works")
    await expect(page.locator("#new-uuid")).to_have_count(0)


async def test_a_slip_costs_no_probation_unasked_and_a_stopped_feeder_keeps_its_record(
    owned, monkeypatch
):
    async def recalled(_bus, _row):
        return Dossier(aircraft=0, incidents_helped=13)

    monkeypatch.setattr(volunteers, "ask_calibrator", recalled)
    (rig, page), questions = owned, []
    page.on("dialog", lambda dialog: questions.append(dialog.message) or dialog.dismiss())
    await page.reload()
    await expect(page.locator("#status dl")).to_have_text("Incidents helped13")
    await page.get_by_label("Latitude").fill("25")
    await page.get_by_label("Longitude").fill("60")
    await page.get_by_role("button", name="Save the site").click()
    await until(lambda: questions)
    await rig.registry.refresh()
    assert "probation again" in questions[0] and len(rig.registry.receivers) == 1
