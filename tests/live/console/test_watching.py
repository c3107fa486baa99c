"""Whoever watches is never left with silence, a lost note, or two answers to one question."""

import re
import time

import pytest
from msgspec.structs import replace
from playwright.async_api import expect

from skywatch.cluster import edits
from tests.live.console.browser import fly, lone, say, stream
from tests.live.console.test_supervisors import COUNT_WAKINGS
from tests.live.delivery.outcomes import WEST, change, verdict
from tests.live.delivery.test_area_events import AIRPORT, any_way, ring
from tests.live.gateway.rig import Stream
from tests.live.gateway.test_no_fix import jam
from tests.live.gateway.test_reports import count


async def note(rig, name, words):
    reply = await rig.gateways[0].post("/v1/marks", json={"incidents": [name], "note": words})
    assert reply.status == 200


async def test_a_console_that_is_signed_out_sounds_its_alarm_and_counts_nothing_as_clean(opened):
    rig, page = opened
    await page.context.add_init_script(COUNT_WAKINGS)
    fly(rig, lambda seq: [verdict(1, WEST, seq=seq)])
    await page.goto("/#token=west")
    await expect(page.locator("#count-clean")).to_have_text("1")
    await page.locator("h1").click()
    await rig.registry.edit(lambda registry: edits.revoke_token(registry, "west"))
    await expect(page.locator("#banner")).to_contain_text("Signed out")
    await page.evaluate("localStorage.later = 31000")
    await page.wait_for_function("() => woken.includes('sound') && woken.includes('Not live')")
    await expect(page.locator("#count-clean")).to_have_text("0")


async def test_a_wrong_first_token_is_not_called_a_signing_out(opened):
    _, page = opened
    await page.goto("/#token=wrong")
    await expect(page.locator("#refusal")).to_contain_text("unknown or revoked")
    await expect(page.locator("#banner")).to_be_hidden()


async def test_the_hand_over_has_the_notes_on_every_part_of_an_open_event(opened):
    rig, page = opened
    began = {"spoofed_from": time.time() - 10}
    apart = ring(5, "opened", (50, 0.5), at=any_way) + ring(3, "opened", (50, 9), 10)
    await say(rig, *(replace(each, **began) for each in apart))
    notices = await Stream.open(rig.gateways[0], "notices", 0)
    await notices.next("area_event")
    await say(rig, *(change(20 + n, "opened", (50, 2.5 + n / 3), at=AIRPORT) for n in range(9)))
    merged = (await notices.next("area_event", state="ended")).data
    await note(rig, merged["area_event"], "tower told")
    await note(rig, apart[0].incident, "crew told")
    await say(rig, replace(apart[0], state="closed", ending="cleared"))

    async def only_what_is_open(route):
        answer = await (await route.fetch()).json()
        for name in {"incidents", "area_events"} & answer.keys():
            answer[name] = [each for each in answer[name] if each["state"] == "opened"]
        await route.fulfill(json=answer)

    await page.route(re.compile("/v1/(incidents|area-events)$"), only_what_is_open)
    await page.goto("/#token=west&hand-over")
    for words in "tower told", "crew told":
        await expect(page.locator("#notes q", has_text=words)).to_have_count(1)
    await page.unroute_all(behavior="ignoreErrors")


async def test_the_strip_tells_a_cleared_incident_from_a_live_one_and_places_an_event(opened):
    rig, page = opened
    await say(rig, lone(1, callsign="FIN1"), lone(7, callsign="FIN2"))
    await say(rig, lone(7, "closed", callsign="FIN2", ending="cleared"))
    jam(rig)
    await page.goto("/#token=west")
    await expect(page.locator("#news a")).to_have_text(
        ["Jamming: 20 aircraft", "FIN1", "FIN2 (cleared)"]
    )
    (event,) = (await (await rig.gateways[0].get("/v1/area-events")).json())["area_events"]
    await expect(page.locator("#news small")).to_have_text(event["near"])
    await expect(page.locator("article", has_text="Jamming")).to_contain_text(event["near"])
    await page.set_viewport_size({"width": 360, "height": 740})
    assert await page.locator("#news a").first.evaluate("a => a.scrollWidth <= a.clientWidth")


async def test_a_jam_is_unknown_and_not_quiet_while_the_cluster_is_behind(opened):
    rig, page = opened
    jam(rig)
    await page.goto("/#token=west")
    await page.locator("#news a").click()
    await stream(page, status=[{"time": time.time() + 200, "delayed": True, "lag_s": 200}])
    await page.reload()
    await expect(page.locator("#news a")).to_have_text("Jamming: 20 aircraft (unknown)")
    await expect(page.locator("#event")).to_contain_text("may go on: its news is delayed")


