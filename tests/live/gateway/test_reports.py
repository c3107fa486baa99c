"""An event's report, and the map of interference."""

import asyncio
import csv
import itertools
import time

import numpy as np
import pytest
import shapely
from msgspec.structs import replace

from skywatch.base import hexagons
from skywatch.cluster.logs import INTERFERENCE
from skywatch.core.engine.outcome import TRACK_POINT
from skywatch.formats.alerts import AreaEvent
from skywatch.formats.reports import Account, Flight, Footprint, Passes, Place, encode_passes, total
from skywatch.formats.spells import Spell
from skywatch.live.airspace.chart import Chart
from skywatch.live.delivery import area_events
from skywatch.live.delivery.source import locate
from skywatch.live.gateway.gateway import GATEWAY
from skywatch.live.gateway.reports.report import make_report
from tests.live.delivery.outcomes import EAST, WEST, change, with_fix, without_fix
from tests.live.delivery.test_area_events import ring
from tests.live.gateway.rig import WAIT_S, Stream, until
from tests.live.gateway.test_coverage import area_at
from tests.live.gateway.test_queries import Api

REPORT = "/v1/area-events/{area_event}/report"
MIDNIGHT = 1_700_006_400


def tracked(listings, north):
    points = np.zeros(len(listings), TRACK_POINT)
    for name in ("aircraft", "time", "altitude_m"):
        points[name] = listings[name]
    points["lat"], points["lon"] = listings["route_lat"] + north, listings["route_lon"]
    points[["radius_m", "speed_m_s", "no_fix"]] = 200, 222, True
    return points


def jam_and_track(rig, count=20):
    """They fly north from where they lost their fix, amid others that keep theirs."""

    async def send(since):
        around = itertools.product((47.5, 50, 52.5), (1.5, 8.5))
        fixed = np.concatenate([with_fix(10, at, 0x10000 + 16 * n) for n, at in enumerate(around)])
        while True:
            rows = without_fix(count, since, now := time.time())
            points = tracked(rows, 0.002 * (now - since))
            await asyncio.shield(rig.shards[1].say(no_fix=rows, fixed=fixed))
            await asyncio.shield(rig.shards[1].say(tracks=points))
            await asyncio.sleep(0.5)

    return rig.create_task(send(time.time()))


async def report_when(api, name, is_ready):
    async with asyncio.timeout(WAIT_S):
        while not is_ready(report := await api.ask("get", REPORT, incident=name)):
            await asyncio.sleep(0.5)
    return report


async def test_a_successor_accounts_for_what_a_dead_dispatcher_had_only_read(rig, monkeypatch):
    monkeypatch.setattr("skywatch.live.delivery.spells.QUIET_S", 600)  # so none is over yet
    api = await Api.of(await rig.gateway())
    stream, jamming = await Stream.open(api.gateway, "notices"), jam_and_track(rig)
    name = (await stream.next("area_event")).data["area_event"]
    await report_when(api, name, lambda report: report["source"])
    late = time.time()
    jamming.cancel()
    rows = without_fix(20, late - 5, late + 1)
    await rig.shards[1].say(no_fix=rows, tracks=tracked(rows, 0.1))
    alerts = await Stream.open(api.gateway, "alerts", 0)
    await rig.shards[1].say(changes=[change(0xABCDEF, "opened", WEST)])
    await alerts.next("alert")  # so the saved position is past the jam
    rig.dispatcher.cancel()
    monkeypatch.undo()
    await rig.start_dispatcher("b")

    def has_ends(report):
        return all(flight["last"]["time"] > late for flight in report["flights"])

    assert len((await report_when(api, name, has_ends))["flights"]) == 20


