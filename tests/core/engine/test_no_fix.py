"""Who is listed as having no fix. Frames go through intake, as they do in the cluster."""

import numpy as np
import pytest

from skywatch.base.packing import pack, unpack
from skywatch.base.records import join
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.outcome import Outcome
from skywatch.core.intake.beast import parse
from skywatch.core.intake.intake import Intake
from skywatch.core.intake.records import joined
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.live.gateway.encoding import no_fix_objects
from skywatch.live.scoring.agreement import agree
from skywatch.testbed.simulator.scenario import Jamming, Scenario
from skywatch.testbed.simulator.simulation import Simulation
from tests.core.intake.streams import START, real_capture
from tests.core.intake.test_fixes import ALL_CALL, BLANK, NAME, NO_FIX, PLACED, VELOCITY, feed, long

MODEL = Model.blank(make_sites(list("abcde"), [50.13, 50.2, 50.3, 50.1, 0], [8.37] * 4 + [0], 100))


def listings(frames, connections=1):
    intake, engine, told = Intake(), Engine(), []
    ticks = np.ceil(frames["server_time"] * 2) / 2
    for now in np.unique(ticks).tolist():
        batch = intake.take(frames[ticks == now], now)
        copies = [joined([batch]) for _ in range(connections)]
        for number, each in enumerate(copies):
            each.receptions["connection"] = each.unplaced["connection"] = number
        told += no_fix_objects(engine.tick(joined(copies), MODEL, now, now)[0])
    return told


def by(receivers, *spells):
    return [(*spell, receiver) for spell in spells for receiver in receivers]


@pytest.mark.parametrize("instead", [NO_FIX, BLANK, VELOCITY], ids=bytes.hex)
def test_an_aircraft_is_listed_from_soon_after_its_last_position_until_its_next(instead):
    told = listings(feed(*by([0, 1, 2], (PLACED, 0, 5), (instead, 5, 30), (PLACED, 30, 35))))
    *without, last = told
    assert {each["state"] for each in without} == {"no_fix"} and last["state"] == "regained"
    assert [each["since"] - START for each in told] == pytest.approx([4.5] * len(told), abs=0.5)
    issued = np.array([each["issued"] for each in told]) - START
    assert 7 < issued[0] < 13 and np.diff(issued).max() <= 2.5 and 30 < issued[-1] <= 31


def test_a_moment_without_a_fix_is_not_listed():
    assert not listings(feed(*by([0, 1, 2], (PLACED, 0, 5), (NO_FIX, 5, 7), (PLACED, 7, 12))))


@pytest.mark.parametrize("gap_s", [2.8, 3.5, 4.2])
def test_a_gap_in_all_its_hearers_feeds_is_no_loss_of_fix(gap_s):
    back_s = 5 + gap_s
    others = [(VELOCITY, back_s + 0.05 * each, 15) for each in range(5)]
    assert not listings(feed(*by(range(4), *others, (PLACED, 0, 5), (PLACED, back_s + 0.6, 15))))


def test_blank_positions_that_say_on_the_ground_are_not_listed():
    assert not listings(feed(*by([0, 1, 2], (long(BLANK[4:11].hex(), "8c"), 0, 20))))


@pytest.mark.parametrize(("voters", "name"), [([0, 1, 2], "KLM1024"), ([3], "KLM1023")])
def test_a_crowd_renames_an_aircraft_that_has_no_fix(voters, name):
    renamed = by(voters, (long("202cc371c32d20"), 10, 60))
    told = listings(feed(*by([0, 1, 2], (NO_FIX, 0, 60), (NAME, 4, 5)), *renamed))
    assert told[-1]["callsign"] == name


def test_the_edge_of_coverage_is_not_listed_however_many_connections_bring_it():
    frames = feed(*by([0], (PLACED, 0, 5), (VELOCITY, 5, 15), (ALL_CALL, 5, 25)))
    assert not listings(frames, connections=3)


def test_a_listing_names_the_aircraft_and_hides_its_one_hearers_home():
    last = listings(feed(*by([0], (NO_FIX, 0, 9), (NAME, 4, 5))))[-1]
    assert (last["aircraft"], last["callsign"], last["altitude_ft"]) == ("4ca001", "KLM1023", 32025)
    assert (last["heard_lat"], last["heard_lon"], last["last_lat"]) == (50, 8.5, None)


def test_a_site_typed_far_wrong_does_not_move_where_it_is_heard():
    last = listings(feed(*by([4, 0, 1], (NO_FIX, 0, 9))))[-1]
    assert (last["heard_lat"], last["heard_lon"], last["witnesses"]) == (50, 8.5, 2)


def test_one_feeder_can_neither_take_a_fix_away_nor_hide_that_it_is_gone():
    assert not listings(feed(*by([0, 1, 2], (PLACED, 0, 20)), (NO_FIX, 0, 20, 3)))
    told = listings(feed(*by([0, 1, 2], (NO_FIX, 0, 20)), (PLACED, 0, 20, 3)))
    assert len(told) >= 7 and {each["state"] for each in told} == {"no_fix"}


def test_the_real_capture_lists_its_two_aircraft_with_no_fix_and_no_other():
    frames, _ = parse(real_capture())
    frames = frames[frames["length"] >= 7]
    frames["server_time"] = START + (frames["clock"] - frames["clock"][0]) / 12e6
    assert {each["aircraft"] for each in listings(frames)} == {"461f35", "781a7a"}


def test_a_share_of_the_aircraft_carries_on_alike_from_a_snapshot():
    jamming = Jamming(aircraft=60, no_fix=1, after_s=5, lasts_s=10)
    simulation = Simulation(
        Scenario(receivers=30, aircraft=120, duration_s=20, quiet_s=0, jamming=jamming)
    )
    model, intake, engine, rows = (
        Model.blank(make_sites(*simulation.listed)),
        Intake(),
        Engine(),
        [],
    )

    def odd(addresses):
        return addresses % 2 == 1

    for now, frames, _ in simulation:
        batch, other = intake.take(frames, now), Engine.restore([engine.snapshot()], odd)
        outcome, _ = engine.tick(batch, model, now, now)
        stored = unpack("test/1", pack("test/1", outcome), Outcome)
        assert agree(stored, other.tick(batch.only(odd), model, now, now)[0], odd)
        rows.append(outcome.no_fix)
    assert join(rows)["regained"].sum() > 40
