"""Airspace as states have it, as public files write it, and at every latitude."""

import json
import re

import numpy as np
import pytest
import shapely

from skywatch.base.errors import InputError
from skywatch.base.outlines import circle
from skywatch.base.sphere import KM_PER_NM, course, travelled
from skywatch.cluster import edits
from skywatch.cluster.registry import Registry
from skywatch.formats.reports import Account, Place
from skywatch.formats.spells import Spell
from skywatch.live.airspace.chart import Charts
from skywatch.live.airspace.files import read_airspace
from skywatch.live.airspace.landmarks import aerodrome_named, aerodromes_within
from skywatch.live.gateway.reports.report import make_report
from tests.live.airspace.skies import NORTH, feature, written
from tests.live.airspace.test_chart import event_at


@pytest.fixture
def load(tmp_path):
    registry = Registry()
    charts = Charts(registry)

    def add(*features, kind="fir"):
        parts = read_airspace(written(tmp_path, *features), kind, None)
        registry.apply(edits.put_airspace(registry, parts))
        return charts.current()

    return add


def struck_at(places):
    spells = []
    for number, (lat, lon) in enumerate(places):
        spells.append(Spell(f"{number:06x}", "no_fix", 0, 60, operators=frozenset({"west"})))
        spells[-1].was_at(Place(0, float(lat), float(lon), 1, 30_000))
    return spells


def notam_of(chart, place, radius_km=1500):
    event = event_at(*place, radius_km)
    return make_report(event, struck_at([place]), Account(""), "west", chart)["notam"]


PLACES = {
    "UMKK": (54.8, 21.0),
    "UMMV": (53.9, 27.5),
    "ULLL": (59.8, 30.3),
    "EYVL": (55.2, 24.0),
    "VIDF": (28.5, 77.1),
    "VABF": (19.1, 73.5),
    "OPLR": (31.5, 73.4),
    "YMMM": (-37.7, 144.8),
    "YBBB": (-27.4, 152.1),
    "UTAA": (38.0, 58.4),
    "UTDD": (38.5, 68.8),
    "EGGX": (55.0, -12.5),
    "EGPX": (57.0, -4.0),
    "KZNY": (40.7, -74.0),
    "KZBW": (43.4, -71.0),
    "CZUL": (46.5, -74.0),
}


def box_round(lat, lon):
    return shapely.box(lon - 1, lat - 1, lon + 1, lat + 1)


@pytest.mark.parametrize("spelling", [{"id": "{}"}, {"name": "{} FIR"}, {"AV_AIRSPAC": "{}UIR"}])
@pytest.mark.parametrize(
    "codes", ["UMKK ULLL", "UMMV", "VIDF VABF", "YMMM YBBB", "UTAA", "EGGX EGPX", "KZNY KZBW"]
)
def test_a_notam_has_the_firs_of_one_state(load, codes, spelling):
    ((key, form),) = spelling.items()
    chart = load(*(feature(box_round(*at), **{key: form.format(n)}) for n, at in PLACES.items()))
    assert f"\nA) {codes} B)" in notam_of(chart, PLACES[codes[:4]])


def test_a_code_that_is_given_as_an_id_is_believed_wherever_it_lies(load):
    chart = load(*(feature(NORTH, id=code) for code in ("VABF", "VIDF", "VNSM")))
    assert "\nA) VABF VIDF B)" in notam_of(chart, (51, 5))


@pytest.mark.parametrize(
    ("name", "place"), [("Oslo", (60, 11)), ("RIGA FIR", (57, 24)), ("Kyiv UIR", (50, 30))]
)
def test_a_name_of_four_letters_is_not_taken_for_a_code(load, name, place):
    notam = notam_of(load(feature(box_round(*place), name=name)), place)
    assert "REPLACE XXXX WITH THE FIR.\nQ) XXXX/" in notam and "\nA) XXXX B)" in notam