async def test_a_report_has_each_flights_ends_through_a_change_of_dispatcher(rig):
    api = await Api.of(await rig.gateway())
    stream, jamming = await Stream.open(api.gateway, "notices"), jam_and_track(rig)
    name = (await stream.next("area_event")).data["area_event"]
    await report_when(api, name, lambda report: report["source"])
    rig.dispatcher.cancel()
    await rig.start_dispatcher("b")
    await asyncio.sleep(2)
    late = time.time()
    await asyncio.sleep(2)
    jamming.cancel()
    report = await report_when(api, name, lambda it: it["flights"][0]["last"]["time"] > late)
    assert (len(report["flights"]), report["highest_ft"]) == (20, 30_000)
    event = await api.ask("get", "/v1/area-events/{area_event}", incident=name)
    assert event["no_fix_aircraft"] == [flight["aircraft"] for flight in report["flights"]]
    for flight, row in zip(report["flights"], without_fix(20, 0, 0), strict=True):
        first, last = flight["first"], flight["last"]
        flown = 0.002 * (last["time"] - first["time"])
        assert first["lat"] == pytest.approx(row["route_lat"], abs=1e-3)
        assert last["lat"] == pytest.approx(row["route_lat"] + flown, abs=1e-3)
    text = await (await api.gateway.get(f"/v1/area-events/{name}/report.csv")).text()
    lats = [float(row["last_lat"]) for row in csv.DictReader(text.splitlines())]
    assert lats == pytest.approx([flight["last"]["lat"] for flight in report["flights"]], abs=0.01)
    _, source, *ends = (await api.ask("get", f"{REPORT}.geojson", incident=name))["features"]
    assert shapely.contains_xy(shapely.geometry.shape(source["geometry"]), *WEST[::-1])
    assert len(ends) == 40
    assert await api.ask("get", REPORT, "east", name) == 404


def test_a_source_is_placed_closely_amid_traffic_and_widely_out_at_sea():
    at = np.random.default_rng(0).uniform(-6, 6, (1200, 2))
    struck, ashore = np.hypot(*at.T) < 2.5, at[:, 1] > 1
    at[:, 1] = (at[:, 1] + 360) % 360 - 180  # so the source is on the antimeridian
    radii_km = []
    for seen in (True, ashore):
        lat, lon, either_km, radius_km = locate(
            Footprint(at[struck & seen].tolist(), at[~struck & seen].tolist())
        )
        assert 111.2 * np.hypot(lat, 180 - abs(lon)) < radius_km <= either_km < 300
        radii_km.append(radius_km)
    assert radii_km[0] < 100 and radii_km[1] > 1.25 * radii_km[0]
    assert locate(Footprint([WEST] * 3, []))[2] > 200


def test_low_aircraft_that_are_struck_show_that_the_source_is_near_them():
    rng = np.random.default_rng(0)
    at, heights_m = rng.uniform(-6, 6, (600, 2)), rng.choice([500, 1500, 3000, 11_000], 600)
    at, heights_m = at[at[:, 1] > 0.3], heights_m[at[:, 1] > 0.3]  # the rest is sea
    struck = 111.2 * np.hypot(*at.T) < 4.12 * np.sqrt(heights_m)
    places = at[struck].tolist(), at[~struck].tolist()
    lat, lon, *radii_km = locate(Footprint(*places, [*heights_m[struck], *heights_m[~struck]]))
    assert 111.2 * np.hypot(lat, lon) < 40 and radii_km[1] < locate(Footprint(*places))[3]


def test_a_beamed_source_at_the_edge_of_what_it_struck_is_inside_its_region():
    at = np.random.default_rng(0).uniform(-6, 6, (1200, 2))
    struck = np.hypot(*at.T) < 3 * np.exp(-(np.arctan2(*at.T) ** 2) / 2)
    lat, lon, radius_km, _ = locate(Footprint(at[struck].tolist(), at[~struck].tolist()))
    assert 111.2 * np.hypot(lat, lon) < radius_km


@pytest.mark.parametrize(
    ("state", "unheard", "end"),
    [
        ("opened", False, "2311150500 EST"),
        ("ended", True, "2311150500 EST"),
        ("ended", False, "2311150131"),
    ],
)
def test_a_notam_rounds_outwards_and_a_return_flight_is_another(state, unheard, end):
    event = AreaEvent(
        area_event="area-000001-1",
        state=state,
        unheard=unheard,
        issued=MIDNIGHT + 7200,
        spoofed_from=MIDNIGHT + 59,
        spoofed_until=MIDNIGHT + 5401,
        incident_count=2,
        struck_lat=-33.999,
        struck_lon=-70.5,
        struck_radius_km=100,
    )
    starts = MIDNIGHT + 60, MIDNIGHT + 400, MIDNIGHT + 5000
    own = {"levels_ft": (8050, 35_025), "operators": frozenset({"west"})}
    spells = [Spell("00000a", "spoofed", start, start + 300, **own) for start in starts]
    report = make_report(event, spells, Account("", [Flight("00000b", 0, 1)]), "west", Chart({}))
    assert [each["until"] - each["since"] for each in report["flights"]] == [640, 300]
    assert report["source"] is None
    _, qualifiers, times, *text = report["notam"].splitlines()
    assert qualifiers == "Q) XXXX/QGWXX/IV/NBO/E/000/999/3400S07030W055"
    assert times == f"A) XXXX B) 2311150000 C) {end}"
    assert "FALSE ADS-B PSN OBS BTN FL080 AND FL351" in " ".join(text)


