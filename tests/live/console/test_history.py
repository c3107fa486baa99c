"""History finds whatever befell a flight, however it is asked for."""

import time

import pytest
from msgspec.structs import replace
from playwright.async_api import expect

from skywatch.formats.alerts import Alert, Delivery
from skywatch.formats.spells import Spell
from skywatch.formats.steps import Position, Step, encode_step
from skywatch.live.gateway.history import AlertTables
from skywatch.live.gateway.index import Index
from skywatch.storage.log import Entry
from tests.live.console.browser import NOW, fly, lone, say
from tests.live.delivery.outcomes import WEST, change, verdict
from tests.live.gateway.test_no_fix import jam

DAY_S = 86_400


def saved(monkeypatch, steps):
    """Gateways search these steps, given as (time, alerts, spells), in place of their own."""
    tables, seq = AlertTables(""), 0
    for number, (at, changes, spells) in enumerate(steps, 1):
        sent = [Delivery(Alert.of(each, None), {"west": (seq := seq + 1)}) for each in changes]
        step = Step(float(at), Position(0, [0]), sent, {}, None, spells=spells)
        tables.add([Entry(number, encode_step(step), 0)])

    async def ask(_index, question):
        return question(tables)

    monkeypatch.setattr(Index, "ask", ask)


def spoof(address, since, until, **fields):
    """The two steps of an incident."""
    alerts = (
        replace(change(address, state, WEST, began=since, issued=at), **fields)
        for state, at in (("opened", since), ("closed", until))
    )
    return [(each.issued, [each], []) for each in alerts]


def spell(effect, since, length_s=None, address="000001", **fields):
    ending = length_s and "recovered"
    made = Spell(address, effect, float(since), since + (length_s or 0.0), ending, **fields)
    return replace(made, operators=frozenset({"west"}))


async def search(page, text, field="Callsign or address"):
    await page.get_by_label(field, exact=True).fill(text)
    await page.keyboard.press("Enter")


async def test_a_jammed_flight_and_its_event_are_found(opened):
    rig, page = opened
    jam(rig)
    await page.goto("/#token=west&history")
    name = (await page.locator("#news a").get_attribute("href")).partition("=")[2]
    await search(page, "000103")
    await expect(page.locator("article")).to_contain_text(["No fix"])
    await expect(page.locator("#view")).to_be_focused()
    await page.get_by_role("link", name="Its area event").click()
    await expect(page.locator("#event")).to_contain_text(name)
    await page.get_by_role("link", name="History").click()
    await search(page, name.upper(), "Area event")
    await expect(page.locator("article.spell")).to_have_count(20)
    await expect(page.locator("article").first).to_contain_text("20 lost their fix")
    await page.goto("/#history&area_event=area-000000-1")
    await expect(page.locator("#panel .problem")).to_contain_text("no such area event")


@pytest.mark.parametrize("field", ["Callsign or address", "Find a callsign or address"])
async def test_an_id_that_is_typed_as_an_aircraft_opens_its_page(opened, field):
    rig, page = opened
    await say(rig, alert := lone(callsign="FIN7"))
    await page.goto("/#token=west&history")
    await search(page, alert.incident, field)
    await expect(page.locator("#incident h2")).to_contain_text("FIN7")


async def test_a_minute_with_no_alert_inside_a_spoof_of_last_week_is_no_all_clear(
    opened, monkeypatch
):
    _, page = opened
    began = NOW - 7 * DAY_S
    degraded = spell("degraded", began - 60, 400, callsign="FIN7")
    saved(
        monkeypatch, [*spoof(1, began, began + 150, callsign="FIN7"), (began + 400, [], [degraded])]
    )
    await page.goto("/#token=west&history")
    await expect(page.locator(".empty")).to_contain_text("No incidents in the last 24 hours")
    await page.goto(f"/#history&aircraft=SAS9, fin 7&since={began + 60}&until={began + 120}")
    await expect(page.locator("article")).to_contain_text(["closed", "Degraded fix for 6 minutes"])
    await page.locator("article h3 a").first.click()
    await expect(page.locator("#incident li")).to_contain_text(["opened", "closed"])
    await page.goto("/#history&aircraft=FIN7;SAS9")
    await expect(page.locator("#panel .problem")).to_contain_text("Separate several with commas")


async def test_every_incident_is_on_some_page(opened, monkeypatch):
    _, page = opened
    starts = {address: NOW - 600 * address for address in range(1, 301)}
    saved(monkeypatch, sorted(s for n, at in starts.items() for s in spoof(n, at, at + 60)))
    await page.goto("/#token=west&history&since=0")
    await expect(page.locator("article")).to_have_count(250)
    names = await page.locator("article h3 a").all_text_contents()
    await page.get_by_role("link", name="Earlier incidents").click()
    await expect(page.locator("article").last).to_contain_text(f"{300:06X}")
    await expect(page.get_by_role("link", name="Earlier incidents")).to_have_count(0)
    names += await page.locator("article h3 a").all_text_contents()
    assert [*dict.fromkeys(names)] == [f"{address:06X}" for address in starts]


async def test_a_degraded_aircraft_is_listed_and_is_no_part_of_an_all_clear(opened, monkeypatch):
    rig, page = opened
    going_on, over = spell("degraded", time.time() - 30), spell("degraded", NOW - 90, 9, "000002")
    saved(monkeypatch, [(NOW, [], [going_on, over])])
    fly(rig, lambda seq: [verdict(address, WEST, seq=seq) for address in (1, 2)])
    await page.goto("/#token=west")
    await expect(page.locator(".empty")).to_contain_text("1 with a degraded fix")
    await page.locator("#degraded").get_by_role("link").click()
    await expect(page.locator("#aircraft")).to_contain_text("Own fixdegraded since")
