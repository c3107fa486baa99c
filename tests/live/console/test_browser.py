"""The console in a real Chromium, against real gateways."""

import asyncio
import itertools
import json
import time

from msgspec.structs import replace
from playwright.async_api import expect

from skywatch.cluster.registry import Change, Receiver, uuid_digest
from skywatch.live.gateway.addresses import Addresses
from tests.live.console.browser import NOW, fly, lone, say
from tests.live.delivery.outcomes import WEST, change, lost, verdict
from tests.live.delivery.test_area_events import AIRPORT, ring
from tests.live.gateway.rig import until


async def test_traffic_goes_out_of_date_and_a_stall_shows_as_a_banner(opened):
    rig, page = opened
    await page.goto("/#token=west")
    await expect(page.locator("#clock")).to_contain_text(time.strftime("%Y-", time.gmtime()))
    await expect(page.get_by_role("alert")).to_contain_text("No aircraft is being heard")
    rows = [verdict(n, (41 + n % 50 / 3, n / 201), time=time.time()) for n in range(2000)]
    await rig.shards[0].say(rows, gone=[lost(0, WEST)])
    await expect(page.locator("#count-clean")).to_have_text("1999")
    await expect(page.get_by_text("under suspicion")).to_be_visible()
    rig.shards[0].paused = True
    await expect(page.get_by_role("alert")).to_contain_text("delayed")
    await expect(page.get_by_text("under suspicion")).to_be_hidden()
    await expect(page.locator("#count-stale")).to_have_text("2000")

    rig.shards[0].paused = False  # and now every receiver is gone
    await expect(page.get_by_role("alert")).to_contain_text("No aircraft is being heard")
    await expect(page.locator("#link")).to_have_text("Not live")
    await expect(page.get_by_text("under suspicion")).to_be_hidden()


async def test_partial_is_a_mild_notice_and_a_late_verdict_replaces_nothing(opened):
    _, page = opened
    now = time.time()
    clean = {"aircraft": "000001", "seq": 5, "revision": 0, "verdict": "clean", "time": now + 60}
    clean |= {"lat": 50, "lon": 5, "resolution_km": 2, "callsign": "DLH4AB", "receptions": [1]}
    other = clean | {"verdict": "insufficient_coverage", "altitude_ft": 35_000}
    events = {
        "verdicts": [clean | {"altitude_ft": 35_000}, other | {"seq": 6, "outvoted": True}],
        "late": [other | {"seq": None, "after_seq": 9}],
        "status": {"delayed": False, "partial": True, "lag_s": 0.2, "time": now},
    }
    body = "".join(f"event: {k}\nid: 1\ndata: {json.dumps(v)}\n\n" for k, v in events.items())
    await page.route("**/v1/verdicts", lambda route: route.fulfill(body=body))
    await page.goto("/#token=west")
    await expect(page.locator("#notice")).to_contain_text("may come late")
    await expect(page.locator("#link")).to_contain_text("Live")
    await page.get_by_label("Find a callsign").fill("dlh")
    await expect(page.locator("#found li")).to_have_text("DLH4AB000001clean to 1.1 NM")
    await page.keyboard.press("Enter")
    await expect(page.locator("#aircraft")).to_contain_text("rules out an error of 1.1 NM")
    await expect(page.locator("#aircraft")).to_contain_text("FL350")


async def test_an_area_event_is_one_item_that_stays_acknowledged(opened):
    rig, page = opened
    await say(rig, *ring(300, "opened"))
    await page.goto("/#token=west")
    event = page.locator("article")
    await expect(event).to_contain_text("300 aircraft, sent to 44.000°N 3.000°E")
    await event.get_by_role("button", name="Acknowledge").dblclick(delay=150)
    await expect(event.locator("h3")).to_contain_text("acknowledged")
    await expect(page.locator("#news")).to_be_empty()

    more = [change(n, "opened", WEST, at=AIRPORT) for n in (1000, 1001)]
    await say(rig, more[0], replace(more[1], callsign="SAS12"))
    await expect(event).to_contain_text("2 more since: 0003E8 SAS12")
    await expect(event.locator("h3")).to_contain_text("acknowledged")
    await event.get_by_role("link", name="Area event").click()
    await expect(page.locator("#event")).to_contain_text("is still going on")
    await expect(page.locator("#event li")).to_have_count(302)
    async with page.expect_download() as saving:
        await page.get_by_role("button", name="Save GeoJSON").click()
    assert len(json.loads((await (await saving.value).path()).read_text())["features"]) == 606
    ends = [replace(each, state="closed", ending="cleared") for each in ring(300, "") + more]
    await say(rig, *ends)
    await expect(page.locator("#event")).to_contain_text("is over")


