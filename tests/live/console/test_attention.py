"""What needs a person stays in view, and nothing else draws the eye."""

from playwright.async_api import expect

from tests.live.console.browser import NOW, fly, lone, say, stream
from tests.live.console.test_truth import closed
from tests.live.delivery.outcomes import WEST, change, verdict
from tests.live.delivery.test_area_events import ring

GAP = {"state": "opened", "issued": NOW, "since": NOW, "ending": None, "below_ft": 30_000}
GAP |= {"lat": 50, "lon": 5, "radius_km": 190, "area_km2": 258_420}
WATCH_THE_LABELS = """
const pen = CanvasRenderingContext2D.prototype;
for (const name of ["roundRect", "fillText", "stroke", "lineTo"]) {
  const draw = pen[name];
  pen[name] = function (...at) {
    if (name === "fillText") (window.texts ??= new Set()).add(at[0]);
    if (name === "roundRect") window.label = at;
    if (name === "lineTo") this.corner = at;
    if (name === "stroke" && this.fillStyle === "#ff6470" && this.lineWidth === 1) {
      window.diamond = this.corner;
    }
    draw.apply(this, at);
  };
}"""


async def show_gaps(page, count, **fields):
    gaps = [GAP | {"gap": f"gap-{n}-{NOW}"} | fields for n in range(count)]
    await page.route("**/v1/coverage/gaps", lambda route: route.fulfill(json={"gaps": gaps}))


async def test_many_gaps_are_one_alarm_and_what_is_over_comes_last(opened):
    rig, page = opened
    await page.set_viewport_size({"width": 820, "height": 600})
    await show_gaps(page, 6)
    await say(rig, *ring(5, "opened"))
    await say(rig, *map(closed, ring(5, "opened")))
    await say(rig, *(change(0x700 + n, "opened", (41 + 5 * n, 0.5)) for n in (0, 3)))
    await page.goto("/#token=west")
    alarms = ["Gone blind: 452,059 NM² in 6 places", "00070", "00070", "Spoofing: 5 aircraft ("]
    await expect(page.locator("#news a")).to_contain_text(alarms)
    for alarm in await page.locator("#news a").all():
        await expect(alarm).to_be_in_viewport(ratio=1)
    await page.locator("#news a").first.click()
    await expect(page.locator("article")).to_have_count(6)


async def test_a_gaps_level_is_shown_whole_and_the_map_keeps_to_it_after_a_reload(opened):
    _, page = opened
    await show_gaps(page, 1, mark="acknowledged")
    await page.goto("/#token=west")
    await expect(page.locator("#level")).to_have_value("20000")
    line = page.locator(".line", has_text="below FL300.")
    assert await line.evaluate("line => line.scrollWidth <= line.clientWidth")
    await page.locator("#level").select_option("3000")
    await page.reload()
    await expect(line).to_be_visible()
    await expect(page.locator("#level")).to_have_value("3000")


async def test_only_a_new_alarm_flashes(opened):
    rig, page = opened
    await say(rig, lone(1, callsign="OLD1"))
    await page.goto("/#token=west")
    await expect(page.locator("#news .fresh")).to_have_text(["OLD1"])
    await expect(page.locator("#news .fresh")).to_have_count(0)
    await say(rig, lone(3, callsign="NEW3"))
    await expect(page.locator("#news a")).to_have_count(2)
    flashing = "document.getAnimations().map(each => each.effect.target.textContent)"
    assert await page.evaluate(flashing) == ["NEW3"]


async def test_opening_an_incident_by_keyboard_keeps_the_focus_in_the_panel(opened):
    rig, page = opened
    await say(rig, lone())
    await page.goto("/#token=west")
    await page.locator("article h3 a").press("Enter")
    await expect(page.locator("#incident")).to_be_visible()
    await page.keyboard.press("Tab")
    await expect(page.get_by_role("button", name="Acknowledge")).to_be_focused()


async def test_finding_a_spoofed_aircraft_shows_where_it_is_among_towns_and_hides_no_symbol(opened):
    rig, page = opened
    claim = WEST[0] + 0.03, WEST[1] + 0.12  # just where a label would usually go
    await page.add_init_script(WATCH_THE_LABELS)
    await say(rig, change(1, "opened", WEST, at=claim, began=NOW))
    fly(rig, lambda seq: [verdict(1, claim, seq=seq, began=NOW, heard=WEST)])
    await page.goto("/#token=west&aircraft=000001")
    await expect(page.locator("#aircraft")).to_contain_text("Heard at50.000°N 5.000°E")
    await expect(page.locator("#aircraft")).to_contain_text("Out by5.0 NM")
    await page.wait_for_function("() => window.texts?.has('Namur') && window.diamond")
    (left, top, width, height, _), (x, y) = await page.evaluate("[label, diamond]")
    assert not (left - 13 < x < left + width and top - 7 < y < top + height + 7)


async def test_an_aircrafts_page_says_what_is_known_of_its_altitude_and_time(opened):
    _, page = opened
    clean = {"seq": 5, "revision": 0, "verdict": "clean", "time": NOW + 3600, "basis": "timing"}
    clean |= {"lat": 50, "lon": 5, "resolution_km": 2, "altitude_ft": 35_000, "receptions": [1]}
    sure = {"aircraft": "000001", "vertical_resolution_km": 1.52, "time_basis": "sent"}
    unsure = {"aircraft": "000002", "vertical_resolution_km": None, "time_basis": "arrived"}
    await stream(page, verdicts=[[clean | sure, clean | unsure]])
    await page.goto("/#token=west&aircraft=000001")
    await expect(page.locator("#aircraft")).to_contain_text("FL350, checked to 0.9 NM")
    await expect(page.locator("#aircraft")).not_to_contain_text("or earlier")
    await page.goto("/#aircraft=000002")
    await expect(page.locator("#aircraft")).to_contain_text("FL350, not checked")
    await expect(page.locator("#aircraft")).to_contain_text("Z or earlier")
