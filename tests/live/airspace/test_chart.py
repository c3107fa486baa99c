import numpy as np
import pytest
import shapely

from skywatch.base import edition, hexagons
from skywatch.base.errors import InputError
from skywatch.cluster import edits
from skywatch.cluster.registry import Change, Registry
from skywatch.core.coverage.grades import Coverage, Grade
from skywatch.formats.alerts import AreaEvent
from skywatch.formats.coverage import Gap, encode_coverage
from skywatch.formats.reports import Account, Place
from skywatch.formats.spells import Spell
from skywatch.live.airspace.chart import Charts
from skywatch.live.airspace.files import read_airspace
from skywatch.live.airspace.landmarks import aerodromes_within, place_in_words
from skywatch.live.gateway.reports.report import make_report
from tests.live.airspace.skies import NORTH, airspace, feature, written
from tests.live.delivery.outcomes import OPERATORS

HIGH = "<Hígh> A) @here"


def event_at(lat, lon, radius_km=60):
    times = {"issued": 480, "spoofed_from": 0, "spoofed_until": 480, "incident_count": 0}
    circle = {"struck_lat": lat, "struck_lon": lon, "struck_radius_km": radius_km}
    return AreaEvent(area_event="area-000001-1", state="opened", kind="jamming", **times, **circle)


def struck(number, lat, altitude_ft, operator="west"):
    spell = Spell(f"{number:06x}", "no_fix", 0, 60, operators=frozenset({operator}))
    spell.was_at(Place(0, lat, 5, 1, altitude_ft))
    return spell


@pytest.fixture
def registry(tmp_path):
    registry = Registry()
    registry.apply(Change(operators=OPERATORS))
    registry.apply(edits.put_airspace(registry, airspace(tmp_path)))
    return registry


def ids(names):
    return [each["id"] for each in names["airspace"]]


def test_an_event_names_what_it_touches_with_the_levels_that_were_struck(registry):
    spells = [struck(1, 50.4, 36_025), struck(2, 50.1, 31_000), struck(3, 49.9, 8000)]
    names = Charts(registry).current().event_names("west", event_at(50, 5), spells)
    assert [
        (it["id"], it["flights"], it["lowest_fl"], it["highest_fl"]) for it in names["airspace"]
    ] == [
        ("EBBU", 2, 310, 361),
        ("LFFF", 1, 80, 80),
        (HIGH, 2, 310, 361),
        ("Low", 0, None, None),
        ("UL607", 1, 360, 361),
    ]


def test_a_gap_leaves_out_what_lies_above_it(registry):
    def named(below_ft):
        extent = {"lat": 50.5, "lon": 5, "radius_km": 30, "area_km2": 1, "probes": {}}
        gap = Gap(gap="g", state="opened", issued=1, since=1, below_ft=below_ft, **extent)
        return ids(Charts(registry).current().gap_names("west", gap))

    assert named(10_000) == ["EBBU", "Low"]
    assert named(20_000) == ["EBBU", "Low", "UL607"]
    assert named(None) == ["EBBU", HIGH, "Low", "UL607"]


def test_a_gap_names_no_airspace_that_only_its_circle_touches(registry):
    def named(*grades):
        cells = hexagons.cells_at(np.array([51.5]), np.array([5.0]))
        lost = encode_coverage(Coverage(1.0, cells, np.array([grades], np.uint8)))
        extent = {"lat": 50.5, "lon": 5, "radius_km": 900, "area_km2": 1, "probes": {}}
        gap = Gap(gap="g", state="opened", issued=1, since=1, below_ft=None, lost=lost, **extent)
        return ids(Charts(registry).current().gap_names("west", gap))

    assert named(Grade.LOST, Grade.LOST, Grade.THIN, Grade.THIN) == ["EBBU", "Low"]
    assert named(*[Grade.LOST] * 4) == ["EBBU", HIGH, "Low"]