async def count(rig, after_s, *rows):
    """Saves the flights and the affected ones at each place."""
    places, counts = zip(*rows, strict=True)
    passes = Passes(0, hexagons.cells_at(*np.array(places).T), np.array(counts))
    ledger = await rig.store.ledger(INTERFERENCE)
    await ledger.append(encode_passes(total(MIDNIGHT + after_s, [passes])))


async def test_interference_adds_up_by_hour_and_day_as_it_is_counted(rig):
    api = await Api.of(await rig.gateway())

    async def at_west(first, end):
        span = {"since": MIDNIGHT + 3600 * first, "until": MIDNIGHT + 3600 * end}
        answer = await api.ask("get", "/v1/interference", params=span)
        assert not area_at(answer, EAST)
        area = area_at(answer, WEST)
        return area and (area["flights"], area["affected"], area["level"])

    assert not await at_west(0, 24)
    await count(rig, 0, (WEST, (4, 1)), (EAST, (9, 9)))
    assert await at_west(0, 1) == (4, 1, "low")
    await count(rig, 3540, (WEST, (6, 3)))
    await count(rig, 3600, (WEST, (40, 0)))
    assert await at_west(0, 1) == (10, 4, "high")
    assert await at_west(1, 2) == (40, 0, "low")
    assert await at_west(0, 24) == (50, 4, "medium")
    for bad in ("since=0&until=1e9", "since=nan", "until=inf", "since=9000&until=1", "day=1"):
        assert (await api.gateway.get(f"/v1/interference?{bad}")).status == 400


def test_a_report_tells_which_flights_go_on_and_at_what_levels_they_were_struck():
    circle = {"struck_lat": 50, "struck_lon": 8, "struck_radius_km": 26, "incident_count": 0}
    times = {"issued": 480, "spoofed_from": 0, "spoofed_until": 480}
    event = AreaEvent(area_event="area-000001-1", state="opened", **circle, **times)
    own = {"operators": frozenset({"west"})}
    spells = [
        Spell("00000a", "degraded", 0, 60, "unheard", **own),
        Spell("00000a", "no_fix", 60, 480, **own),
        Spell("00000b", "no_fix", 1, 200, "recovered", **own),
    ]
    for spell in spells:
        spell.was_at(Place(spell.since, 50, 8, 1, 30_000))
    spells[1].was_at(Place(480, 52, 8, 1, 2000))  # it has flown on, and is landing
    report = make_report(event, spells, Account(""), "west", Chart({}))
    told = [(each["degraded"], each["ending"], each["lowest_ft"]) for each in report["flights"]]
    assert told == [(True, None, 2000), (False, "recovered", 30_000)]
    assert (report["area"]["radius_km"], report["lowest_ft"]) == (26, 30_000)


async def test_a_spoof_that_outlives_its_event_does_not_change_its_report(rig, monkeypatch):
    monkeypatch.setattr(area_events, "CALM_S", 0)
    api, now = await Api.of(await rig.gateway()), time.time()
    alerts, old = api.gateway.app[GATEWAY].alerts, {"time": now - 100, "issued": now}
    told = [*ring(5, "opened"), *ring(5, "closed")[1:]]
    await rig.shards[0].say(changes=[replace(each, **old) for each in told])
    name = (await alerts.events.after("west", 1))[0].event.area_event
    resumed = replace(ring(5, "updated")[0], time=time.time(), issued=time.time())
    await rig.shards[0].say(changes=[resumed])
    await until(lambda: alerts.last_seq("west") == 10)
    report = await (await api.gateway.get(f"/v1/area-events/{name}/report")).json()
    assert report["until"] == now - 100
