"""No search gives a false all-clear, and no filter is ignored."""

import random
import re

import pytest
from msgspec.structs import replace

from skywatch.client import Client
from skywatch.formats.alerts import Alert, AreaEvent, Delivery, Notice
from skywatch.formats.coverage import Gap, GapNotice
from skywatch.formats.spells import Spell
from skywatch.formats.steps import Position, Step, encode_step
from skywatch.live.gateway.gateway import GATEWAY
from skywatch.live.gateway.history import AlertTables
from skywatch.live.gateway.searches import Search, SpellSearch, Window
from skywatch.storage.log import Entry
from tests.live.delivery.outcomes import EAST, WEST, change
from tests.live.delivery.test_area_events import AIRPORT, ring
from tests.live.gateway.test_history import say
from tests.live.gateway.test_queries import Api, spoof

FILTERS = {
    "since": "1",
    "until": "2",
    "order": "newest",
    "limit": "1",
    "aircraft": "000001",
    "callsign": "FIN7",
    "area_event": "area-000001-1",
    "incident": "000001-1",
    "bbox": "0,40,10,60",
    "after": "0",
    "day": "2020-01-01",
    "min_fl": "100",
    "max_fl": "200",
    "time": "1",
    "lastEventId": "1",
}
IN_PATHS = {"incident": "000001-1", "area_event": "area-000001-1", "kind": "alerts", "form": "csv"}


@pytest.fixture
async def api(rig):
    return await Api.of(await rig.gateway())


def described_filters(api, operation):
    shared = api.description["components"]["parameters"]
    listed = operation.get("parameters", ())
    every = (shared[each["$ref"].rpartition("/")[2]] if "$ref" in each else each for each in listed)
    return {each["name"] for each in every if each["in"] == "query"}


async def refusal(api, method, path, query):
    async with api.gateway.request(method, path.format(**IN_PATHS), params=query) as reply:
        text = await reply.text() if reply.status == 400 else ""
    return text if text.startswith("bad query") else None


async def test_every_request_refuses_each_filter_that_it_does_not_describe(api):
    for path, operations in api.description["paths"].items():
        for method in operations.keys() - {"parameters"}:
            own = described_filters(api, operations[method])
            assert own <= FILTERS.keys()
            for name, value in FILTERS.items():
                why = await refusal(api, method, path, {name: value})
                assert bool(why) == (name not in own), (method, path, name, why)
                assert not why or f"`{name}` is unknown" in why
            for name in own:
                assert "twice" in await refusal(api, method, path, [(name, FILTERS[name])] * 2)
                for nothing in "", " ", "null":
                    assert "no value" in await refusal(api, method, path, {name: nothing})


async def test_a_page_takes_any_query_and_a_token_in_a_query_is_no_token(api):
    for path in "/", "/join", "/v1/openapi.yaml":
        assert (await api.gateway.get(path, params={"utm_source": "mail"})).status == 200
    reply = await api.gateway.get("/v1/traffic?token=west", headers={"Authorization": ""})
    assert reply.status == 401


@pytest.mark.parametrize(
    ("query", "cause"),
    [
        ({"aircraft": "4ca1fa;3c6444"}, "Separate several with commas"),
        ({"aircraft": "4ca1fa 3c6444"}, "Separate several with commas"),
        ({"aircraft": "FIN*"}, "not an address or a callsign"),
        ({"aircraft": ","}, "not an address or a callsign"),
        ({"aircraft": ",".join(["FIN7"] * 101)}, "at most 100"),
        ({"area_event": "4ca1fa-1799150000"}, "not an area event's ID"),
        ({"since": 9, "until": 5}, "after `until`"),
        ({"since": "nan"}, "since"),
    ],
)
async def test_a_search_that_could_never_match_is_refused_with_its_cause(api, query, cause):
    assert re.search(re.escape(cause), await refusal(api, "get", "/v1/incidents", query))


