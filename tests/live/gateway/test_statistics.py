"""A safety office's totals, and the map of interference over long spans."""

import asyncio
import csv
import io
import random
import time
from collections import Counter

import numpy as np
import pytest
import shapely
from msgspec.structs import replace

from skywatch.base import hexagons
from skywatch.client import Client
from skywatch.cluster import edits
from skywatch.cluster.logs import INTERFERENCE, INTERFERENCE_DAYS
from skywatch.formats.reports import Passes, Place, encode_passes
from skywatch.formats.spells import Spell
from skywatch.formats.steps import Position, Step, encode_step
from skywatch.live.airspace.chart import Chart
from skywatch.live.airspace.files import read_airspace
from skywatch.live.delivery.passes import DAY_S, add_up_days
from skywatch.live.gateway.history import AlertTables
from skywatch.live.gateway.reports import totals
from skywatch.storage.log import Entry
from tests.live.airspace.skies import feature, written
from tests.live.delivery.outcomes import EAST, NOWHERE, WEST
from tests.live.gateway.rig import Stream
from tests.live.gateway.test_coverage import area_at
from tests.live.gateway.test_queries import Api
from tests.live.gateway.test_reports import MIDNIGHT, count, jam_and_track


def some_spells(many):
    pick = random.Random(1)
    for _ in range(many):
        since = MIDNIGHT + pick.uniform(0, 5 * DAY_S)
        effect = pick.choice(["spoofed", "no_fix", "degraded"])
        spell = Spell(f"{pick.randrange(30):06x}", effect, since, since + 30)
        spell.callsign = pick.choice(["FIN1", "FIN22A", "DLH4", "OHLVA", None])
        spell.operators = frozenset(pick.sample(["west", "east", "air"], 2))
        if pick.random() < 0.9:
            spell.was_at(
                Place(since, pick.uniform(49, 52), 5, 1, pick.choice([9975, 10_000, None]))
            )
        yield spell


def indexed(path, spells):
    """Each is saved as it begins, and again with its end two hours later."""
    versions = [(each.since, each) for each in spells]
    versions += [
        (s.since + 7200, replace(s, last_seen=s.since + 90, ending="recovered")) for s in spells
    ]
    tables = AlertTables(str(path))
    for number, (at, spell) in enumerate(sorted(versions, key=lambda each: each[0]), 1):
        step = Step(at, Position(0, [0]), [], {}, None, spells=[spell])
        tables.add([Entry(number, encode_step(step), 1)])
    return tables


