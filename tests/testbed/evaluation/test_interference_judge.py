"""The judge of area events passes the truth itself, and finds what is planted in it."""

import importlib
from dataclasses import replace
from functools import cache

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from skywatch.formats.warnings import warning_table
from skywatch.testbed.simulator.scenario import SCENARIOS, Source
from skywatch.testbed.simulator.simulation import START

ON_S, ONE_EVENT = 20, "sources: exactly one event, within 10 s"
APART, FALSE = (
    "pairs: kept apart, with clean traffic between",
    "totals: false events beside sources",
)


@cache
def world():
    sources = tuple(Source(km, 0, 80, ((ON_S, 1e9),)) for km in (-450, 450))
    sky = {"receivers": 60, "copies": 5, "aircraft": 600, "duration_s": 50, "broken_gps": 0.05}
    scenario = replace(SCENARIOS["look-alikes"], sources=sources, all_frames=False, **sky)
    return importlib.import_module("interference_worlds").scored(scenario)


def event(name, opened_s=ON_S + 5, merged_into=None):
    times = dict.fromkeys(("spoofed_from", "spoofed_until", "issued"), START + ON_S)
    circle = {"struck_lat": 48.0, "struck_lon": 10.0, "struck_radius_km": 100.0, "source_lat": None}
    told = {"area_event": name, "opened": START + opened_s, "merged_into": merged_into}
    return {**told, **times, **circle, "ending": None}


@pytest.fixture
def judged(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend("benchmarks")

    def judge(events, event_of):
        spells = [
            {name: getattr(each, name) for name in ("effect", "since", "until", "lat", "lon")}
            | {"aircraft": f"{each.aircraft:06x}", "area_event": event_of(each), "radius_km": 0.3}
            for each in world().spells
            if each.effect != "adsb_off"
        ]
        pq.write_table(pa.Table.from_pylist(spells), tmp_path / "spells.parquet")
        pq.write_table(pa.Table.from_pylist(events), tmp_path / "area_events.parquet")
        pq.write_table(warning_table([]), tmp_path / "warnings.parquet")
        return importlib.import_module("interference_judge").Judge(world(), tmp_path).findings()

    return judge


def by_source(spell):
    return {0: "west", 1: "east"}.get(spell.source)


def test_the_truth_has_no_fault(judged):
    samples, faults = judged([event("west"), event("east")], by_source)
    assert not faults and (samples[ONE_EVENT], samples[APART]) == ([1, 1], [1])
    assert all(samples["spells, no_fix: inside its radius"]) and samples[FALSE] == [0]


@pytest.mark.parametrize(
    "east",
    [[], [event("east", ON_S + 20)], [event("east"), event("other", merged_into="east")]],
    ids=["missing", "late", "announced twice"],
)
def test_a_source_without_one_prompt_event_fails(judged, east):
    assert judged([event("west"), *east], by_source).samples[ONE_EVENT] == [1, 0]


def test_two_sources_in_one_event_are_found(judged):
    assert judged([event("both")], lambda spell: by_source(spell) and "both").samples[APART] == [0]


def test_an_event_that_ends_while_its_source_is_on_is_found(judged):
    early = event("east") | {"ending": "recovered"}
    (fault,) = judged([event("west"), early], by_source).faults
    assert fault == "the event of source 1 ended while it was on"


def test_an_event_of_broken_receivers_is_false(judged):
    events = [event("west"), event("east"), event("broken")]
    assert judged(events, lambda spell: by_source(spell) or "broken").samples[FALSE] == [1]
