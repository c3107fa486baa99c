"""An event is one alarm, and an aircraft with no fix does not vanish."""

import re
import time

import pytest
from msgspec.structs import replace
from playwright.async_api import expect

from tests.live.console.browser import fly, lone, say
from tests.live.delivery.outcomes import EAST, WEST, change, lost, verdict
from tests.live.delivery.test_area_events import AIRPORT, any_way, ring
from tests.live.gateway.test_no_fix import jam
from tests.live.gateway.test_warnings import jam_with_traffic


async def test_an_aircraft_with_no_fix_is_listed_and_is_no_part_of_an_all_clear(opened):
    rig, page = opened
    fly(rig, lambda seq: [verdict(1, WEST, seq=seq)])
    jam(rig, 2)
    await page.goto("/#token=west")
    await expect(page.locator(".empty")).to_contain_text("2 of 3 cannot be checked")
    await rig.shards[1].say(gone=[lost(0x100, WEST)])
    await page.locator("#no-fix").get_by_role("link", name="000100").click()
    await expect(page.locator("#aircraft h3")).to_contain_text("place unknown, last fix")
    await expect(page.locator("#count-no_fix")).to_have_text("2")


async def test_jamming_with_spoofing_is_one_alarm_beside_a_lone_spoof(opened):
    rig, page = opened
    await say(rig, lone(callsign="FIN7", spoofed_from=time.time() - 60))
    await say(rig, *ring(12, "opened"))
    jam(rig)
    await page.goto("/#token=west")
    await expect(page.locator("#news a")).to_have_text(
        ["Jamming and spoofing: 32 aircraft", "FIN7"]
    )
    await expect(page).to_have_title("(2) Skywatch")
    card = page.locator("article", has_text="20 lost their fix, 12 spoofed")
    await expect(card.locator("h3 a")).to_have_text("Jamming and spoofing")
    await card.get_by_role("button", name="Acknowledge").click()
    await expect(page.locator("#news a")).to_have_text(["FIN7"])


async def test_jamming_alone_can_be_marked_and_found_again_and_alarms_when_it_spoofs(opened):
    rig, page = opened
    jam(rig)
    await page.goto("/#token=west&history")
    await page.locator("article").get_by_role("link", name="Jamming").click()
    await expect(page.locator("#event")).to_contain_text("Jammingis going on")
    await page.get_by_role("button", name="Acknowledge").click()
    await expect(page).to_have_title("Skywatch")
    await say(rig, *ring(3, "opened"))
    await expect(page.locator("#news a")).to_have_text(["Jamming has begun to spoof: 23 aircraft"])
    await expect(page.locator("#event")).to_contain_text("Was acknowledged, then began to spoof.")


async def test_an_events_note_is_shown_on_the_one_that_it_merges_into(opened):
    rig, page = opened
    began = {"spoofed_from": time.time() - 10}
    apart = ring(5, "opened", (50, 0.5), at=any_way) + ring(3, "opened", (50, 9), 10)
    await say(rig, *(replace(each, **began) for each in apart))
    await page.goto("/#token=west")
    await page.locator("article", has_text="3 aircraft").locator("h3 a").click()
    await page.get_by_label("Note").fill("tower told")
    await page.get_by_role("button", name="Save note").click()
    await expect(page.locator("#event q")).to_have_text("tower told")
    await say(rig, *(change(20 + n, "opened", (50, 2.5 + n / 3), at=AIRPORT) for n in range(9)))
    await page.locator("dt:text('Merged into') + dd a").click()
    await expect(page.locator("#event")).to_contain_text("15 listed here, of 17")
    await expect(page.locator("#event q")).to_have_text("tower told")


