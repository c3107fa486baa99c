"""No answer about a place and a time in which nothing was heard reads as an all-clear."""

import asyncio
import csv
import itertools
import random
import time
from collections import deque

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from skywatch.base import hexagons
from skywatch.cluster import edits
from skywatch.cluster.logs import INTERFERENCE
from skywatch.cluster.registry import Author, Change, Operator, Registry
from skywatch.formats.reports import COLUMNS, Passes
from skywatch.formats.steps import Position, Step, encode_step
from skywatch.live.delivery import passes
from skywatch.live.gateway.gateway import GATEWAY
from skywatch.live.gateway.heard import Unheard, unheard
from skywatch.live.gateway.history import AlertTables
from skywatch.live.gateway.searches import Window
from skywatch.storage.log import Entry
from tests.core.coverage.country import EVERYONE, NOBODY, beyond
from tests.live.delivery.outcomes import WEST
from tests.live.gateway.rig import WAIT_S, Stream, until
from tests.live.gateway.test_coverage import Network, area_at
from tests.live.gateway.test_no_fix import jam
from tests.live.gateway.test_queries import Api
from tests.live.gateway.test_reports import MIDNIGHT, count
from tests.live.gateway.test_route import at, states

NOT_OF_THE_SKY = {"/v1/audit", "/v1/area-events/{area_event}/aircraft", "/v1/export/{kind}.{form}"}


@pytest.fixture
async def api(rig):
    return await Api.of(await rig.gateway())


async def every_answer(api, since, until):
    """Whatever takes a period, by the API's own description, so that nothing new is left out."""
    paths = {
        path
        for path, methods in api.description["paths"].items()
        if "since" in str(methods.get("get", {}).get("parameters")).lower()
    } - NOT_OF_THE_SKY
    assert len(paths) >= 12
    period, answers = {"since": since, "until": until}, {}
    for path in paths - {"/v1/statistics.csv"}:
        answers[path] = (await api.ask("get", path, params=period))["unheard"]
    text = await (await api.gateway.get("/v1/statistics.csv", params=period)).text()
    rows = [row for row in csv.DictReader(text.splitlines()) if row["by"] == "unheard"]
    assert len(rows) == len(answers["/v1/statistics"])
    return answers


@pytest.mark.parametrize("since", [MIDNIGHT, 4_000_000_000], ids=["before it began", "to come"])
async def test_every_answer_says_that_nothing_was_heard(rig, api, since):
    jam(rig)
    await (await Stream.open(api.gateway, "notices", 0)).next("area_event")
    for path, (span,) in (await every_answer(api, since, since + 20)).items():
        assert span["since"] <= since and span["until"] >= since + 20 and not span["gap"], path
    period = {"since": since, "until": since + 20}
    assert not (await api.ask("get", "/v1/area-events", params=period))["area_events"]
    assert not (await api.ask("get", "/v1/spells", params=period))["spells"]
    assert not any((await api.ask("get", "/v1/statistics", params=period))["area_events"].values())


async def test_the_public_map_says_so_too(rig, api):
    await rig.edit(edits.configure(rig.registry, public_map_after_hours=24))
    await until(lambda: api.gateway.app[GATEWAY].node.registry.version == rig.registry.version)
    answer = await api.ask("get", "/v1/public/interference", params={"day": "2023-11-15"})
    whole = {"since": MIDNIGHT, "until": MIDNIGHT + 86_400, "gap": None, "other_region": False}
    assert answer["unheard"] == [whole]


async def test_every_answer_names_a_silent_district_and_a_search_has_its_size_then(
    rig, api, monkeypatch
):
    network = await Network.start(rig, api.gateway, monkeypatch)
    stream, told = await Stream.open(api.gateway, "coverage/notices"), []
    for sending in beyond(200, *WEST), NOBODY, beyond(200, *WEST), EVERYONE:
        network.sending = sending
        told.append((await stream.next("gap")).data)
    since = told[0]["issued"]
    for path, spans in (await every_answer(api, since, since + 0.1)).items():
        assert told[0]["gap"] in [span["gap"] for span in spans], path
    for stage in told[:3]:
        period = {"since": stage["issued"] + 0.01, "until": stage["issued"] + 0.02}
        (gap,) = (await api.ask("get", "/v1/coverage/gaps", params=period))["ended"]
        assert (gap["area_km2"], gap["below_ft"]) == (stage["area_km2"], stage["below_ft"])
    assert [(it["since"], it["until"], it["area_km2"]) for it in gap["stages"]] == [
        (it["issued"], after["issued"], it["area_km2"]) for it, after in itertools.pairwise(told)
    ]


async def test_a_cell_is_green_only_if_most_of_its_flights_could_be_checked(rig, api, monkeypatch):
    await Network.start(rig, api.gateway, monkeypatch, beyond(200, *WEST))
    saving, ledger = deque(), await rig.store.ledger(INTERFERENCE)
    rig.create_task(passes.save(rig.store, saving))
    counts = np.zeros((1, COLUMNS), np.int32)
    counts[0, [0, 2, 8]] = 30, 20, 10  # the district is blind low down
    await asyncio.sleep(2)
    saving.append(Passes(time.time() - 30, hexagons.cells_at(*np.array([WEST]).T), counts))
    await asyncio.wait_for(ledger.get(1), WAIT_S)
    for levels, told in ({}, (30, 20, "unknown")), ({"min_fl": 300}, (10, 0, "low")):
        area = area_at(await api.ask("get", "/v1/interference", params=levels), WEST)
        assert (area["flights"], area["unchecked"], area["level"]) == told


