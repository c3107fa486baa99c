"""Worlds in which the fingerprint cannot be right about every aircraft, and must stay safe."""

from functools import cache

import numpy as np
import pytest

from benchmarks.fingerprint_odds import dragged, shaded, shifted
from tests.support import skies as h


@pytest.mark.parametrize("seed", [101, 6000])
def test_at_most_1_in_10000_is_clean_100_km_out_though_every_link_is_shadowed_for_good(seed):
    sky = h.Sky(seed, 300)
    sky.add_receivers(30, 300)
    sky.remove_clocks()
    honest, victims = sky.add_traffic(50, 280, shadow_db=4), sky.add_traffic(25, 250, shadow_db=4)
    for victim in victims:
        bearing, km = sky.random.uniform(0, 2 * np.pi), sky.random.uniform(101, 112)
        victim.claim = h.shifted(victim.course, h.step(km * np.cos(bearing), km * np.sin(bearing)))
    result = h.score(sky)
    h.require_working(result, honest, share=0.11)
    spoofed = [row for row in result.of(*victims) if row["sent"].error_km >= 100]
    assert 10_000 * len(h.clean(spoofed)) <= len(spoofed)
    stated = {
        (row["basis"], row["resolution_km"]) for row in h.clean(result.verdicts + result.late)
    }
    assert stated == {("fingerprint", 50)}


def test_at_most_1_in_10000_is_clean_once_dragged_100_km_out():
    sky = dragged(7000, 2)
    sky.remove_clocks()
    far = [row for row in h.score(sky).verdicts if row["sent"].error_km >= 100]
    assert len(far) > 5000 and 10_000 * len(h.clean(far)) <= len(far)


@pytest.mark.parametrize(("seed", "half_km"), [(2, 60), (4, 250)], ids=["city", "region"])
def test_antennas_that_are_all_shaded_on_one_side_open_no_incident(seed, half_km):
    sky = shaded(seed, 12, half_km, victims=0)
    sky.remove_clocks()
    result = h.score(sky)
    h.require_working(result, sky.flights, share=0.05)
    assert not result.alerts


UNLEARNED = pytest.mark.xfail(reason="shaded-antennas-convict", strict=True, raises=AssertionError)


@pytest.mark.parametrize("seed", [203, pytest.param(219, marks=UNLEARNED), 220])
def test_nor_do_those_in_a_very_deep_shade(seed):
    sky = shaded(seed, 20)
    sky.remove_clocks()
    assert not h.score(sky).alerts_of(*(each for each in sky.flights if not each.claim))


@pytest.mark.parametrize("world", [(8, 12, 60, 200), (116, 12, 60, 200), (107, 20, 120, 105)])
def test_an_aircraft_in_a_shade_does_not_pass_for_a_far_one_nor_the_reverse(world):
    sky = shaded(*world)
    sky.remove_clocks()
    far = [row for row in h.score(sky).verdicts if row["sent"].error_km >= 100]
    assert len(far) > 5000 and not h.clean(far)


def test_transmitters_up_to_22_db_weak_open_no_incident():
    sky = h.Sky(5, 400)
    sky.add_receivers(30, 150)
    sky.remove_clocks()
    sky.add_traffic(40, 200)
    random, weak = sky.random, []
    for _ in range(60):
        course = h.wandering(random, *random.uniform(-130, 130, 2), random.uniform(50, 120), 400)
        alt_m, power_db = random.uniform(1000, 9000), -random.uniform(10, 22)
        weak.append(sky.add_flight(course, alt_m=alt_m, power_db=power_db))
    result = h.score(sky)
    assert len(result.of(*weak)) > 5000 and not result.alerts_of(*weak)


@cache
def entering_200_km_out(seed):
    """The kinds of the spoofed verdicts, and the aircraft that are not alerted in 30 s."""
    sky = h.Sky(seed, 200)
    sky.add_receivers(30, 400)
    sky.remove_clocks()
    honest, victims = sky.add_traffic(70, 380), sky.add_traffic(30, 350, start=90)
    for victim in victims:
        bearing = sky.random.uniform(0, 7)
        victim.claim = h.shifted(
            victim.course, h.step(200 * np.cos(bearing), 200 * np.sin(bearing))
        )
    result = h.score(sky)
    h.require_working(result, honest, share=0.34)
    in_time = {alert["aircraft"] for alert in result.opened() if alert["issued"] < sky.epoch + 120}
    kinds = [row["verdict"] for row in result.of(*victims)]
    return kinds, {victim.name for victim in victims} - in_time


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_the_few_aircraft_that_are_slow_to_be_alerted_are_never_clean(seed):
    kinds, unalerted = entering_200_km_out(seed)
    assert len(kinds) > 5000 and "clean" not in kinds
    assert len(unalerted) <= 2


