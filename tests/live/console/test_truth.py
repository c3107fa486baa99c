"""The console says only what is true, and says when it cannot know."""

import json
import math
import re
import time
from datetime import UTC, datetime, timedelta

import pytest
import shapely
from msgspec.structs import replace
from playwright.async_api import expect

from skywatch.cluster import edits
from skywatch.cluster.registry import pack_region
from skywatch.live.delivery import saved
from skywatch.live.gateway.gateway import GATEWAY
from tests.live.console.browser import NOW, fly, lone, say, stream
from tests.live.delivery.outcomes import EAST, WEST, change, verdict
from tests.live.delivery.test_area_events import AIRPORT, ring
from tests.live.gateway.rig import until

FAR = (52.0, 5.0)


def closed(alert, **fields):
    at = {"lat": alert.true_lat, "lon": alert.true_lon, "true_lat": None, "true_lon": None}
    return replace(
        alert, state="closed", spoofed_until=NOW - 1, **at | {"ending": "cleared"} | fields
    )


def clean_in(incident_began, *arguments, **fields):
    row = verdict(*arguments, **fields)
    row["incident"] = incident_began
    return row


async def test_a_dismissed_aircraft_alarms_again_when_its_spoof_is_renewed(opened):
    rig, page = opened
    await say(rig, first := lone(callsign="FIN7"))
    await page.goto("/#token=west")
    await page.get_by_role("button", name="Dismiss").click()
    await expect(page).to_have_title("Skywatch")
    await say(rig, replace(first, state="updated", lon=3.0, renewed=time.time()))
    await expect(page.locator("#news")).to_contain_text("FIN7")
    await page.get_by_role("button", name="Acknowledge").click()
    await expect(page.locator("article h3")).to_contain_text("acknowledged")


async def test_an_incident_is_badged_unconfirmed_until_it_is_confirmed(opened):
    rig, page = opened
    await say(rig, replace(first := lone(callsign="FIN7"), confidence="unconfirmed"))
    await page.goto("/#token=west")
    await expect(page.locator("article h3")).to_contain_text("unconfirmed")
    await say(rig, replace(first, state="updated", renewed=time.time()))
    await expect(page.locator("article h3")).not_to_contain_text("unconfirmed")


async def test_a_mark_from_an_old_view_does_not_cover_a_spoof_renewed_since(opened):
    rig, page = opened
    await say(rig, first := lone(callsign="FIN7"))
    await page.goto("/#token=west")
    await expect(page.locator("#news")).to_contain_text("FIN7")
    async with page.expect_event("requestfailed"):
        await page.route("**/v1/incidents", lambda route: route.abort())
    await say(rig, replace(first, state="updated", lon=3.0, renewed=time.time()))
    await until(lambda: all(g.app[GATEWAY].alerts.last_seq("west") == 2 for g in rig.gateways))
    async with page.expect_response(lambda r: r.request.method == "POST" and r.ok):
        await page.get_by_role("button", name="Dismiss").click()
    (incident,) = (await (await rig.gateways[0].get("/v1/incidents")).json())["incidents"]
    assert incident["mark"] is None


async def test_a_new_spoof_where_a_jam_was_acknowledged_has_its_own_card(opened):
    rig, page = opened
    await say(rig, *(replace(each, spoofed_from=NOW - 60) for each in ring(12, "opened")))
    await page.goto("/#token=west")
    await page.get_by_role("button", name="Acknowledge").click()
    await expect(page.locator("article.acknowledged")).to_be_visible()
    await say(rig, replace(change(99, "opened", WEST, at=EAST), callsign="FIN7"))
    await expect(page.locator("article.new h3")).to_contain_text("FIN7")
    await expect(page.locator("article.acknowledged")).to_contain_text("12 aircraft")