async def test_a_cell_whose_only_flight_was_affected_is_not_green(rig, api):
    await count(rig, 0, (WEST, (1, 1)))
    answer = await api.ask("get", "/v1/interference", params={"since": MIDNIGHT})
    assert area_at(answer, WEST)["level"] == "unknown"


async def test_a_route_is_not_clear_while_a_node_may_hold_its_messages(rig, api, monkeypatch):
    await Network.start(rig, api.gateway, monkeypatch)
    assert await states(api, at(50, 4.9), at(50, 5.1)) == ["clear"]
    rig.shards[0].partial = 1
    await until(lambda: api.gateway.app[GATEWAY].feed.heard("west").partial)
    assert await states(api, at(50, 4.9), at(50, 5.1)) == ["unknown"]


def a_clusters_life(chance):
    """Returns its steps, and each stretch of its time with whether it was hearing anything."""
    now, ticks, steps, stretches = 1000.0, 0, [], [(0.0, 1000.0, False)]
    for is_hearing in [True, False] * 8:
        began, is_stopped = now, not is_hearing and chance.random() < 0.5
        for _ in range(chance.randint(9, 20)):
            waited_s = chance.choice([0.1, 1, 15.4, 20] if is_hearing else [15.2, 30.3])
            now, ticks = now + waited_s, ticks + (round(10 * waited_s) if is_hearing else 1)
            for after_s in [] if is_stopped else [0, 0.01]:
                steps.append(Step(now + after_s, Position(0, [ticks, 0]), [], {}, None))
        stretches.append((began, now, is_hearing))
    return steps, stretches


@pytest.mark.parametrize("seed", range(30))
def test_every_stop_and_silence_is_listed_and_no_other_time(seed, tmp_path):
    steps, stretches = a_clusters_life(chance := random.Random(seed))
    entries = [Entry(n, encode_step(step), 0) for n, step in enumerate(steps, 1)]
    while entries:
        (tables := AlertTables(str(tmp_path / "index"))).audit()
        tables.add(entries[: (size := chance.randint(1, 40))])
        entries = entries[size:]
        if entries:
            tables.close()
    for since, end, is_hearing in stretches:
        window = Window(since + 21, max(end, since + 21))  # a run is known to the nearest step
        for asked in window, replace(window, since=chance.uniform(window.since, window.until)):
            spans = unheard(tables, Registry(), "west", asked, stretches[-1][1])
            lacking_s = sum(span.until - span.since for span in spans)
            assert lacking_s == pytest.approx(0 if is_hearing else asked.until - asked.since)


@pytest.mark.parametrize(("ticks", "is_listed"), [(30, True), (115, False)])
def test_a_quick_restart_is_listed_and_a_failover_as_long_is_not(ticks, is_listed):
    times = {100.0: 0, 115.0: 150, 127.0: 150 + ticks, 142.0: 300 + ticks}
    steps = (Step(at, Position(0, [number]), [], {}, None) for at, number in times.items())
    tables = AlertTables("")
    tables.add([Entry(n, encode_step(it), n // 3) for n, it in enumerate(steps, 1)])
    assert (
        unheard(tables, Registry(), None, Window(100.0), 150.0)
        == [Unheard(115.0, 127.0)] * is_listed
    )


def test_the_time_before_an_operator_had_its_region_is_no_all_clear():
    def put(time, name, region, **fields):
        operator = Operator(name, msgspec.Raw(region), **fields)
        registry.apply(Change(operators=[operator], author=Author(time, "admin")))

    def listed(name):
        return unheard(tables, registry, name, Window(100.0), 200.0)

    steps = (Step(at, Position(0, [10 * at]), [], {}, None) for at in range(100, 201, 10))
    tables, registry = AlertTables(""), Registry()
    tables.add([Entry(n, encode_step(it), 0) for n, it in enumerate(steps, 1)])
    put(90, "old", b"a")
    put(130, "new", b"a")
    put(140, "old", b"a", resolution_km=5)
    assert (listed("old"), listed("new")) == ([], [Unheard(100, 130)])
    put(150, "new", b"b")
    assert listed("new") == [Unheard(100, 130), Unheard(130, 150, other_region=True)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="unheard-is-inexact")
def test_a_stop_of_four_seconds_is_listed():
    times = {100.0: 0, 115.0: 150, 130.0: 260, 145.0: 410}
    steps = (Step(at, Position(0, [number]), [], {}, None) for at, number in times.items())
    tables = AlertTables("")
    tables.add([Entry(n, encode_step(it), n // 3) for n, it in enumerate(steps, 1)])
    assert unheard(tables, Registry(), None, Window(100.0), 150.0)
