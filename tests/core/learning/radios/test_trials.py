"""Sites that were written with a slip, and spoofs that make sound sites look so."""

import numpy as np
import pytest

from tests.support import skies as h

UNSEATS = pytest.mark.xfail(reason="early-spoof-unseats-sites", strict=True, raises=AssertionError)


def early_spoof(centre, offset_km, honest=8, early=5, half_km=40, seed=1):
    """Forty aircraft fly on one side. Those that are not `early` are spoofed within a minute."""
    sky = h.Sky(seed, 80, *centre)
    sky.add_receivers(16, half_km)
    middle = 165 * np.array(offset_km) / np.hypot(*offset_km)
    for _ in range(40):
        east, north = sky.random.uniform(middle - 100, middle + 100)
        sky.add_flight(h.straight(east, north, sky.random.uniform(0, 360), 230, 50))
    for number, flight in enumerate(sky.flights[honest:]):
        start_s = sky.random.uniform(0, 60) if number >= early else -1.0
        flight.claim = h.shifted(flight.course, h.step(*offset_km, start_s))
    return sky


def assert_all_alerted(sky, *options):
    result = h.score(sky, *options)
    spoofed = {flight.name for flight in sky.flights if flight.claim}
    assert {alert["aircraft"] for alert in result.opened()} == spoofed
    assert "set aside" not in result.output
    assert not h.clean([row for row in result.verdicts if row["sent"].error_km > 100])
    return result.opened()


@pytest.mark.parametrize(
    "world",
    [
        ((51.0, 1.0), (-400, 0)),
        ((51.0, 2.6), (-400, 0)),
        ((51.0, 2.6), (-400, 0), 0, 40),
        ((51.0, 10.0), (-1400, 0), 4, 40),
        ((2.0, 30.0), (0, -450)),
        ((33.0, 35.0), (-300, 350)),
        ((51.0, 15.0), (-2100, 0), 0, 40),
        ((10.0, 30.0), (0, -2300), 0, 40),
        ((33.0, 35.0), (-300, 350), 4, 40, 15),
    ],
    ids=["close", "mirrored", "all", "far", "equator", "swapped", "farther", "far-south", "town"],
)
def test_a_spoof_that_is_under_way_at_the_start_unseats_no_site(world):
    assert_all_alerted(early_spoof(*world))


@pytest.mark.parametrize(
    "world",
    [
        ((51.0, 2.6), (-400, 0)),
        ((33.0, 35.0), (-300, 350)),
        ((51.0, 15.0), (-2100, 0), 0, 40, 120),
        ((33.0, 35.0), (-300, 350), 4, 40, 120, 3005),
        ((51.0, 15.0), (-2100, 0), 0, 40),
        ((51.0, 6.0), (-800, 0), 0, 40),
        pytest.param(((33.0, 35.0), (-300, 350), 8, 5, 5), marks=UNSEATS),
    ],
    ids=["mirrored", "swapped", "far", "in-reach-of-two", "far-from-a-close-group", "all", "town"],
)
def test_nor_does_it_without_clocks(world):
    sky = early_spoof(*world)
    sky.remove_clocks()
    assert_all_alerted(sky)


@pytest.mark.parametrize("far", [True, False])
def test_sites_that_such_a_spoof_does_unseat_are_named_and_call_no_false_claim_clean(far):
    world = ((51.0, 15.0), (-2100, 0), 0, 40, 5) if far else ((33.0, 35.0), (-300, 350), 8, 5, 5)
    sky = early_spoof(*world)
    sky.remove_clocks()
    result = h.score(sky)
    assert "16 of 16 receivers set aside" in " ".join(result.output.split())
    false = [row for row in result.verdicts if row["sent"].error_km > 100]
    assert false and not h.clean(false)


def test_a_spoof_that_mirrors_all_traffic_as_a_lost_sign_would_is_never_clean():
    """Honest aircraft at 15 W, over sites there that lack their sign, give the same receptions."""
    sky = h.Sky(1, 40, 51.0, 15.0)
    sky.add_receivers(16, 40)
    greenwich_km = -15.0 * h.KM_PER_DEGREE * np.cos(np.radians(51.0))
    for flight in sky.add_traffic(20, 100):
        flight.claim = lambda t, at=flight.course: (2 * greenwich_km - at(t)[0], at(t)[1])
    result = h.score(sky)
    assert "16 of 16 receivers set aside" in " ".join(result.output.split())
    assert result.verdicts and not h.clean(result.verdicts)


def test_a_site_that_was_saved_as_trusted_stays_settled_after_a_restart(tmp_path):
    """From no model and with no clocks, this spoof unseats every site until levels clear it."""
    world, model = ((51.0, 15.0), (-2100, 0)), str(tmp_path / "model")
    h.score(early_spoof(*world, honest=40), "--save-model", model)
    sky = early_spoof(*world, honest=0, early=40)
    sky.epoch += 1000
    sky.remove_clocks()
    opened = assert_all_alerted(sky, "--model", model)
    assert np.median([alert["issued"] for alert in opened]) < sky.epoch + 10


def slipped(centre, count, half_km):
    """Sites west of Greenwich lack their sign, and the others are swapped."""
    sky = h.Sky(1, 60, *centre)
    for rx in sky.add_receivers(count, half_km):
        rx.listed = (rx.lat, abs(rx.lon)) if centre[1] < 0 else (rx.lon, rx.lat)
    sky.add_traffic(70, 250)
    return sky