async def test_a_closed_events_geojson_has_where_each_was_sent_and_where_it_was(opened):
    rig, page = opened
    await say(rig, *ring(5, "opened"))
    await say(rig, *map(closed, ring(5, "opened")))
    await page.goto("/#token=west")
    await page.get_by_role("link", name="Area event").click()
    async with page.expect_download() as saving:
        await page.get_by_role("button", name="Save GeoJSON").click()
    places = {"claimed": [], "true": []}
    for each in json.loads((await (await saving.value).path()).read_text())["features"]:
        places.get(each["properties"]["position"], []).append(each["geometry"]["coordinates"])
    assert places["claimed"] == [[*reversed(AIRPORT)]] * 5 and len(places["true"]) == 5


async def test_now_shows_no_old_offset_beside_a_clean_verdict(opened):
    rig, page = opened
    await say(rig, first := change(1, "opened", WEST, at=FAR, began=NOW))
    await page.goto(f"/#token=west&incident={first.incident}")
    await expect(page.locator("#present")).to_contain_text("Out by120 NM")
    fly(rig, lambda seq: [clean_in(NOW, 1, WEST, seq=seq, resolution_km=0.44)])
    await expect(page.locator("#present")).to_contain_text("clean to 0.3 NM")
    await expect(page.locator("#present")).not_to_contain_text("Out by")


async def test_a_verdict_with_no_true_position_keeps_the_last_one(opened):
    rig, page = opened
    await say(rig, first := change(1, "opened", WEST, at=FAR, began=NOW))
    await page.goto(f"/#token=west&incident={first.incident}")
    heard, count = [(51.0, 5.0)], []

    def rows(seq):
        row = verdict(1, FAR, seq=seq, began=NOW, heard=heard[0])
        count.append(seq)
        return [row]

    fly(rig, rows)
    await expect(page.locator("#present")).to_contain_text("Out by60 NM")
    heard[0], before = None, len(count)
    while len(count) < before + 5:
        await page.wait_for_timeout(100)
    assert "Out by60 NM" in await page.locator("#present").text_content()


async def test_an_aircraft_that_is_jammed_twice_is_counted_once_in_any_window(opened):
    rig, page = opened
    await say(rig, *ring(6, "opened"))
    await say(rig, *map(closed, ring(6, "opened")[1:]))
    between = time.time()
    await say(rig, change(2, "opened", WEST, at=AIRPORT, began=NOW))
    await page.goto("/#token=west")
    await expect(page.locator("article")).to_contain_text("6 aircraft")
    await page.goto(f"/#history&since={between}")
    await expect(page.locator("form.search")).to_be_visible()
    await expect(page.locator("article")).to_contain_text("6 aircraft")


async def test_an_event_whose_aircraft_went_unheard_is_not_called_over(opened):
    rig, page = opened
    await say(rig, *ring(3, "opened"))
    known = rig.gateways[0].app[GATEWAY].alerts.state.open  # a closed one would join no event
    await until(lambda: sum(bool(each.latest.area_event) for each in known.values()) == 3)
    cleared, *unheard = ring(3, "opened")
    await say(rig, closed(cleared), *(closed(each, ending="unheard") for each in unheard))
    await page.goto("/#token=west")
    await page.get_by_role("link", name="Area event").click()
    await expect(page.locator("#event")).to_contain_text("may go on: 2 aircraft not cleared")


async def test_a_closed_incident_alarms_until_it_is_marked_and_then_shows_its_mark(opened):
    rig, page = opened
    await say(rig, first := lone(callsign="FIN7"), closed(first))
    await page.goto("/#token=west")
    await expect(page.locator("#news")).to_contain_text("FIN7")
    await page.get_by_role("button", name="Acknowledge").click()
    await expect(page.locator("article h3")).to_contain_text("closedacknowledged")
    await expect(page.locator("#news")).to_be_empty()


async def test_an_early_window_tells_the_whole_of_a_past_incident_which_can_be_marked(
    opened, monkeypatch
):
    rig, page = opened
    monkeypatch.setattr(saved, "REMEMBER_CLOSED_S", -1)
    await say(rig, first := lone())
    await page.goto("/#token=west")
    await expect(page.locator("article")).to_have_count(1)
    between = time.time()
    await say(rig, closed(first, callsign="FIN7", largest_offset_km=2.6))
    await expect(page.locator("article")).to_have_count(0)
    await page.goto(f"/#history&until={between}")
    for words in ("FIN7", "1.4 NM", "Cleared"):
        await expect(page.locator("article")).to_contain_text(words)
    await page.get_by_role("button", name="Dismiss").click()
    await expect(page.locator("article h3")).to_contain_text("dismissed")