async def test_an_event_that_keeps_growing_stays_acknowledged(opened):
    rig, page = opened

    async def drag(degrees, **fields):
        changes = ring(12, "opened", at=lambda at: (at[0] + degrees, at[1]))
        await say(rig, *(replace(each, **fields) for each in changes))
        await expect(page.locator("article")).to_contain_text(
            f"{60 * degrees:.{int(degrees < 0.16)}f} NM off"
        )

    await page.goto("/#token=west")
    await drag(0.1)
    await page.get_by_role("button", name="Acknowledge").click()
    await expect(page).to_have_title("Skywatch")
    await drag(0.3, state="updated", renewed=time.time())
    await drag(0.9, state="updated", renewed=time.time())
    assert await page.title() == "Skywatch"


async def test_an_events_mark_covers_its_own_victims_however_they_change(opened):
    rig, page = opened
    await say(rig, *ring(12, "opened"))
    await page.goto("/#token=west")
    await page.get_by_role("button", name="Acknowledge").click()
    await expect(page.locator("article")).to_contain_text("No more in this region since.")
    await say(rig, *(replace(each, renewed=time.time()) for each in ring(12, "updated")))
    await say(rig, replace(change(99, "opened", WEST, at=AIRPORT), callsign="FIN7"))
    await expect(page.locator("article")).to_contain_text("1 more since: FIN7")
    assert await page.title() == "Skywatch"
    await page.get_by_role("button", name="Acknowledge").click()
    await expect(page.locator("article")).to_contain_text("No more in this region since.")


async def test_an_aircraft_that_is_sent_away_from_its_events_place_alarms_by_itself(opened):
    rig, page = opened
    await say(rig, *ring(12, "opened"))
    first, second, *_ = ring(12, "updated")
    await say(rig, replace(first, renewed=time.time()))
    await page.goto("/#token=west")
    await page.get_by_role("button", name="Acknowledge").click()
    await expect(page).to_have_title("Skywatch")
    await say(rig, replace(second, lat=EAST[0], lon=EAST[1], callsign="FIN7"))
    await expect(page.locator("#news a")).to_have_text(["FIN7"])
    card = page.locator("article", has_text="FIN7").filter(has_text="Out by")
    await card.get_by_role("button", name="Acknowledge").click()
    await expect(page).to_have_title("Skywatch")
    await expect(page.locator("article")).to_have_count(1)


async def test_a_spoof_off_an_acknowledged_drags_bearing_alarms_by_itself(opened):
    def dragged(changes):
        """All were struck at once, however long the page takes to load."""
        return [replace(each, true_radius_km=0.3, spoofed_from=began) for each in changes]

    (rig, page), began = opened, time.time()
    await say(rig, *dragged(ring(12, "opened", at=lambda at: (at[0] + 0.02, at[1]))))
    await page.goto("/#token=west")
    await page.get_by_role("button", name="Acknowledge").click()
    await expect(page).to_have_title("Skywatch")
    alike = change(98, "opened", WEST, at=(WEST[0] + 0.01, WEST[1]))
    stray = change(99, "opened", WEST, at=(WEST[0], WEST[1] + 0.03))
    await say(rig, *dragged([alike, replace(stray, callsign="FIN7")]))
    await expect(page.locator("article", has_text="Area event")).to_contain_text("2 more since")
    await expect(page.locator("#news a")).to_have_text(["FIN7"])


async def test_aircraft_that_join_by_losing_their_fix_are_counted(opened):
    rig, page = opened
    jam(rig)
    await page.goto("/#token=west")
    await expect(page.locator("article")).to_contain_text("20 aircraft")
    path = f"/v1/area-events/{(await page.locator('#news a').get_attribute('href'))[7:]}/aircraft"
    while len((await (await rig.gateways[0].get(path)).json()).get("aircraft", ())) < 20:
        await page.wait_for_timeout(200)
    await page.get_by_role("button", name="Acknowledge").click()
    await expect(page.locator("article")).to_contain_text("No more in this region since.")
    jam(rig, 7, first=0x900)
    await expect(page.locator("article")).to_contain_text("7 more since: 000900")