MISSED = pytest.mark.xfail(reason="spoofs-missed", strict=True, raises=AssertionError)


@pytest.mark.parametrize("seed", [pytest.param(1, marks=MISSED), 2, 3])
def test_every_aircraft_that_enters_200_km_out_is_alerted_in_30_s(seed):
    assert not entering_200_km_out(seed)[1]


def strip_of_mirrors(seed, shadow_db):
    """The result, the honest aircraft, and those that claim their own mirror images."""
    sky = h.Sky(seed, 300)
    for _ in range(20):
        sky.add_receiver(*sky.random.uniform((-30, -300), (30, 300)))
    honest = sky.add_traffic(60, 200, shadow_db=shadow_db)
    victims = sky.add_traffic(25, 200, shadow_db=shadow_db)
    for victim in victims:
        victim.claim = lambda t, course=victim.course: (-course(t)[0], course(t)[1])
    sky.remove_clocks()
    return h.score(sky), honest, victims


def mirrored_across_a_strip(seed, shadow_db):
    result, honest, victims = strip_of_mirrors(seed, shadow_db)
    h.require_working(result, honest, share=0.1 if shadow_db < 4 else 0.08)
    return result.of(*victims)


@pytest.mark.xfail(reason="far-image-is-clean", strict=True, raises=AssertionError)
def test_a_tenth_of_honest_messages_are_clean_in_a_strip_with_deep_shadows():
    result, honest, _ = strip_of_mirrors(2005, 4)
    verdicts = result.of(*honest)
    assert len(h.clean(verdicts)) >= 0.1 * len(verdicts) > 0


def test_at_most_1_in_20_mirror_images_between_the_rings_is_clean():
    between = [row for row in mirrored_across_a_strip(7, 0) if 50 <= row["sent"].error_km < 100]
    assert 20 * len(h.clean(between)) < len(between)


@pytest.mark.parametrize(("seed", "shadow_db"), [(8, 0), (12, 2), (14, 2), (74, 2), (2005, 4)])
def test_mirror_images_100_km_out_are_not_clean(seed, shadow_db):
    far = [row for row in mirrored_across_a_strip(seed, shadow_db) if row["sent"].error_km >= 100]
    assert len(far) > 5000 and not h.clean(far)


@pytest.mark.parametrize("queued_s", [1.2, 3])
def test_lines_that_always_drop_most_frames_mislead_nobody(queued_s):
    sky = shifted(1, 2)
    sky.remove_clocks()
    for receiver in sky.receivers[:10]:
        receiver.delay_s, receiver.dropped = queued_s, 0.6
    result, honest = h.score(sky), [flight for flight in sky.flights if not flight.claim]
    h.require_working(result, honest, share=0.1)
    far = [row for row in result.verdicts if row["sent"].error_km >= 100]
    assert len(far) > 5000 and not h.clean(far) and not result.alerts_of(*honest)


def flushing(seed, flush_s):
    sky = h.Sky(seed, 80)
    for receiver in sky.add_receivers(20, 150):
        receiver.flush_s, receiver.has_clock = flush_s, False
    sky.add_traffic(250, 250)
    return sky


def test_busy_feeds_that_are_all_written_every_2_s_open_no_incident():
    assert not any(h.score(flushing(seed, 2)).alerts for seed in (1, 2, 3))


@pytest.mark.parametrize("flush_s", [0.5, 2, 3])
def test_but_they_alert_most_spoofs_that_enter_200_km_out(flush_s):
    sky = flushing(1, flush_s)
    for number in range(20):
        course = h.straight(*sky.random.uniform(-100, 100, 2), 18 * number, 200, 40)
        claim = h.shifted(course, h.step(200, 0))
        sky.flights.append(h.Flight(0x700000 + number, course, claim=claim, start=40))
    assert len(h.score(sky).opened()) >= 12


@pytest.mark.parametrize(
    "flush_s",
    [
        0,
        pytest.param(
            0.3,
            marks=pytest.mark.xfail(reason="flicker-missed", strict=True, raises=AssertionError),
        ),
    ],
)
def test_every_well_heard_spoof_of_one_second_in_four_is_alerted(flush_s):
    for seed in 1, 2, 3:
        sky = h.Sky(seed, 60)
        for receiver in sky.add_receivers(12, 250):
            receiver.flush_s, receiver.has_clock = flush_s, False
        for flight in sky.add_traffic(20, 200):
            flight.claim = h.shifted(flight.course, lambda t: (0, 20 * ((t > 30) & (t % 4 < 1))))
        assert len(h.score(sky).opened()) == 20
