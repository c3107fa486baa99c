import json

import pytest

from skywatch.base.sphere import apart_km, course, travelled
from skywatch.client import Event
from skywatch.client.sbs import MAX_AGE_S, TruePositions

NOW = 1_800_000_000.0
POINT = {
    "aircraft": "00a1fa",
    "callsign": "DLH4AB",
    "time": NOW - 2,
    "lat": 0.0,
    "lon": 179.999,
    "ground_speed_kt": 450.0,
    "track_deg": 90.0,
    "altitude_ft": 36_000,
}


def event(kind, data):
    return Event(kind, "1", json.dumps(data).encode())


def told(*points):
    positions = TruePositions()
    positions.take(event("tracks", points), 50.0)
    assert positions.lines(50.0) == b""  # the cluster's time is not known yet
    positions.take(event("status", {"time": NOW}), 50.0)
    return positions


def test_a_point_is_carried_on_to_the_present_across_the_antimeridian():
    assert told(POINT).lines(50.0) == (
        b"MSG,3,1,1,00A1FA,1,,,2027/01/15,08:00:00.000,DLH4AB,36000,450,90,"
        b"0.00000,-179.99684,,,,,,\r\n"
    )


def test_what_is_unknown_is_left_empty_and_the_point_stays_put():
    unknown = dict.fromkeys(["callsign", "ground_speed_kt", "track_deg", "altitude_ft"])
    fields = told(POINT | unknown).lines(51.0).decode().split(",")
    assert len(fields) == 22 and fields[10:16] == ["", "", "", "", "0.00000", "179.99900"]


def test_only_the_newest_point_is_sent_and_not_once_it_is_old():
    positions = told(POINT | {"lat": 9.0, "time": NOW - 3}, POINT)
    (line,) = positions.lines(50.0).splitlines()
    assert b",0.00000," in line
    assert positions.lines(48.0 + MAX_AGE_S) == b""


@pytest.mark.parametrize("start", [(0, 0), (60, 179.5), (-89.5, 10), (35, -120)])
@pytest.mark.parametrize("bearing", [10, 100, 250])
def test_the_sphere_agrees_with_itself(start, bearing):
    end = travelled(*start, bearing, 700.0)
    assert (apart_km(*start, *end), course(*start, *end)) == pytest.approx((700, bearing))


def test_a_minute_of_latitude_is_a_nautical_mile():
    assert apart_km(50, 8, 50 + 1 / 60, 8) == pytest.approx(1.852, rel=0.002)