@pytest.mark.parametrize(("renewal", "words"), [("grew", "doubled"), ("resumed", "resumed")])
async def test_an_event_whose_mark_has_lapsed_alarms_though_its_aircraft_are_marked(
    opened, renewal, words
):
    rig, page = opened
    await say(rig, *ring(12, "opened"))
    await page.goto("/#token=west")
    await page.get_by_role("button", name="Acknowledge").click()
    await expect(page.locator("article h3")).to_contain_text("acknowledged")
    answer = await (await rig.gateways[0].get("/v1/area-events")).json()
    answer["area_events"][0] |= {"mark": None, "lapsed_mark": "acknowledged", "renewal": renewal}
    await page.route("**/v1/area-events", lambda route: route.fulfill(json=answer))
    await expect(page.locator("#news a")).to_have_text([f"Spoofing has {words}: 12 aircraft"])
    await expect(page.locator("article")).to_contain_text(f"Was acknowledged, then {words}.")


async def test_an_events_page_lists_only_its_own_aircraft(opened):
    rig, page = opened
    jam(rig)
    jam(rig, 1, centre=(41.0, 1.0), first=0x900)
    await page.goto("/#token=west")
    await expect(page.locator("#no-fix li")).to_have_count(21)
    await page.locator("#news a").click()
    await expect(page.locator("#event #no-fix li")).to_have_count(20)
    await expect(page.locator("#event")).not_to_contain_text("000900")


async def test_two_jams_are_two_alarms_with_their_own_aircraft_and_marks(opened):
    rig, page = opened
    jam(rig, 20, centre=(42.0, 5.0))
    jam(rig, 30, centre=(58.0, 5.0), first=0x900)
    await page.goto("/#token=west")
    for count, left in (20, ["Jamming: 30 aircraft"]), (30, []):
        await page.locator("#news").get_by_role("link", name=f"{count} aircraft").click()
        await expect(page.locator("#event #no-fix li")).to_have_count(count)
        await page.get_by_role("button", name="Acknowledge").click()
        await expect(page.locator("#news a")).to_have_text(left)


async def test_a_victim_that_outlasts_its_acknowledged_event_has_a_card_and_no_alarm(opened):
    rig, page = opened
    await say(rig, *ring(12, "opened"))
    await page.goto("/#token=west")
    await page.get_by_role("button", name="Acknowledge").click()
    await expect(page.locator("article h3")).to_contain_text("acknowledged")
    answer = await (await rig.gateways[0].get("/v1/area-events")).json()
    answer["area_events"][0] |= {"state": "ended", "ending": "recovered"}
    await page.route("**/v1/area-events", lambda route: route.fulfill(json=answer))
    await page.wait_for_timeout(1000)
    await say(rig, replace(ring(12, "updated")[0], callsign="FIN7", renewed=time.time()))
    await expect(page.locator("article", has_text="FIN7")).to_contain_text("Out by")
    assert await page.title() == "Skywatch"


async def test_an_aircraft_that_flies_towards_a_jam_is_listed_until_the_jam_is_dismissed(opened):
    rig, page = opened
    jam_with_traffic(rig)
    await page.goto("/#token=west")
    await expect(page.locator("#warnings h4")).to_have_text(
        "Flying towards interference: 1 aircraft"
    )
    await expect(page.locator("#warnings li")).to_contain_text(
        re.compile(r"a00001FL300\d+% likely", re.I)
    )
    await page.locator("#warnings li a", has_text="likely").click()
    await expect(page.locator("#event")).to_contain_text("Source95% likely")
    await expect(page.locator("#event #warnings li")).to_have_count(1)
    await page.get_by_role("button", name="Dismiss").click()
    await expect(page.locator("#event h2")).to_contain_text("dismissed")
    await expect(page.locator("#event #warnings li")).to_have_count(1)
    await page.get_by_role("link", name="Now").click()
    await expect(page.locator("article")).to_contain_text("dismissed")
    await expect(page.locator("#warnings")).to_have_count(0)