async def test_a_list_of_aircraft_finds_the_incidents_of_each(rig, api):
    callsigns = {0xABC123: "DLH4AB", 2: "ABC123", 3: "DAIBL", 4: None}
    told = (change(n, "opened", (41 + 4 * i, 5)) for i, n in enumerate(callsigns))
    await say(rig, api, *map(lambda it, name: replace(it, callsign=name), told, callsigns.values()))

    async def found(**query):
        answer = await api.ask("get", "/v1/incidents", params=query)
        return {int(each["aircraft"], 16) for each in answer["incidents"]}

    assert await found(aircraft="000004,000002") == {2, 4}
    assert await found(aircraft="dlh 4ab, D-AIBL,") == {0xABC123, 3}
    assert await found(aircraft="ABC123") == {0xABC123, 2}
    assert await found(callsign="ABC123") == {2}
    assert await found(aircraft="000002,000003", callsign="DAIBL") == {3}


def filled(steps):
    """From the fields of each step, by its time."""
    tables, blank = AlertTables(""), Step(0.0, Position(0, [0]), [], {}, None)
    made = (replace(blank, time=float(time), **steps[time]) for time in sorted(steps))
    tables.add([Entry(n, encode_step(step), 0) for n, step in enumerate(made, 1)])
    return tables


def every_page(ask, window):
    found = []
    for _ in range(1000):
        page, more = ask("west", window)
        found += page
        if more is None:
            return found
        window = replace(window, **{"until" if window.order == "newest" else "since": more})
    raise AssertionError("the pages do not end")


def random_spans(rng, count=60):
    """By name: when it began, when that was first said, and when it ended, if it has."""
    starts = rng.sample(range(1000, 1_000_000, 10), count)
    lengths = (rng.choice([0, 10, 120, 4090, 4100, 300_000]) for _ in starts)
    return {
        n: (start - rng.choice([2, 600]), start, None if n % 9 == 0 else start + length + n / 100)
        for n, (start, length) in enumerate(zip(starts, lengths, strict=True), 1)
    }


def windows(rng, spans):
    edges = [time for span in spans.values() for time in span if time]
    for _ in range(150):
        since = rng.choice(edges) + rng.choice([-30.5, -0.5, 0.5, 30.5])
        until = since + rng.choice([0, 1, 60, 100_000])
        meets = {
            n for n, (began, _, end) in spans.items() if began < until and since <= (end or 1e9)
        }
        yield {"since": since, "until": until, "limit": rng.choice([1, 3, 5000])}, meets


def test_a_window_finds_every_incident_that_went_on_in_it_and_no_other():
    spans = random_spans(rng := random.Random(0))
    told = [
        (time, replace(change(n, state, WEST), spoofed_from=float(began)))
        for n, (began, opened, closed) in spans.items()
        for state, time in (("opened", opened), ("closed", closed))
        if time
    ]
    told.sort(key=lambda each: each[0])
    tables = filled(
        {
            time: {"deliveries": [Delivery(Alert.of(each, None), {"west": seq})]}
            for seq, (time, each) in enumerate(told, 1)
        }
    )
    for window, meets in windows(rng, spans):
        for order in "oldest", "newest":
            stories = every_page(tables.incidents, Search(order=order, **window))
            assert {int(story.opened.aircraft, 16) for story in stories} == meets
        one = rng.choice([*meets, 1])
        stories, _ = tables.incidents("west", Search(aircraft=f"{one:06x}", **window))
        assert len(stories) == (one in meets)
        assert tables.incidents("east", Search(**window)) == ([], None)


def test_a_window_finds_every_area_event_and_gap_that_went_on_in_it_and_no_other():
    spans, steps = random_spans(rng := random.Random(1)), {}
    place = {"lat": 50.0, "lon": 5.0, "radius_km": 9.0}
    for n, (began, opened, ended) in spans.items():
        for state, time in (("opened", opened), ("ended", ended))[: 1 + bool(ended)]:
            both = {"state": state, "issued": float(time)}
            event = AreaEvent(
                **{"area_event": f"area-{n:06x}-1", "incident_count": n, **both},
                **{"spoofed_from": float(began), "spoofed_until": float(time)},
                **{f"struck_{name}": value for name, value in place.items()},
            )
            ending = "restored" if state == "ended" else None
            size = {"area_km2": float(n), "below_ft": None, "probes": {}}
            gap = Gap(gap=f"gap-{n}", since=float(began), ending=ending, **both, **place, **size)
            seqs = {"west": 1}
            steps[time] = {"notices": [Notice(event, seqs)], "gaps": [GapNotice(gap, seqs)]}
    tables = filled(steps)
    for window, meets in windows(rng, spans):
        for asked in (Window(order=order, **window) for order in ("oldest", "newest")):
            assert {event.incident_count for event in every_page(tables.events, asked)} == meets
            assert {gap.area_km2 for gap in every_page(tables.gaps, asked)} == meets
        assert tables.events("east", asked) == tables.gaps("east", asked) == ([], None)


