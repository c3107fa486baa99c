"""Clocks that few aircraft teach, through the whole pipeline."""

import numpy as np
import pytest

from tests.support import skies as h


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_among_two_honest_aircraft_one_that_enters_200_km_out_is_alerted(seed):
    sky = h.Sky(seed, 150)
    sky.add_receivers(10, 150)
    sky.add_traffic(2, 80)
    (victim,) = sky.add_traffic(1, 80, start=120)
    victim.claim = h.shifted(victim.course, h.step(200, 0))
    result = h.score(sky)
    assert {alert["aircraft"] for alert in result.alerts} == {result.of(victim)[0]["aircraft"]}
    assert "confirmed" in {alert["confidence"] for alert in result.alerts}


def dragged_teachers(seed, receivers, dragged, drag_m_s):
    """Two aircraft teach the clocks. An honest one joins them once they are kilometres out."""
    sky = h.Sky(seed, 300)
    sky.add_receivers(receivers, 100)
    for flight in sky.add_traffic(2, 80)[:dragged]:
        drag = lambda t: (drag_m_s / 1e3 * np.maximum(t - 40, 0), 0 * t)  # noqa: E731
        flight.claim = h.shifted(flight.course, drag)
    return sky, *sky.add_traffic(1, 80, start=240)


@pytest.mark.parametrize(("receivers", "dragged"), [(3, 1), (3, 2), (8, 2)])
def test_two_teachers_that_are_dragged_off_convict_no_honest_newcomer(receivers, dragged):
    sky, newcomer = dragged_teachers(1, receivers, dragged, 10)
    result = h.score(sky)
    assert result.of(newcomer) and not result.alerts_of(newcomer)
