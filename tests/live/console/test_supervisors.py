"""The pages for supervisors, airlines, investigators and safety offices."""

import asyncio
import time

import numpy as np
from playwright.async_api import expect

from skywatch.cluster import edits
from tests.live.airspace.skies import airspace
from tests.live.console.browser import fly, lone, say
from tests.live.delivery.outcomes import WEST, point, verdict
from tests.live.delivery.test_area_events import ring
from tests.live.gateway.rig import Stream
from tests.live.gateway.test_reports import count, jam_and_track

COUNT_WAKINGS = """
window.woken = [];
OscillatorNode.prototype.start = () => woken.push("sound");
OscillatorNode.prototype.stop = () => {};
window.Notification = class {
  static permission = "granted";
  static requestPermission() {}
  constructor(_, { body }) { woken.push(body); }
};
const now = Date.now;
Date.now = () => now() + Number(localStorage.later ?? 0);
"""


async def test_an_event_is_named_by_its_airspace_and_a_route_through_it_is_affected(
    opened, tmp_path
):
    rig, page = opened
    await rig.edit(edits.put_airspace(rig.registry, airspace(tmp_path)))
    jam_and_track(rig)
    await page.goto("/#token=west")
    await page.locator("#news a").click()
    for words in "EBBU Brussels FIR: ", "Low (FL000 to FL245): none struck", "struck at FL300":
        await expect(page.locator("#event")).to_contain_text(words)
    await expect(page.locator("#map .name.sector").first).to_have_text("<Hígh> A) @here")
    await expect(page.locator("#map .name.fir")).to_have_text(["EBBU", "LFFF"])
    drops = "names => names.map(name => name.getBoundingClientRect().top)"
    await page.evaluate("document.getElementById('map').classList.add('names-sector')")
    upper, lower = sorted(await page.locator("#map .name.sector").evaluate_all(drops))
    assert lower - upper >= 12  # the two share an outline
    await page.get_by_role("button", name="Report").click()
    await expect(page.locator("#report pre")).to_contain_text("SECTORS IN AREA")

    await page.get_by_role("link", name="Route").click()
    await page.get_by_label("Route").fill("lfpg\nSOUTH 47, 5, FL350\n53 5 350")
    await page.get_by_role("button", name="Check").click()
    await expect(page.locator("#route .badge")).to_have_text(["unknown", "affected"])
    await expect(page.locator("#route p.affected").first).to_contain_text(
        "Interference now; coverage unknown"
    )
    await page.get_by_label("Route").fill("47 5\n53 5 350")
    await page.get_by_role("button", name="Check").click()
    await expect(page.locator("#route .problem")).to_contain_text("Waypoint 1 needs")

    await page.get_by_role("link", name="Month").click()
    await expect(page.locator("#by-effect td").first).to_have_text("no fix")
    await expect(page.locator("#month dl")).to_contain_text("20 affected; nothing was heard")
    async with page.expect_download() as saving:
        await page.get_by_role("button", name="Save CSV").click()
    assert "fir,EBBU,all," in (await (await saving.value).path()).read_text()


async def test_two_tabs_share_a_sign_in_and_wake_a_person_once_for_an_event(opened):
    rig, page = opened
    await page.context.add_init_script(COUNT_WAKINGS)
    fly(rig, lambda seq: [verdict(0x77, WEST, seq=seq)])
    await page.goto("/#token=west")
    other = await page.context.new_page()
    await other.goto("/")
    await expect(other.locator("#operator")).to_contain_text("west")
    await expect(page.locator("#wake")).to_have_text("Click for sound")
    await page.locator("h1").click()
    await expect(page.locator("#wake")).to_have_text("Sound on")

    async def woken():
        return sorted(await page.evaluate("woken") + await other.evaluate("woken"))

    await other.evaluate("Notification.permission = 'default'")
    first, *rest = ring(20, "opened")
    await say(rig, first)
    await page.wait_for_function("() => woken.length == 2")
    await other.evaluate("Notification.permission = 'granted'")
    await say(rig, *rest)
    await expect(page.locator("#news a")).to_have_text(["Spoofing: 20 aircraft"])
    await page.evaluate("localStorage.later = 20000")
    await asyncio.sleep(1)
    assert await woken() == ["000001 is probably spoofed", "sound"]
    await other.evaluate("Notification.permission = 'default'")
    await say(rig, lone(callsign="FIN7"))
    await page.wait_for_function("() => woken.length == 4")
    assert "FIN7 is probably spoofed" in await woken()

    await other.get_by_role("button", name="Sign out").click()
    for tab in page, other:
        await expect(tab.locator("#sign-in")).to_be_visible()