@pytest.mark.parametrize(
    ("name", "plain"),
    [
        ("Bodø", "BODO"),
        ("Łódź", "LODZ"),
        ("Straße Süd", "STRASSE SUD"),
        ("Þórshöfn Ísafjörður", "THORSHOFN ISAFJORDUR"),
        ("Værøy", "VAEROY"),
        ("İzmir Çiğli", "IZMIR CIGLI"),
        ("X_1", "X 1"),
        ("Запад 2", "XXXX"),
        ("東京", "XXXX"),
    ],
)
def test_a_notam_keeps_a_sectors_name_or_asks_for_it(load, name, plain):
    notam = notam_of(load(feature(NORTH, name=name), kind="sector"), (51, 5), 50)
    assert f"SECTORS IN AREA: {plain} OBS" in " ".join(notam.split())
    assert ("IN LATIN LETTERS" in notam) == (plain == "XXXX")


def test_only_real_codes_are_named_and_any_may_be_a_waypoint():
    codes = [each["icao"] for each in aerodromes_within(47.6, 7.5, 100)]
    assert "LFSB" in codes and all(re.fullmatch("[A-Z]{4}", code) for code in codes)
    assert aerodrome_named("eeei")["lat"] == pytest.approx(59.26, abs=0.01)


def anywhere(random):
    """The poles and the antimeridian come up often."""
    lat = random.choice([random.uniform(-90, 90), random.choice([-1, 1]) * random.uniform(80, 90)])
    return lat, random.choice([random.uniform(-180, 180), 179.99])


@pytest.mark.parametrize("seed", range(40))
def test_a_route_is_10_nm_wide_to_each_side_anywhere(load, seed):
    random = np.random.default_rng(seed)
    start, heading, length_km = anywhere(random), random.uniform(0, 360), random.uniform(50, 900)
    end, on = (travelled(*start, heading, share * length_km) for share in (1, random.random() / 2))
    chart = load(feature(shapely.LineString([start[::-1], end[::-1]]), id="N1"))
    for away_nm, count in (9.5, 2), (10.5, 0):
        sides = [travelled(*on, course(*on, *end) + by, away_nm * KM_PER_NM) for by in (90, -90)]
        (route,) = chart.event_names("west", event_at(*on), struck_at(sides))["airspace"]
        assert route["flights"] == count


@pytest.mark.parametrize("seed", range(40))
def test_a_circle_holds_what_is_within_its_radius_anywhere(seed):
    random = np.random.default_rng(seed)
    centre, radius_km = anywhere(random), random.uniform(5, 1500)
    drawn = shapely.geometry.shape(circle(*centre, radius_km))
    assert drawn.is_valid and all(part.exterior.is_ccw for part in shapely.get_parts(drawn))
    for share in 0.3, 0.95, 1.05:
        lat, lon = travelled(*centre, np.arange(360), share * radius_km)
        assert (shapely.intersects_xy(drawn, lon, lat) == (share < 1)).all()


@pytest.mark.parametrize(
    ("properties", "levels"),
    [
        ({"lowerFL": 95, "upperFL": 245}, (95, 245)),
        ({"MIN_FLIGHT": 245, "MAX_FLIGHT": 999}, (245, None)),
        ({"lower FL": 2.5, "upper FL": "16.5"}, (2, 17)),
        ({"lower_fl": 0, "upper_fl": 95, "upperLimit": "9500 ft"}, (0, 95)),
    ],
)
def test_levels_are_read_however_they_are_spelled(tmp_path, properties, levels):
    path = tmp_path / "one.json"
    path.write_text(json.dumps(feature(NORTH, id="A", **properties)))
    (part,) = read_airspace(path, "sector", None)
    assert (part.lower_fl, part.upper_fl) == levels


@pytest.mark.parametrize("key", ["lowerLimit", "upper", "Ceiling"])
def test_levels_in_an_unknown_unit_are_refused_and_not_passed_over(load, key):
    with pytest.raises(InputError, match=f"give `{key.lower()}` in flight levels"):
        load(feature(NORTH, id="A", **{key: 500}))


def test_airspace_that_is_loaded_again_is_known_only_as_it_now_is(load):
    chart = load(*(feature(box_round(*PLACES[code]), id=code) for code in ("UMKK", "ULLL")))
    assert "A) UMKK ULLL B)" in notam_of(chart, PLACES["UMKK"], 900)
    chart = load(feature(box_round(61.7, 50.8), id="ULLL"))
    assert "A) UMKK B)" in notam_of(chart, PLACES["UMKK"], 900)
