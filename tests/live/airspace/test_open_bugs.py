"""Where real airspace is not yet as we name it. See journal/bugs/."""

import pytest
import shapely

from skywatch.base.outlines import circle
from skywatch.base.sphere import travelled
from skywatch.cluster import edits
from skywatch.cluster.registry import Change, Registry
from skywatch.live.airspace.chart import Charts
from skywatch.live.airspace.files import read_airspace
from skywatch.live.gateway.reports import notam
from tests.live.airspace.skies import feature, written
from tests.live.airspace.test_chart import event_at, struck
from tests.live.delivery.outcomes import operator
from tests.live.delivery.test_open_spells import still_open


@still_open("notam-takes-state-from-two-letters")
@pytest.mark.parametrize("firs", [("UMKK", "UMMV"), ("VIDF", "VABF")])
def test_a_notam_has_the_firs_of_one_state(firs):
    named = notam._fir_codes([{"id": each, "kind": "fir"} for each in firs], firs[0])
    assert named == (["UMKK"] if "UMKK" in firs else [*firs])


@still_open("notam-mangles-sector-names")
def test_a_notam_keeps_every_letter_of_a_sectors_name():
    assert notam._with_levels({"id": "Bodø", "lowest_fl": None}) == "BODO"


@still_open("route-narrows-in-the-north")
def test_a_flight_6_nm_from_a_northern_route_counts_for_it(tmp_path):
    registry, route = Registry(), feature(shapely.LineString([(5.28, 68), (5.28, 70)]), id="N1")
    registry.apply(Change(operators=[operator("west", 0, 60, 10, 75)]))
    parts = read_airspace(written(tmp_path, route), None, None)
    registry.apply(edits.put_airspace(registry, parts))
    names = Charts(registry).current().event_names("west", event_at(69, 5), [struck(1, 69, 30_000)])
    assert [each["flights"] for each in names["airspace"]] == [1]


@still_open("route-narrows-in-the-north")
def test_a_circle_near_the_pole_holds_all_that_is_within_its_radius():
    drawn = shapely.geometry.shape(circle(87, 0, 600))
    inside = [travelled(87, 0, course, 570) for course in range(0, 360, 10)]
    assert all(shapely.intersects_xy(drawn, lon, lat) for lat, lon in inside)
