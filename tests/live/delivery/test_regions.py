import contextlib
import json
import tracemalloc

import numpy as np
import pytest
import shapely

from skywatch.base.errors import InputError
from skywatch.base.packing import pack, unpack
from skywatch.cluster.registry import FORMAT, Change, Operator, pack_region
from skywatch.core.engine.outcome import LOST
from skywatch.formats.regions import region_json, region_polygons
from skywatch.live.delivery import operators
from skywatch.live.delivery.regions import Regions
from tests.live.delivery.outcomes import EAST, NOWHERE, OPERATORS, WEST, outcome, verdict


def ring(west, south, east, north):
    return [[west, south], [east, south], [east, north], [west, north], [west, south]]


def feature(name, *polygons):
    geometry = {"type": "MultiPolygon", "coordinates": polygons}
    return {"type": "Feature", "properties": {"id": name}, "geometry": geometry}


@pytest.fixture
def read(tmp_path):
    def read(*features, encoding="utf-8"):
        path = tmp_path / "operators.geojson"
        path.write_text(json.dumps({"type": "FeatureCollection", "features": features}), encoding)
        return Regions.read(path)

    return read


def sent_to(regions, lon, lat):
    return regions.route(outcome([verdict(1, (lat, lon))])).verdicts.operators


def test_overlaps_holes_and_unowned_airspace(read):
    regions = read(
        feature("a", [ring(0, 0, 10, 10), ring(2, 2, 4, 4)]), feature(7, [ring(8, 0, 20, 10)])
    )
    found = [sent_to(regions, *at) for at in [(1, 1), (3, 3), (9, 5), (15, 5), (30, 5)]]
    assert found == [["a"], [], ["a", "7"], ["7"], []]


@pytest.mark.parametrize(
    "polygons",
    [
        [[ring(170, -10, 180, 10)], [ring(-180, -10, -170, 10)]],
        [[ring(170, -10, -170, 10)]],
        [[ring(170, -10, -170, 10)[::-1]]],
        [[ring(170, -10, 190, 10)]],
        [[ring(-190, -10, -170, 10)]],
        [[[[x, -10] for x in (170, 180, -180, -170)] + [[x, 10] for x in (-170, -180, 180, 170)]]],
    ],
)
def test_every_way_of_crossing_the_antimeridian(read, polygons):
    regions = read(feature("pacific", *polygons))
    inside = [lon for lon in (165, 175, 180, -180, -175, -165, 0) if sent_to(regions, lon, 0)]
    assert inside == [175, 180, -180, -175]


def test_a_hole_across_the_antimeridian(read):
    regions = read(feature("pacific", [ring(170, -10, -170, 10), ring(-178, -2, 178, 2)]))
    assert [lon for lon in (175, 179, -179, -175) if sent_to(regions, lon, 0)] == [175, -175]


@pytest.mark.parametrize("winding", [1, -1], ids=["anticlockwise", "clockwise"])
@pytest.mark.parametrize(
    ("bounds", "inside", "outside"),
    [
        ((-180, -90, 180, 90), [0, 179, -179], []),
        ((0, -90, 360, 90), [0, 179, -90], []),
        ((-179, -85, 179, 85), [0, 170, -170], [180]),
        ((-179.9, -20, 179.9, 20), [0, 170, -170], [180]),
        ((100, -60, 290, 60), [110, 180, -80], [10, -60]),
        ((-260, -60, -70, 60), [110, 180, -80], [10, -60]),
        ((165, -30, -165, 30), [170, 180, -170], [10, 140]),
        ((350, -10, 10, 10), [0, -5], [180, 20]),
    ],
)
def test_a_wide_box_is_the_same_whichever_way_it_winds(read, bounds, inside, outside, winding):
    regions = read(feature("wide", [ring(*bounds)[::winding]]))
    assert [lon for lon in inside + outside if sent_to(regions, lon, 0)] == inside


@pytest.mark.parametrize(
    "bounds", [(-130, -9, 60, 70), (-131, -60, 75, 0), (-169, 41, 27, 82), (-170, -50, 170, 50)]
)
def test_a_wide_box_with_the_bytes_of_a_pacific_one_is_refused(read, bounds):
    west, south, east, north = bounds
    for box in ring(*bounds), ring(east, south, west, north):
        for doubtful in box, box[::-1]:
            with pytest.raises(InputError, match=f"longitudes {west} and {east} could go either"):
                read(feature("wide", [doubtful]))


def test_a_box_round_nearly_all_the_world_is_read_as_written_only_if_it_winds_so_too(read):
    regions = read(feature("wide", [ring(-170, -60, 170, 75)]))
    lons = -169, 0, 169, 171, 180, -171
    assert [bool(sent_to(regions, lon, 74)) for lon in lons] == [True] * 3 + [False] * 3
    for doubtful in ring(170, -60, -170, 75), ring(-170, -60, 170, 75)[::-1]:
        with pytest.raises(InputError, match="longitudes -170 and 170 could go either way"):
            read(feature("pacific", [doubtful]))


def test_an_edge_that_could_go_either_way_is_refused_with_its_cure(read):
    def with_middle(lon):
        return [[-120, -60], [lon, -60], [120, -60], [120, 60], [lon, 60], [-120, 60]]

    for sure, inside in (with_middle(0), 0), (with_middle(180), 180), (ring(170, 0, -170, 9), 180):
        regions = read(feature("sure", [sure]))
        assert [lon for lon in (0, 180) if sent_to(regions, lon, 5)] == [inside]
    assert sent_to(read(feature("pacific", [ring(150, -60, -150, 60)])), 180, 0) == ["pacific"]
    for west, east, winding in [(-120, 120, 1), (-120, 120, -1), (-70, 120, -1), (-150, 150, 1)]:
        with pytest.raises(InputError, match=f"longitudes {west} and {east} could go either way"):
            read(feature("wide", [ring(west, -60, east, 60)[::winding]]))