async def test_an_incident_gives_no_stale_distance_and_can_be_acknowledged_once_dismissed(opened):
    rig, page = opened
    evidence = "Times disagree. It is out by about 1,145 km or more. Receivers that should hear: 2."
    await say(rig, incident := lone(evidence=evidence))
    for address in "", f"incident={incident.incident}":
        await page.goto(f"/#token=west&{address}")
        await expect(page.locator("#view")).to_contain_text("Times disagree. Receivers that")
    await page.get_by_role("button", name="Dismiss").click()
    await expect(page.locator("#incident h2")).to_contain_text("dismissed")
    await page.get_by_role("button", name="Acknowledge").click()
    await expect(page.locator("#incident h2")).to_contain_text("acknowledged")


async def test_a_spoofer_that_has_stopped_is_over_on_every_page_and_at_one_time(opened):
    rig, page = opened
    await say(rig, *ring(12, "opened"))
    event = (await (await Stream.open(rig.gateways[0], "notices", 0)).next("area_event")).data
    ended = {"state": "ended", "ending": "recovered", "spoofed_until": 1_700_000_000}

    async def as_ended(route):
        answer = await (await route.fetch()).json()
        for each in answer.get("area_events", [answer.get("event", answer)]):
            each |= ended | {"issued": time.time() + 60}
        await route.fulfill(json=answer | {"until": ended["spoofed_until"]})

    await page.route("**/v1/area-events{,/*,/*/report}", as_ended)
    name, last = event["area_event"], "2023-11-14 22:13:20Z"
    for address, words in {
        "": f"Last seen {last}",
        f"event={name}": f"is over, but it has left 12 aircraft spoofedBegan.*Last seen{last}",
        f"report={name}": f"Last seen{last}. It is over",
    }.items():
        await page.goto(f"/#token=west&{address}")
        await expect(page.locator("#view")).to_contain_text(re.compile(words))
    await page.unroute_all(behavior="ignoreErrors")


async def test_a_report_gives_its_circle_once_and_the_levels_of_its_notam(opened):
    rig, page = opened
    await say(rig, *(replace(each, altitude_ft=5375) for each in ring(12, "opened")))
    await page.goto("/#token=west")
    await page.locator("#news a").click()
    await page.get_by_role("button", name="Report").click()
    await expect(page.locator("#report pre")).to_contain_text("BTN FL053 AND FL054")
    await expect(page.locator("#report dl")).to_contain_text("Struck atFL053 to FL054")
    await expect(page.locator("#report dt", has_text=re.compile("^Area$"))).to_have_count(0)


ROUTES = {
    "48,5 2,5 350": "48.500°N 2.500°E FL350",
    "48.5,2.5,350": "48.500°N 2.500°E FL350",
    "48,2,350": "48.000°N 2.000°E FL350",
    "48,5; -2,5; FL90": "48.500°N 2.500°W FL090",
    "48,5, 2,5, 350": "48.500°N 2.500°E FL350",
    "48.5S\t.5W\tF350": "48.500°S 0.500°W FL350",
    "ST NAZAIRE 47,3 -2,2 100": "ST NAZAIRE FL100",
    "48 30 2 30 350": "Waypoint 1 needs a latitude",
    "98.5 2.5 350": "Waypoint 1 needs a latitude",
    "48.5 2.5 35000": "Waypoint 1 needs a latitude",
    "Helsinki-Vantaa": "Waypoint 1 needs a latitude",
    "": "A route needs two waypoints",
}


async def test_a_waypoint_is_read_as_it_was_meant_or_refused_in_words(opened):
    _, page = opened
    await page.goto("/#token=west&route")
    for typed, read in ROUTES.items():
        await page.get_by_label("Route").fill(f"{typed}\nEHAM")
        await page.get_by_role("button", name="Check").click()
        await page.wait_for_function(
            "text => new URLSearchParams(location.hash.slice(1)).get('route') == text",
            arg=f"{typed}\nEHAM".strip(),
        )
        await expect(page.locator("#route :is(article b, .problem)")).to_contain_text(read)


async def test_a_day_can_be_typed_into_the_daily_map(opened):
    _, page = opened
    await page.goto("/#token=west&interference=2024-01-01")
    await page.get_by_label("Day, UTC").focus()
    await page.keyboard.type("1115", delay=300)
    await expect(page).to_have_url(re.compile("interference=2024-11-15"))
    await page.get_by_role("link", name="Later").click()
    await expect(page.get_by_label("Day, UTC")).to_have_value("2024-11-16")


@pytest.mark.parametrize("width", [360, 768])
async def test_the_public_map_draws_its_cells_unstretched_on_a_phone(opened, width):
    rig, page = opened
    await count(rig, 0, (WEST, (20, 5)))
    await rig.edit(edits.configure(rig.registry, public_map_after_hours=24))
    await page.set_viewport_size({"width": width, "height": 740})
    await page.goto("/map#2023-11-15")
    await expect(page.locator("#said")).to_contain_text("1 cell")
    await page.wait_for_function(
        "() => [...document.querySelectorAll('.cells')].some(it => it.height == it.clientHeight)"
    )