async def test_an_incidents_page_is_live_keeps_its_story_and_shows_news(opened):
    rig, page = opened
    markup = "<img src=x>"
    first = replace(change(0xABCDEF, "opened", (50.0126, 5), at=WEST, began=NOW), evidence=markup)
    await say(rig, first)
    await page.goto(f"/#token=west&incident={first.incident}")
    details, present = page.locator("#incident"), page.locator("#present")
    await expect(details).to_contain_text(markup)
    await expect(present).to_contain_text("Out by0.8 NM")
    flight = fly(rig, lambda seq: [verdict(0xABCDEF, WEST, seq=seq, heard=(50.1, 5), began=NOW)])
    await expect(present).to_contain_text("Out by6.0 NM")
    flight.cancel()
    await details.get_by_role("button", name="Dismiss").click()
    await expect(details.locator("h2")).to_contain_text("dismissed")

    await say(rig, lone(7, callsign="FIN7"))
    await expect(page.locator("#news")).to_contain_text("FIN7")
    await say(rig, replace(first, state="updated", lat=54.15))
    await say(rig, replace(first, state="closed", evidence="Confirmed.", ending="cleared"))
    await page.reload()
    for words in (markup, "Out by248 NM", "Cleared"):
        await expect(details).to_contain_text(words)


async def test_the_chart_shows_the_verdicts_round_the_onset(opened):
    rig, page = opened
    began = int(time.time())
    row = verdict(1, WEST, began=began, time=began)
    row["witnesses"] = 5
    await rig.shards[0].say([row], [first := change(1, "opened", WEST, began=began, issued=began)])
    await rig.shards[1].say([row])
    await page.goto(f"/#token=west&incident={first.incident}")
    await expect(page.locator(".chart rect.suspect")).to_have_count(1)


async def test_history_is_live_and_can_be_searched(opened):
    rig, page = opened
    await say(rig, lone(1), lone(1, "closed"))
    await page.goto("/#token=west")
    await page.get_by_role("link", name="History").click()
    await expect(page.locator("article")).to_have_count(1)
    await page.get_by_label("Callsign or address", exact=True).fill("fin7")
    await say(rig, lone(7, callsign="FIN7"))
    await expect(page.locator("article")).to_have_count(2)
    await page.keyboard.press("Enter")
    await expect(page.locator("article h3 a")).to_have_text(["FIN7"])
    await page.get_by_label("To (UTC)").fill("2020-01-01T00:00")
    await page.get_by_role("button", name="Search").click()
    await expect(page.get_by_text("No incidents found")).to_be_visible()


async def test_redrawing_loses_no_click_and_keeps_the_focus(opened):
    rig, page = opened

    async def jam():
        for n in itertools.count(1000):
            await say(rig, change(n, "opened", WEST, at=AIRPORT))
            await asyncio.sleep(0.2)

    await say(rig, *ring(20, "opened"))
    rig.create_task(jam())
    marks = []
    page.on("request", lambda request: request.method == "POST" and marks.append(request))
    await page.goto("/#token=west")
    button = page.locator("article button").nth(1)
    await button.hover()
    await say(rig, lone(7))  # it would sort above the event
    for _ in range(8):
        await page.mouse.down()
        await asyncio.sleep(0.5)
        await page.mouse.up()
    await until(lambda: len(marks) == 8)
    assert all(each.post_data_json["incidents"][0].startswith("area-") for each in marks)
    await expect(button).to_be_focused()


async def test_marks_and_a_reload_move_to_another_gateway(opened):
    rig, page = opened
    await say(rig, lone())
    await page.goto("/#token=west")
    await page.evaluate("navigator.serviceWorker.ready")
    server = rig.gateways[0].server
    server.runner._shutdown_timeout = 0.1
    await server.close()
    await page.get_by_role("button", name="Acknowledge").click()
    await expect(page.locator("article h3")).to_contain_text("acknowledged")
    await page.reload()
    await expect(page.locator("article h3")).to_contain_text("acknowledged")


async def test_signing_in_and_out(opened):
    _, page = opened
    await page.goto("/")
    await expect(page.get_by_label("token")).to_be_focused()
    for _ in range(2):  # Chromium lets a page refuse only the first
        await page.keyboard.press("Escape")
    await page.get_by_label("token").fill("wrong")
    await page.keyboard.press("Enter")
    await expect(page.locator("#refusal")).to_have_text("The token is unknown or revoked.")
    await page.get_by_label("token").fill("west")
    await page.keyboard.press("Enter")
    await expect(page.locator("#operator")).to_have_text("west")
    await page.evaluate("location.hash = 'token=east'")
    await expect(page.locator("#operator")).to_have_text("east")
    assert "token" not in page.url
    await page.get_by_role("button", name="Sign out").click()
    await expect(page.get_by_label("token")).to_be_visible()
    assert await page.evaluate("sessionStorage.token") is None