@pytest.mark.parametrize("row", [0, "0"])
def test_a_rows_number_is_not_taken_for_an_operators_name(read, row):
    unnamed = feature("a", [ring(0, 0, 1, 1)]) | {"properties": {"name": "north"}}
    assert sent_to(read(unnamed | {"id": "north"}), 0.5, 0.5) == ["north"]
    with pytest.raises(InputError, match="needs the property `id`"):
        read(unnamed | {"id": row})


def test_a_limit_that_is_text_is_refused_as_such(read):
    operator = feature("a", [ring(0, 0, 1, 1)]) | {
        "properties": {"id": "a", "resolution_km": "2.5"}
    }
    with pytest.raises(InputError, match="must be a number without quotes, not the text"):
        read(operator)


def test_a_region_is_read_in_pieces_and_comes_out_whole():
    outer, hole = (shapely.Point(10, 50).buffer(r, quad_segs=1200) for r in (5, 1))
    for shape in (outer - hole, shapely.MultiPolygon([outer - hole, shapely.box(0, 0, 1, 1)])):
        geometry = json.loads(shapely.to_geojson(shape))
        assert json.loads(region_json(pack_region(geometry))) == geometry
        assert [*region_polygons(pack_region(geometry))] == [*shapely.get_parts(shape)]


def test_a_detailed_region_stays_small_in_the_registry():
    circle = shapely.Point(10, 50).buffer(5, quad_segs=12_500).__geo_interface__
    entry = pack(FORMAT, {"operators": [{"id": "a", "region": circle}]})
    tracemalloc.start()
    change = unpack(FORMAT, entry, Change)
    held, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert held < 25 * 50_000
    assert sent_to(Regions(change.operators), 10, 50) == ["a"]


def test_a_file_beyond_the_limits_is_refused(read, tmp_path, monkeypatch):
    monkeypatch.setattr(operators, "MAX_VERTICES", 9)
    with pytest.raises(InputError, match="10 vertices; simplify them to 9"):
        read(feature("a", [ring(0, 0, 1, 1)]), feature("b", [ring(0, 0, 1, 1)]))
    (tmp_path / "deep").write_text("[" * 100_000)
    with pytest.raises(InputError, match="not JSON"):
        Regions.read(tmp_path / "deep")


def test_a_ring_round_the_pole(read):
    regions = read(feature("arctic", [[[0, 80], [120, 80], [-120, 80], [0, 80]]]))
    assert [bool(sent_to(regions, 170, lat)) for lat in (85, 75)] == [True, False]


def test_a_file_with_a_byte_order_mark_and_a_region_in_two_features(read):
    parts = feature("a", [ring(0, 0, 1, 1)]), feature("a", [ring(5, 0, 6, 1)])
    regions = read(*parts, encoding="utf-8-sig")
    assert sent_to(regions, 0.5, 0.5) == sent_to(regions, 5.5, 0.5) == ["a"]


@pytest.mark.parametrize(
    ("bad", "cause"),
    [
        (feature(None, [ring(0, 0, 1, 1)]), "property `id`"),
        (feature("b", [ring(10, 100, 20, 110)]), "off the globe"),
        (feature("b", [[[0, 0], [1, 1]]]), "no area|3 or more"),
        (feature("b", [[0, 0], [1, 1]]), "3 or more"),
        ({**feature("b"), "geometry": {"type": "Point", "coordinates": [0, 0]}}, "not Point"),
    ],
)
def test_errors_name_the_feature_and_the_cause(read, bad, cause):
    with pytest.raises(InputError, match=f"operators.geojson: feature 2: .*({cause})"):
        read(feature("a", [ring(0, 0, 1, 1)]), bad)


def test_a_suspect_goes_once_to_where_it_claims_to_be_and_where_it_is_heard():
    rows = [
        verdict(1, WEST, heard=EAST),
        verdict(2, WEST, heard=WEST),
        verdict(3, NOWHERE, heard=EAST),
        verdict(4, (np.nan, np.nan)),
    ]
    recipients = Regions(OPERATORS).route(outcome(rows)).verdicts
    assert recipients.of("west").tolist() == [0, 1]
    assert recipients.of("east").tolist() == [0, 2]
    assert Regions([]).route(outcome(rows)).verdicts.operators == []


def test_many_regions_agree_with_testing_each_in_turn():
    rng = np.random.default_rng(1)
    shapes = shapely.buffer(shapely.points(rng.uniform(-40, 40, (200, 2))), rng.uniform(1, 8, 200))
    regions = Regions(
        [Operator(str(i), pack_region(shape.__geo_interface__)) for i, shape in enumerate(shapes)]
    )
    table = np.zeros(3000, LOST)
    table["route_lon"], table["route_lat"] = rng.uniform(-50, 50, (2, 3000))
    table["route_true_lat"] = np.nan
    recipients = regions.recipients(table)
    for index, shape in enumerate(shapes):
        inside = shapely.intersects_xy(shape, table["route_lon"], table["route_lat"])
        assert recipients.of(str(index)).tolist() == np.flatnonzero(inside).tolist()


def test_a_pacific_box_that_is_typed_clockwise_is_not_taken_for_the_rest_of_the_world(read):
    with contextlib.suppress(InputError):
        assert sent_to(read(feature("pacific", [ring(75, -60, -131, 0)[::-1]])), 175, -37)