@pytest.mark.parametrize("at_once", [1, 150, 150_000])
def test_totals_agree_with_a_plain_count(tmp_path, monkeypatch, at_once):
    monkeypatch.setattr(totals, "_ROWS_AT_ONCE", at_once)
    spells = [*some_spells(600)]
    tables = indexed(tmp_path / "index", spells)
    tables.audit()
    north = feature(shapely.box(0, 51, 9, 60), id="=EBBU", kind="fir")
    chart = Chart({"": read_airspace(written(tmp_path, north), None, None)})
    since, until = MIDNIGHT + 5000, MIDNIGHT + 5 * DAY_S
    made = totals.totals(tables.digests(since, until), "west", since, until, chart)
    own = [each for each in spells if "west" in each.operators and each.since >= since]

    def fir(spell):
        if not spell.struck:
            return "unknown"
        return "=EBBU" if spell.struck.lat > 51 else "in no FIR that is loaded"

    levels = {9975: "below FL100", 10_000: "FL100 to FL199", None: "unknown"}
    names = {
        "fir": fir,
        "level": lambda spell: levels[spell.struck and spell.struck.altitude_ft],
        "effect": lambda spell: spell.effect,
        "airline": lambda s: "unknown" if s.callsign in ("OHLVA", None) else s.callsign[:3],
    }
    for by, name_of in names.items():
        assert {it["name"]: it["spells"] for it in made["by"][by]} == Counter(map(name_of, own))
        for group in made["by"][by]:
            its = [each for each in own if name_of(each) == group["name"]]
            flights = {((s.since - MIDNIGHT) // DAY_S, s.aircraft, s.callsign) for s in its}
            by_day = Counter(day for day, *_ in flights)
            assert group["daily"]["flights"] == [by_day[day] for day in range(5)]
            assert group["minutes"] == pytest.approx(1.5 * len(its))
    rows = [*csv.DictReader(io.StringIO(totals.as_csv(made, [])))]
    assert (rows[0]["day"], int(rows[0]["spells"]), rows[1]["day"]) == (
        "all",
        len(own),
        "2023-11-15",
    )
    assert "'=EBBU" in {row["name"] for row in rows}
    assert totals.totals([], "west", since, until, chart)["all"]["daily"]["spells"] == [0] * 5


async def test_an_operator_is_told_of_its_own_spells_alone(rig):
    api = await Api.of(await rig.gateway())
    stream, _ = await Stream.open(api.gateway, "notices"), jam_and_track(rig)
    await stream.next("area_event")
    own = await Client([str(api.gateway.make_url(""))], "west").statistics()
    assert (own["all"]["flights"], own["area_events"]["jamming"], len(own["days"])) == (20, 1, 31)
    other = await api.ask("get", "/v1/statistics", "east")
    assert (other["all"]["spells"], other["area_events"]["jamming"]) == (0, 0)
    assert "effect,no_fix,all,20,20," in await (await api.gateway.get("/v1/statistics.csv")).text()
    for bad in "since=0&until=1e9", "since=5&until=5", "fir=EBBU":
        assert (await api.gateway.get(f"/v1/statistics?{bad}")).status == 400


async def test_the_map_takes_any_span_and_a_band_of_levels(rig):
    entries, days = [await rig.store.ledger(name) for name in (INTERFERENCE, INTERFERENCE_DAYS)]
    cells, counts = hexagons.cells_at(*np.array([WEST]).T), [[10, 1, 2, 0, 0, 0, 3, 0, 4, 1]]
    hours = [hour for hour in range(0, 24 * 6, 6) if hour // 24 != 2]
    for hour in hours:
        await entries.append(encode_passes(Passes(MIDNIGHT + 3600 * hour, cells, np.array(counts))))
    rig.create_task(add_up_days(rig.store))
    while await days.last() < 4:
        await asyncio.sleep(0.05)
    api = await Api.of(await rig.gateway())

    async def at_west(first, end, **levels):
        span = {"since": MIDNIGHT + 3600 * first, "until": MIDNIGHT + 3600 * end}
        answer = await api.ask("get", "/v1/interference", params=span | levels)
        area = area_at(answer, WEST) or {"flights": 0, "affected": 0}
        return (answer["since"] - MIDNIGHT) / 3600, area["flights"], area["affected"]

    for first, end in (0, 144), (-500, 900), (5, 100), (24, 48), (48, 72), (7, 30), (119, 130):
        held = sum(first <= hour < end for hour in hours)
        assert await at_west(first, end) == (first, 10 * held, held)
    assert await at_west(0, 144, min_fl=200) == (0, 140, 20)
    assert await at_west(0, 144, max_fl=300) == (0, 100, 0)
    await entries.trim(7)
    assert await at_west(25, 31) == (24, 40, 4)  # only its day's total is left
    for bad in "min_fl=150", "min_fl=200&max_fl=200", "max_fl=0":
        assert (await api.gateway.get(f"/v1/interference?{bad}")).status == 400


async def test_the_public_map_is_off_then_delayed_and_shows_only_affected_cells(rig):
    api, now = await Api.of(await rig.gateway()), time.time()
    old, new = (now // 3600 - 30) * 3600, (now // 3600 - 1) * 3600
    await count(rig, old - MIDNIGHT, (WEST, (20, 5)), (EAST, (50, 1)))
    await count(rig, new - MIDNIGHT, (NOWHERE, (20, 9)))

    async def published(at):
        day = time.strftime("%F", time.gmtime(at))
        return await api.ask("get", "/v1/public/interference", "nobody", params={"day": day})

    assert await published(old) == 404
    await rig.edit(edits.configure(rig.registry, public_map_after_hours=2))
    (area,) = (await published(old))["areas"]
    assert area == {
        "level": "high",
        "cells": hexagons.names(hexagons.cells_at(*np.array([WEST]).T)),
    }
    assert (answer := await published(new)) == 404 or not answer["areas"]
    assert await published(now + 2 * DAY_S) == 404
    await rig.edit(edits.configure(rig.registry, public_map_after_hours=None))
    assert await published(old) == 404