def test_a_window_finds_every_spell_that_overlaps_it_and_only_for_its_operators():
    spans, steps, going_on = random_spans(rng := random.Random(2)), {}, []
    for n, (began, saved, ended) in spans.items():
        spell = Spell(f"{n:06x}", "no_fix", float(began), float(saved), operators={"north"})
        steps[saved] = {"spells": [spell, replace(spell, operators={"west"}, callsign=f"FIN{n}")]}
        if ended:
            steps[ended] = {"spells": [replace(spell, last_seen=ended, ending="recovered")]}
        else:
            going_on.append(spell)
    last = max(steps) + 1  # a dispatcher saves these each minute, and without that they lapse
    tables = filled(steps | {last: {"spells": [replace(e, last_seen=last) for e in going_on]}})
    for window, meets in windows(rng, spans):
        for order in "oldest", "newest":
            spells = every_page(tables.spells, SpellSearch(order=order, **window))
            assert {int(spell.aircraft, 16) for spell in spells} == meets
            assert all(spell.until == spans[int(spell.aircraft, 16)][2] for spell in spells)
        assert len(spells) == len(meets)
        some = {*rng.sample([*spans], 30)}
        for name, form in ("aircraft", "{:06X}"), ("callsign", "fin{}"):
            search = SpellSearch(**{name: ",".join(map(form.format, some))}, **window)
            found = every_page(tables.spells, search)
            assert {int(spell.aircraft, 16) for spell in found} == meets & some
        assert tables.spells("east", SpellSearch(**window)) == ([], None)


def test_a_spell_that_was_unheard_can_go_on_and_join_an_event():
    spell, event = (
        Spell("000001", "degraded", 100.0, 110.0, "unheard", operators={"west"}),
        "area-000001-1",
    )
    again = replace(spell, last_seen=500.0, ending=None, area_event=event)
    assert filled({200: {"spells": [spell]}}).spells("west", SpellSearch(since=300)) == ([], None)
    tables = filled({200: {"spells": [spell]}, 500: {"spells": [again]}})
    assert tables.spells("west", SpellSearch(since=900, area_event=event)) == ([again], None)
    assert tables.spells_of(event) == [again]


async def test_an_operator_gets_its_own_spells_through_every_page(rig, api):
    names = [await spoof(rig, api, n, WEST, "opened", *["closed"] * (n % 2)) for n in (1, 2, 3)]
    await spoof(rig, api, 4, EAST, "opened")
    answer = await api.ask("get", "/v1/spells")
    told = [(it["incident"], it["effect"], it["until"] is None) for it in answer["spells"]]
    assert sorted(told) == [*zip(names, ["spoofed"] * 3, [False, True, False], strict=True)]
    client = Client([str(api.gateway.make_url(""))], "west")
    assert await client.spells(limit=1) == answer["spells"]
    (own,) = await client.spells(aircraft={"000002", "000004"})
    assert own["incident"] == names[1]
    assert "`callsign` takes" in await refusal(api, "get", "/v1/spells", {"aircraft": "FIN7"})


async def test_an_events_aircraft_are_each_listed_once_from_when_they_joined(rig, api):
    path = "/v1/area-events/{area_event}/aircraft"
    await say(rig, api, *ring(6, "opened"))
    (event,) = (await api.ask("get", "/v1/area-events"))["area_events"]
    name, between = event["area_event"], api.gateway.app[GATEWAY].node.now()
    await say(rig, api, *ring(6, "updated"), change(99, "opened", WEST, at=AIRPORT))
    for since, addresses in (0, [99, *range(1, 7)]), (between, [99]):
        answer = await api.ask("get", path, incident=name, params={"since": since})
        assert [int(each["aircraft"], 16) for each in answer["aircraft"]] == addresses
    assert await api.ask("get", path, "east", name) == 404