def test_the_notam_is_for_the_fir_of_the_operators_own_flights_and_keeps_names_plain(registry):
    spells = [struck(1, 50.4, 36_000), struck(2, 49.9, 8000, "east"), struck(3, 49.8, 9000, "east")]
    chart = Charts(registry).current()
    own, others = (
        make_report(event_at(50, 5, 100), spells, Account(""), name, chart)["notam"]
        for name in ("west", "east")
    )
    assert own.startswith("DRAFT, NOT ISSUED.\nQ) EBBU/QGWXX/") and "\nA) EBBU B)" in own
    assert "\nQ) LFFF/" in others
    text = " ".join(own.split())
    assert "SECTORS IN AREA: HIGH A HERE OBS FL360-FL360, LOW. ATS RTE IN AREA: UL607 OBS" in text
    assert "AD IN AREA: " in text and "EBCI" in text and text.count("A)") == 1


def test_an_operators_own_airspace_is_shown_to_nobody_else(registry, tmp_path):
    charts, path = Charts(registry), written(tmp_path, feature(NORTH, id="Ours"))
    assert "Ours" not in ids(charts.current().event_names("west", event_at(50, 5)))
    registry.apply(edits.put_airspace(registry, read_airspace(path, "sector", "west")))
    assert "Ours" in ids(charts.current().event_names("west", event_at(50, 5)))
    assert "Ours" not in ids(charts.current().event_names("east", event_at(50, 5)))
    with pytest.raises(InputError, match="no airspace with the id 'Ours'"):
        edits.remove_airspace(registry, ["Ours"], None)
    registry.apply(edits.remove_airspace(registry, ["Ours"], "west"))
    assert "Ours" not in ids(charts.current().event_names("west", event_at(50, 5)))


def test_airspace_across_the_antimeridian_is_found_from_both_sides(registry, tmp_path):
    area = feature(shapely.box(170, -20, 190, -10), id="NFFF", kind="fir")
    line = feature(shapely.LineString([(175, -15), (-175, -15)]), id="A1")
    parts = read_airspace(written(tmp_path, area, line), None, None)
    registry.apply(edits.put_airspace(registry, parts))
    chart = Charts(registry).current()
    found = [ids(chart.event_names("west", event_at(-15, lon))) for lon in (179.9, -177, 0)]
    assert found == [["NFFF", "A1"], ["NFFF", "A1"], []]


@pytest.mark.parametrize(
    ("wrong", "cause"),
    [
        (feature(NORTH, id="A"), "say with --kind"),
        (feature(NORTH, kind="fir"), "needs the property `id`"),
        (feature(NORTH, id="A", kind="tma"), "must be one of fir, sector, route"),
        (feature(NORTH, id="A", kind="route"), "must be a LineString"),
        (feature(NORTH, id="A", kind="fir", upper_fl=24_500), "must be a flight level"),
        (feature(NORTH, id="A", kind="fir", lower_fl=300, upper_fl=200), "must be below"),
        (feature({"type": "LineString", "coordinates": [[1, 2]]}, id="A"), "needs 2 or more"),
        (
            feature({"type": "LineString", "coordinates": [[1, 2], [1, 99]]}, id="A"),
            "off the globe",
        ),
    ],
)
def test_a_bad_feature_is_named_with_its_cause(tmp_path, wrong, cause):
    with pytest.raises(InputError, match=f"feature 1: .*{cause}"):
        read_airspace(written(tmp_path, wrong), None, None)


def test_too_much_airspace_is_refused_and_so_is_any_during_an_upgrade(
    registry, tmp_path, monkeypatch
):
    monkeypatch.setattr(edits, "MOST_AIRSPACE_BYTES", 100)
    with pytest.raises(InputError, match="simplify"):
        edits.put_airspace(registry, airspace(tmp_path))
    monkeypatch.setattr(edition, "in_force", 2)
    with pytest.raises(InputError, match="upgrade --finish"):
        edits.put_airspace(registry, [])


def test_landmarks():
    assert place_in_words(59.44, 24.75) == "over Tallinn"
    assert place_in_words(59.44, 24.25) == "15 NM west of Tallinn"
    assert place_in_words(-50, -130) is None
    assert [each["icao"] for each in aerodromes_within(59.44, 24.75, 20)] == ["EETN"]
