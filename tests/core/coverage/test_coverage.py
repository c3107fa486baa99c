from functools import partial

import numpy as np
import pytest

from skywatch.core.coverage.grades import Grade
from skywatch.core.coverage.roll import ROUND_S, Roll
from skywatch.core.engine.engine import Engine
from skywatch.core.model.radios import RadioState
from skywatch.live.learning.surveyor import recall_roll, save_roll
from tests.core.coverage.country import EVERYONE, LAT, LON, NOBODY, Country, beyond, grades_at
from tests.core.engine.stage import T0, Stage, cruise
from tests.storage.log.fake import simulate


def test_coverage_needs_no_traffic_and_reaches_further_out_higher_up():
    coverage = Country().after(EVERYONE)
    assert grades_at(coverage, 50, 10)[1:] == [Grade.TO_1_KM] * 3
    offshore = grades_at(coverage, 57.3, 10)
    assert offshore[0] == Grade.BLIND
    assert offshore[-1] > Grade.THIN
    assert grades_at(coverage, 59.5, 10) == [Grade.BLIND] * 4


def test_a_hole_is_lost_from_the_ground_up_but_not_for_a_feeders_redialling():
    country = Country()
    country.after(EVERYONE)
    assert Grade.LOST not in country.after(beyond(200, 50, 10), rounds=1).grades
    low, *_, high = grades_at(country.after(beyond(200, 50, 10), rounds=1), 50, 10)
    assert (low, high) == (Grade.LOST, Grade.TO_1_KM)
    assert Grade.LOST not in country.after(EVERYONE, rounds=1).grades


@pytest.mark.parametrize(("height_m", "grade"), [(500, Grade.TO_1_KM), (10_000, Grade.LOST)])
def test_connected_receivers_may_be_silent_until_aircraft_fly_in_their_sight(height_m, grade):
    country, aircraft = Country(), [(*at, height_m) for at in zip(LAT, LON, strict=True)]
    country.after(EVERYONE)
    assert grades_at(country.after(NOBODY, EVERYONE, rounds=9), 50, 10)[-1] == Grade.TO_1_KM
    assert grades_at(country.after(NOBODY, EVERYONE, aircraft=aircraft), 50, 10)[-1] == grade


def test_receivers_that_fall_silent_together_are_lost_together_under_one_aircraft():
    left, unplugged, connected = beyond(250, 50, 10), Country(), Country()
    for country in unplugged, connected:
        country.after(EVERYONE, aircraft=[(50.5, 10.5, 11_000)])
    lost = unplugged.after(left).grades
    assert Grade.LOST in lost
    assert np.array_equal(connected.after(left, EVERYONE).grades, lost)


def test_a_deaf_receiver_takes_no_neighbour_with_it_whose_sky_had_emptied_before():
    country, overhead = Country(), [(50, 10, 11_000)]
    country.after(EVERYONE)
    country.after(~beyond(250, 50, 10), EVERYONE, rounds=4)
    country.after(NOBODY, EVERYONE, aircraft=overhead)
    is_counted = country.roll.ages_s().reshape(len(LAT), -1)[:, -1] == 0
    assert not is_counted[~beyond(250, 50, 10)].any() and is_counted[beyond(250, 50, 10)].all()


@pytest.mark.parametrize(
    "attack", [{"claim": partial(cruise, north_km=600)}, {"type_code": 0}], ids=["spoof", "jam"]
)
def test_nor_may_they_under_aircraft_that_are_all_attacked(attack):
    stage, engine, roll = Stage().fly(0, 10).fly(10, 60, **attack), Engine(), Roll()
    everyone = np.ones(len(stage.model.clocks), bool)
    for now, batch in stage.batches():
        training = engine.tick(batch, stage.model, now, now)[1]
        roll.observe(training.prompt.messages)
        roll.sight(training.sightings)
        if not now % ROUND_S:
            roll.call(stage.model, everyone & (now < T0 + 45), everyone)
    assert Grade.LOST in roll.coverage(stage.model, now).grades


def test_receivers_that_never_sent_or_are_set_aside_cover_nothing():
    country = Country()
    assert not country.after(NOBODY, EVERYONE).grades.any()
    country.model.radios["state"] = RadioState.UNCORROBORATED
    assert not country.after(EVERYONE).grades.any()


@pytest.mark.parametrize(
    ("field", "value"), [("vouched", 900), ("island", 1 + np.arange(len(LAT)))]
)
def test_clocks_that_are_stale_or_cannot_be_compared_promise_nothing(field, value):
    country = Country()
    country.model.clocks[field] = value
    assert country.after(EVERYONE).grades.max() == Grade.THIN


def test_no_map_shows_a_lone_receiver_or_where_in_its_square_any_stands():
    assert not Country([50.0], [10.0]).after(np.ones(1, bool)).grades.any()
    north, east, up = np.random.default_rng(0).uniform(-0.049, 0.049, (3, len(LAT)))
    few = np.arange(len(LAT)) % 23 == 0
    moved = Country(LAT + north, LON + east, 1000 * up).after(few)
    assert moved.grades.any()
    assert np.array_equal(moved.grades, Country().after(few).grades)


@pytest.mark.parametrize(
    ("down_s", "grade"), [(0, Grade.LOST), (60, Grade.LOST), (1800, Grade.BLIND)]
)
def test_receivers_that_go_while_the_calibrators_are_replaced_are_missed(down_s, grade):
    async def scenario(world):
        country, left = Country(), beyond(200, 50, 10)
        country.after(EVERYONE)
        for old, new in "ab", "bc":
            await save_roll(await world.store(old).ledger("listeners"), country.roll, 0.0)
            country, ledger = Country(), await world.store(new).ledger("listeners")
            await recall_roll(ledger, country.roll, lambda: down_s)
            assert Grade.LOST not in country.after(left, rounds=1).grades
        assert grades_at(country.after(left), 50, 10)[0] == grade

    simulate(scenario, 0)


@pytest.mark.parametrize(("height_m", "grade"), [(500, Grade.TO_1_KM), (10_000, Grade.LOST)])
def test_a_new_calibrator_knows_who_was_idle_and_who_was_deaf(height_m, grade):
    async def scenario(world):
        old, new, ledger = Country(), Country(), await world.store().ledger("listeners")
        old.after(EVERYONE)
        old.after(NOBODY, EVERYONE, aircraft=[(*at, height_m) for at in zip(LAT, LON, strict=True)])
        await save_roll(ledger, old.roll, 0.0)
        await recall_roll(ledger, new.roll, lambda: 30.0)
        assert grades_at(new.after(NOBODY, EVERYONE, rounds=3), 50, 10)[-1] == grade

    simulate(scenario, 0)


@pytest.mark.parametrize("behind_hub", [False, True])
def test_a_sky_that_empties_at_once_cannot_be_told_from_receivers_that_go_deaf(behind_hub):
    """Nor, behind a hub, from those that have gone: it shows only the ones that are sending."""
    emptied, deaf = Stage().fly(0, 45), Stage().fly(0, 45).fly(45, 70, by=())
    engine, roll = Engine(), Roll()
    everyone = np.ones(len(deaf.model.clocks), bool)
    for (now, batch), (_, same) in zip(deaf.batches(), emptied.batches(), strict=True):
        assert np.array_equal(batch.receptions, same.receptions)
        roll.observe(engine.tick(batch, deaf.model, now, now)[1].prompt.messages)
        if not now % ROUND_S:
            sending = everyone & (now <= T0 + 45)
            roll.call(deaf.model, sending, sending if behind_hub else everyone)
    assert Grade.LOST in roll.coverage(deaf.model, now).grades
