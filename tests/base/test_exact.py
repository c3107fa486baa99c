import math

from hypothesis import given, settings
from hypothesis import strategies as st
from pytest import approx

from skywatch.base import exact, geo

seeded = settings(derandomize=True, deadline=None)


@seeded
@given(st.floats(-1000, 1000))
def test_sine_and_cosine(degrees):
    radians = math.radians(degrees)
    assert exact.sin_cos(degrees) == approx((math.sin(radians), math.cos(radians)), abs=1e-10)


@seeded
@given(st.floats(-179.9, 179.9), st.floats(1e-3, 1e7))
def test_arctangent(degrees, radius):
    y, x = radius * math.sin(math.radians(degrees)), radius * math.cos(math.radians(degrees))
    assert exact.atan2_degrees(y, x) == approx(degrees, abs=1e-8)


@seeded
@given(st.floats(-600, 600))
def test_exponential_and_logarithm(x):
    assert exact.exp(x) == approx(math.exp(x), rel=1e-10)
    assert exact.log(math.exp(x)) == approx(x, abs=1e-10)


@seeded
@given(st.floats(-89.9, 89.9), st.floats(-179.9, 179.9), st.floats(-400, 20_000))
def test_a_point_returns_to_its_latitude_and_longitude(lat, lon, alt_m):
    assert geo.to_lat_lon(geo.to_point(lat, lon, alt_m)) == approx((lat, lon), abs=1e-6)


def test_the_ellipsoid_has_the_published_radii():
    assert geo.to_point(0, 0, 0) == approx((6_378_137, 0, 0), abs=1e-3)
    assert geo.to_point(90, 0, 0) == approx((0, 0, 6_356_752.314), abs=1e-3)