def assert_named(sky, cause):
    result, wrong = h.score(sky), sum(bool(rx.listed) for rx in sky.receivers)
    output = " ".join(result.output.split())
    assert not result.opened()
    assert f"{wrong} of {len(sky.receivers)} receivers set aside (rx0," in output
    assert cause in output


@pytest.mark.parametrize(
    ("centre", "cause"), [((52.0, -1.3), "wrong sign"), ((30.0, 31.6), "swapped")]
)
def test_a_list_of_near_images_is_named_and_accuses_nobody(centre, cause):
    assert_named(slipped(centre, 20, 60), cause)


@pytest.mark.parametrize(
    ("centre", "cause"),
    [((52.0, -4.0), "wrong sign"), ((52.0, -1.3), "wrong sign"), ((30.0, 31.6), "swapped")],
)
def test_without_clocks_their_levels_name_them(centre, cause):
    sky = slipped(centre, 20, 60)
    sky.remove_clocks()
    result = h.score(sky)
    assert not result.alerts and cause in " ".join(result.output.split())


@pytest.mark.parametrize("count", [4, 12])
def test_reach_names_them_where_too_few_aircraft_fly_for_levels_to(count):
    sky = slipped((52.0, -6.0), count, 60)
    del sky.flights[10:]
    sky.remove_clocks()
    assert_named(sky, "wrong sign")


def test_thin_traffic_that_is_partly_in_reach_of_the_listed_sites_is_not_accused():
    sky = slipped((52.0, -4.0), 12, 60)
    del sky.flights[10:]
    sky.remove_clocks()
    assert not h.score(sky).opened()


def test_sound_sites_whose_traffic_is_all_over_their_images_stay_in_use_without_clocks():
    sky = early_spoof((51.0, 1.2), (-400, 0), honest=40)
    sky.remove_clocks()
    assert_all_alerted(sky)


@pytest.mark.parametrize("count", [3, 6])
def test_a_few_near_images_are_named_and_their_sound_neighbours_are_not(count):
    sky = slipped((52.0, -1.7), count, 25)
    for east, north in sky.random.uniform(-60, 60, (10, 2)):
        sky.add_receiver(east + 200, north)
    assert_named(sky, "wrong sign")


@pytest.mark.parametrize("fault", ["noise", "rate"])
def test_clocks_that_fit_no_site_do_not_clear_a_swapped_list(fault):
    sky = slipped((30.0, 36.0), 20, 60)
    for rx in sky.receivers:
        if fault == "noise":
            rx.noise_ns = 5000
        else:
            rx.clock_fault = lambda t: t * 2 / 3  # 20 MHz
    assert_named(sky, "swapped")


def test_nor_does_a_spoof_of_a_third_of_the_aircraft():
    sky = slipped((30.0, 36.0), 20, 60)
    for flight in sky.flights[:25]:
        flight.claim = h.shifted(flight.course, h.step(30, 30))
    assert_named(sky, "swapped")


def test_a_swapped_list_accuses_no_honest_aircraft_though_most_are_spoofed():
    sky = slipped((30.0, 36.0), 20, 60)
    for flight in sky.flights[:45]:
        flight.claim = h.shifted(flight.course, h.step(30, 30))
    alerted = {alert["aircraft"] for alert in h.score(sky).opened()}
    assert not alerted & {flight.name for flight in sky.flights[45:]}


@pytest.mark.parametrize(
    ("centre", "blur_km", "cause"),
    [
        ((51.5, 0.1), 0, "swapped"),
        ((48.0, 10.0), 3, "swapped"),
        ((40.0, -85.0), 3, "wrong sign"),
        ((30.0, 36.0), 3, "swapped"),
        ((52.0, -3.0), 3, "wrong sign"),
    ],
    ids=["two-images", "swapped", "mirrored", "near", "near-mirrored"],
)
def test_an_image_is_named_though_arrival_times_do_not_fit_it(centre, blur_km, cause):
    sky = slipped(centre, 20, 60)
    for rx in sky.receivers:
        rx.listed = tuple(rx.listed + sky.random.normal(0, blur_km / h.KM_PER_DEGREE, 2))
    assert_named(sky, cause)


@pytest.mark.parametrize("centre", [(48.0, 10.0), (5.6, -0.2)], ids=["far", "two-images"])
def test_levels_do_not_clear_a_swapped_list_though_they_are_shaded(centre):
    sky = h.Sky(1, 60, *centre)
    for rx in sky.add_receivers(12, 60):
        rx.listed, rx.east_loss_db = (rx.lon, rx.lat), sky.random.uniform(0, 12)
    sky.add_traffic(30, 150, shadow_db=4)
    sky.remove_clocks()
    assert_named(sky, "swapped")


def test_a_swapped_list_with_two_near_images_is_named():
    sky = h.Sky(1, 60, 5.6, -0.2)
    for rx in sky.add_receivers(20, 100):
        rx.listed = rx.lon, rx.lat
    sky.add_traffic(50, 220)
    assert_named(sky, "swapped")


@pytest.mark.parametrize(
    ("centre", "cause"), [((30.0, 36.0), "swapped"), ((52.0, -6.0), "wrong sign")]
)
def test_a_near_image_that_is_misplaced_too_is_named_with_its_neighbours(centre, cause):
    sky = slipped(centre, 20, 60)
    for rx in sky.receivers[:3]:
        rx.listed = rx.listed[0] + 0.1, rx.listed[1] + 0.1
    assert_named(sky, cause)


def test_so_are_those_without_clocks():
    sky = slipped((53.0, -6.0), 20, 60)
    for rx in sky.receivers[:8]:
        rx.has_clock = False
    assert_named(sky, "wrong sign")
