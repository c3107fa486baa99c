"""What is old does not look current, and a reload shows the same picture."""

import time

import numpy as np
from playwright.async_api import expect

from skywatch.live.delivery import area_events
from tests.live.console.browser import NOW, say, stream
from tests.live.console.test_truth import closed
from tests.live.delivery.outcomes import point
from tests.live.delivery.test_area_events import ring
from tests.live.gateway.rig import Stream
from tests.live.gateway.test_no_fix import jam

LISTING = {"aircraft": "000100", "state": "no_fix", "since": NOW - 60, "last_time": NOW - 60}
LISTING |= {"last_lat": 50, "last_lon": 5, "heard_lat": 50, "heard_lon": 5}
POINT = {"aircraft": "000100", "reason": "no_fix", "lon": 5, "track_deg": None}
WATCH_THE_PEN = """
const pen = CanvasRenderingContext2D.prototype;
for (const name of ["scale", "arc", "fillRect"]) {
  const draw = pen[name];
  pen[name] = function (...at) {
    if (this.canvas.className === "scope") {
      window.drawn = name === "scale" ? {} : { ...drawn, [`${name} ${at}`]: this.globalAlpha };
    }
    draw.apply(this, at);
  };
}"""


async def show(page, after_s, points=()):
    """Stops the cluster's clock at that time. The aircraft still has no fix."""
    now = {"time": NOW + after_s}
    status = now | {"delayed": False, "lag_s": 0.1}
    await stream(page, status=[status], no_fix=[[LISTING | now]], tracks=[[*points]])


def trail(first_s, last_s):
    return [POINT | {"time": NOW + s, "lat": 53 + s / 50} for s in range(first_s, last_s + 1, 5)]


async def inked(page, heading):
    """How opaque each ring and dot of the map is, once the list has that heading."""
    await expect(page.locator("#no-fix h4")).to_contain_text(heading)
    alphas = await page.evaluate("drawn")
    assert alphas
    return alphas


async def stop_clocks(page):
    """Only statuses then move the time on, however busy the machine is."""
    await page.add_init_script(WATCH_THE_PEN)
    await page.add_init_script(f"Date.now = () => {NOW * 1000}; performance.now = () => 0")


async def test_a_stopped_track_fades_tells_its_age_and_is_the_same_after_a_reload(opened):
    _, page = opened
    await stop_clocks(page)
    await show(page, 0, trail(0, 0))
    await page.goto("/#token=west")
    assert max((await inked(page, "tracked in this region now: 1")).values()) == 1
    await show(page, 250)
    stopped = await inked(page, "place unknown: 1")
    assert max(stopped.values()) < 0.5
    await expect(page.locator("#no-fix li")).to_contain_text("last fix 5 minutes ago")
    await page.reload()
    assert await inked(page, "place unknown: 1") == stopped


async def test_a_console_that_opens_late_or_reloads_has_the_same_trails(opened):
    rig, page = opened
    after_s = int(time.time()) - NOW
    points = trail(after_s - 100, after_s)
    for each in points:
        each["lat"] -= after_s / 50
        await rig.shards[0].say(
            tracks=point(0x100, (each["lat"], 5), time=each["time"], track_deg=np.nan)
        )
    await stop_clocks(page)
    await show(page, after_s, points)
    await page.goto("/#token=west")
    followed = await inked(page, "1 aircraft")
    await show(page, after_s, points[-1:])
    await page.reload()
    await page.wait_for_function(
        f"() => Object.keys(window.drawn ?? {{}}).length == {len(followed)}"
    )
    assert len(followed) > 20 and await inked(page, "1 aircraft") == followed


async def test_a_mixed_jam_that_has_stopped_says_when_it_was_last_seen(opened):
    rig, page = opened
    await say(rig, *ring(12, "opened"))
    jam(rig)
    await page.goto("/#token=west")
    await expect(page.locator("#news a")).to_have_text(["Jamming and spoofing: 32 aircraft"])
    await say(rig, *map(closed, ring(12, "opened")))
    last_news = await (await rig.gateways[0].get("/v1/area-events")).json()
    await page.route("**/v1/area-events", lambda route: route.fulfill(json=last_news))
    await stream(page, status=[{"time": time.time() + 20, "delayed": False, "lag_s": 0.1}])
    await expect(page.locator("#news a")).to_contain_text(["32 aircraft (quiet)"])
    await expect(page.locator("article:not(.new)")).to_contain_text("Last seen 2")


async def test_a_jam_that_is_no_longer_heard_is_never_called_over(opened, monkeypatch):
    rig, page = opened
    jamming = jam(rig)
    await page.goto("/#token=west")
    await page.locator("#news a").click()
    jamming.cancel()
    monkeypatch.setattr(area_events, "JAM_UNHEARD_S", 0)
    await stream(page, status=[{"time": time.time() + 20, "delayed": False, "lag_s": 0.1}])
    await expect(page.locator("#event")).to_contain_text("may go on: its area is no longer heard")
    notices = await Stream.open(rig.gateways[0], "notices", 0)
    for wait in "QUIET_S", "UNHEARD_S":
        monkeypatch.setattr(area_events, wait, 0)
    await notices.next("area_event", state="ended")
    await page.reload()
    await expect(page.locator("#news a")).to_have_text(["Jamming: 20 aircraft (unheard)"])
    await page.get_by_role("button", name="Report").click()
    await expect(page.locator("#report dl")).to_contain_text("It may go on")
    await expect(page.locator("#report pre")).to_contain_text(" EST")