async def test_the_hand_over_has_what_is_open_what_is_over_and_the_notes(opened):
    rig, page = opened
    now = time.time()
    old, new, over = (
        lone(1, spoofed_from=now - 10 * 3600),
        lone(2, spoofed_from=now),
        lone(3, spoofed_from=now),
    )
    await say(rig, old, new, over, lone(3, "closed", spoofed_from=now, ending="cleared"))
    await (await Stream.open(rig.gateways[0], "alerts", 0)).next("alert", state="closed")
    note = {"incidents": [over.incident], "note": "<b>Crew told</b>"}
    assert (await rig.gateways[0].post("/v1/marks", json=note)).status == 200
    await page.goto("/#token=west&hand-over")
    for part, aircraft in ("older", "000001"), ("new", "000002"), ("over", "000003"):
        await expect(page.locator(f"#{part} article .address")).to_have_text([aircraft])
    await expect(page.locator("#notes q")).to_have_text("<b>Crew told</b>")


async def test_an_incident_is_played_back_with_the_traffic_of_its_time(opened):
    rig, page = opened
    began = int(time.time())
    for seq in range(1, 4):
        rows = [verdict(n, WEST, seq=seq, time=began - 1) for n in (7, 8)]
        rows += [verdict(9, (50, 15), seq=seq, time=began - 1)]  # east's
        rows += [verdict(1, (51, 6), seq=seq, time=began, heard=WEST, began=began)]
        await rig.shards[seq % 2].say(
            rows, tracks=np.concatenate([point(1, WEST, time=began, began=began)])
        )
    await say(rig, incident := lone(1, spoofed_from=began))
    await (await Stream.open(rig.gateways[0], "alerts", 0)).next("alert")
    await page.goto(f"/#token=west&incident={incident.incident}")
    await page.get_by_role("link", name="Play it back").click()
    await expect(page.locator("#then")).to_have_text(
        "3 aircraft with a position, 1 suspect; 1 tracked."
    )
    await page.get_by_label("Time").fill(str(began - 40))
    await expect(page.locator("#then")).to_contain_text("No aircraft is on record for that time")
    await page.get_by_role("button", name="Play").click()
    await expect(page.locator("#then")).to_contain_text("1 suspect")


async def test_anybody_can_see_the_public_map_once_it_is_published(opened):
    rig, page = opened
    await count(rig, 0, (WEST, (20, 5)))
    await page.goto("/map#2023-11-15")
    await expect(page.locator("#said")).to_contain_text("publishes no map")
    await rig.edit(edits.configure(rig.registry, public_map_after_hours=24))
    await page.reload()
    await expect(page.locator("#said")).to_contain_text("1 cell was often affected")
    header, chart = [await page.locator(part).bounding_box() for part in ("header", "#map")]
    assert header["y"] == 0
    assert chart["width"] == page.viewport_size["width"]
    assert chart["height"] > 0.8 * page.viewport_size["height"]

    await rig.gateways[0].server.close()
    await page.get_by_label("Day").fill("2099-01-01")
    await expect(page.locator("#said")).to_contain_text("not published yet")