async def test_a_search_says_why_it_cannot_tell(opened):
    _, page = opened
    now = time.time()
    heard = {"aircraft": "000001", "seq": 5, "revision": 0, "verdict": "suspect", "time": now + 60}
    heard |= {"lat": 50, "lon": 5, "callsign": "DLH4AB", "receptions": [1]}
    await stream(page, verdicts=[[heard]], status=[{"delayed": True, "lag_s": 0.2, "time": now}])
    await page.goto("/#token=west&aircraft=DLH4AB")
    await expect(page.locator("#aircraft h3")).to_have_text("suspect")
    await expect(page.get_by_role("alert")).to_contain_text("Verdicts may be delayed")
    await page.get_by_label("Find a callsign").fill("dlh")
    await expect(page.get_by_role("link", name="Past incidents of DLH4AB")).to_be_visible()
    await page.get_by_label("Find a callsign").fill("sas")
    await expect(page.locator("#found")).to_contain_text("cannot tell")
    await page.goto("/#history&aircraft=dlh")
    await expect(page.get_by_text("Only a whole callsign")).to_be_visible()
    await page.goto("/#history&since=2000&until=1000")
    await expect(page.get_by_text("From must be before To")).to_be_visible()


async def test_a_status_that_a_slow_line_held_back_is_not_live(opened):
    _, page = opened
    fine = {"delayed": False, "partial": False, "lag_s": 0.1}
    await stream(page, status=[fine | {"time": NOW}, fine | {"time": NOW - 20}])
    await page.goto("/#token=west")
    await expect(page.get_by_role("alert")).to_contain_text("delayed by 20 s")


async def test_a_token_that_was_cut_short_is_refused_as_that(opened):
    _, page = opened
    await page.goto("/#token=wes…")
    await expect(page.locator("#refusal")).to_contain_text("cut short")


async def test_a_mark_that_failed_is_named_until_it_is_there(opened):
    rig, page = opened
    await say(rig, first := lone(callsign="FIN7"))
    await page.route("**/v1/marks", lambda route: route.abort())
    await page.goto("/#token=west")
    await page.get_by_role("button", name="Dismiss").click()
    await expect(page.locator("#panel .problem")).to_contain_text("FIN7 (dismissed) was not saved")
    marking = {"incidents": [first.incident], "mark": "dismissed"}
    await rig.gateways[0].post("/v1/marks", json=marking, headers={"Authorization": "Bearer west"})
    await expect(page.locator("#panel .problem")).to_have_count(0)


async def test_a_mark_that_failed_far_down_the_list_is_shown_beside_its_button(opened):
    rig, page = opened
    await page.set_viewport_size({"width": 1200, "height": 450})
    await say(rig, *(lone(0xABCDE0 + k) for k in range(7)))
    await page.route("**/v1/marks", lambda route: route.abort())
    await page.goto("/#token=west")
    last = page.locator("article").nth(5)
    await last.get_by_role("button", name="Acknowledge").click()
    await expect(last.get_by_text("Not saved")).to_be_in_viewport(ratio=1)
    await expect(page.locator(".unsaved")).to_have_count(1)


@pytest.mark.parametrize("pasted", [str.upper, "{}.".format, "{}),".format])
async def test_a_link_opens_as_people_paste_it(opened, pasted):
    rig, page = opened
    await say(rig, first := lone(callsign="FIN7"))
    await page.goto(f"/#token=west&incident={pasted(first.incident)}")
    await expect(page.locator(".page h2")).to_contain_text("FIN7")


async def test_a_broken_stream_does_not_date_the_last_suspect(opened):
    rig, page = opened
    await say(rig, first := lone(spoofed_until=NOW - 300))
    seen = {"aircraft": first.aircraft, "seq": 5, "revision": 0, "verdict": "suspect", "lat": None}
    await stream(page, verdicts=[[seen | {"time": NOW - 200, "incident": first.incident}]])
    await page.goto("/#token=west")
    await expect(page.locator("article")).to_contain_text(
        time.strftime("%M:%SZ, or up", time.gmtime(NOW - 200))
    )