async def test_a_volunteer_checks_a_receiver_without_the_uuid_entering_the_address(opened):
    rig, page = opened
    await rig.edit(Change(receivers={0: Receiver("roof", 60, 24, 30, uuid_digest("secret"))}))
    await page.goto("/receiver")
    await page.get_by_label("UUID").fill("secret")
    await page.keyboard.press("Enter")
    await expect(page.locator("#status")).to_contain_text("It is not connected")
    await expect(page.locator("#status h2")).to_have_text("roof is not being used")
    assert "secret" not in page.url


async def test_the_volunteers_page_asks_another_gateway_when_its_own_is_gone(opened):
    rig, page = opened
    await rig.edit(Change(receivers={0: Receiver("roof", 60, 24, 30, uuid_digest("secret"))}))
    async with page.expect_request_finished(lambda request: request.url.endswith("/gateways")):
        await page.goto("/receiver")
    await page.route(f"{rig.gateways[0].make_url('/')}**", lambda route: route.abort())
    await page.get_by_label("UUID").fill("secret")
    await page.keyboard.press("Enter")
    await expect(page.locator("#status h2")).to_have_text("roof is not being used")


async def test_more_tabs_than_a_browser_has_connections_all_stay_live(opened, monkeypatch):
    rig, page = opened
    address = str(rig.gateways[0].make_url("/"))
    monkeypatch.setattr(Addresses, "urls", lambda _: (address,))
    window = await page.context.browser.new_context(viewport={"width": 700, "height": 400})
    first, *others = [await window.new_page() for _ in range(7)]
    for tab in (first, *others):
        await tab.goto(f"{address}#token=west")
        await expect(tab.locator("#operator")).to_have_text("west")
    stranger = await window.new_page()
    await stranger.goto(f"{address}#token=east")
    await first.close()  # which had the stream
    fly(rig, lambda seq: [verdict(1, WEST, seq=seq)])
    await say(rig, lone())
    for tab in others:
        await expect(tab).to_have_title("(1) Skywatch")
        await expect(tab.locator("#count-clean")).to_have_text("1")
        await expect(tab.locator("#link")).to_contain_text("Live")
    await expect(stranger.get_by_role("alert")).to_contain_text("No aircraft is being heard")


async def test_a_tab_whose_timers_are_slowed_still_counts_an_alarm(opened):
    rig, page = opened
    await page.add_init_script("window.setTimeout = window.setInterval = () => 0")
    async with page.expect_response("**/v1/incidents"):
        await page.goto("/#token=west")
    await say(rig, lone())
    await expect(page).to_have_title("(1) Skywatch")


async def test_a_reload_passes_over_a_proxy_that_has_lost_its_gateway(opened):
    rig, page = opened
    await page.goto("/#token=west")
    await expect(page.locator("#operator")).to_have_text("west")
    await page.route(f"{rig.gateways[0].make_url('/v1')}/**", lambda r: r.fulfill(status=404))
    await page.reload()
    await expect(page.locator("#operator")).to_have_text("west")


async def test_a_gateway_that_knows_no_such_incident_is_still_asked_first(opened):
    rig, page = opened
    own, other = (str(each.make_url("/")) for each in rig.gateways)
    await page.goto("/")
    await page.route(f"{other}v1/**", lambda _route: None)  # it hangs
    script = """async other => {
        const api = new (await import("/console/api.js")).Api("west", [other]);
        window.ask = path => void api.request(path, { timeoutMs: 600_000 });
    }"""
    await page.evaluate(script, other)
    async with page.expect_request(f"{other}v1/incidents/abcdef-1"):
        await page.evaluate("ask('incidents/abcdef-1')")
    async with page.expect_request("**/v1/operator") as asked:
        await page.evaluate("ask('operator')")
    assert (await asked.value).url == f"{own}v1/operator"


async def test_an_open_console_moves_to_a_gateway_that_was_added_since(opened, monkeypatch):
    rig, page = opened
    first, added = (str(each.make_url("/")) for each in rig.gateways)
    monkeypatch.setattr(Addresses, "urls", lambda _: (first,))
    await page.goto("/#token=west")
    await expect(page.locator("#operator")).to_have_text("west")
    monkeypatch.setattr(Addresses, "urls", lambda _: (first, added))
    await say(rig, lone(1))
    await expect(page).to_have_title("(1) Skywatch")
    await page.route(f"{first}v1/**", lambda route: route.abort())
    await say(rig, lone(2))
    await expect(page).to_have_title("(2) Skywatch")