@pytest.mark.parametrize(
    "sent",
    [
        pytest.param(lambda _: AIRPORT, id="to one place"),
        pytest.param(lambda at: (at[0] + 1, at[1]), id="by one offset"),
        pytest.param(
            lambda at: (at[0] + 0.02 * math.sin(99 * at[1]), at[1] + 0.03 * math.cos(99 * at[1])),
            id="dragged off",
        ),
    ],
)
async def test_an_acknowledged_jam_is_quiet_as_more_aircraft_join(opened, sent):
    rig, page = opened
    await say(rig, *ring(12, "opened", at=sent))
    await page.goto("/#token=west")
    await page.get_by_role("button", name="Acknowledge").click()
    await expect(page).to_have_title("Skywatch")
    await say(rig, joined := change(99, "opened", WEST, at=sent(WEST)))
    await expect(page.locator("article")).to_contain_text("1 more since")
    assert await page.title() == "Skywatch"
    await say(rig, joined := replace(joined, state="updated", callsign="FIN7", renewed=time.time()))
    await expect(page.locator("article")).to_contain_text("FIN7")
    assert await page.title() == "Skywatch"
    await say(rig, replace(joined, lat=EAST[0], lon=EAST[1], renewed=time.time()))
    await expect(page).to_have_title("(1) Skywatch")


async def test_a_region_of_many_vertices_opens_on_a_slow_line(opened):
    rig, page = opened
    region = shapely.Point(5, 50).buffer(4).segmentize(1.5e-4).__geo_interface__  # 168,000
    await rig.set_operator("west", region=pack_region(region))
    line = {"downloadThroughput": 1.5e6, "uploadThroughput": 1.5e6, "offline": False, "latency": 0}
    tools = await page.context.new_cdp_session(page)
    await tools.send("Network.enable")
    await tools.send("Network.emulateNetworkConditions", line)
    await page.goto("/#token=west")
    await expect(page.locator("#operator")).to_have_text("west", timeout=90_000)


async def test_a_link_that_is_punctuated_or_cut_short_is_understood_or_explained(opened):
    rig, page = opened
    await say(rig, lone(callsign="FIN7"))
    for address, words in {
        "history&aircraft=FIN7.": "Out by",
        "incident=66e14": 'names no incident: "66e14"',
        "history&since=1000.": "Out by",
        "report=nonsense": "names no report",
        "history&since=soon": "not a date",
        "interference=2099-12-31": "No flight was counted",
        "interference=9999-12-31": "Day, UTC",
    }.items():
        await page.goto(f"/#token=west&{address}")
        await expect(page.locator("#panel")).to_contain_text(words)
    today = datetime.now(UTC).date()
    days = re.compile(f"{today}|{today - timedelta(days=1)}")  # midnight may just have passed
    await expect(page.get_by_label("Day, UTC")).to_have_value(days)


async def test_a_token_signs_in_with_its_prefix_and_is_signed_out_when_revoked(opened):
    rig, page = opened
    await page.goto("/")
    await page.locator("#token").fill("Bearer west")
    await page.keyboard.press("Enter")
    await expect(page.locator("#operator")).to_have_text("west")
    await rig.registry.edit(lambda registry: edits.revoke_token(registry, "west"))
    await expect(page.locator("#sign-in")).to_be_visible()
    await page.wait_for_timeout(3000)  # longer than it takes to doubt a connection
    await expect(page.locator("#banner")).to_contain_text("Signed out")


async def test_it_says_when_only_events_are_delayed(opened):
    async def delayed(route):
        await route.fulfill(json=await (await route.fetch()).json() | {"delayed": True})

    rig, page = opened
    await page.route("**/v1/area-events", delayed)
    fly(rig, lambda seq: [verdict(1, WEST, seq=seq)])
    await page.goto("/#token=west")
    await expect(page.get_by_role("alert")).to_contain_text("Area events are delayed")
    await page.unroute_all(behavior="ignoreErrors")
