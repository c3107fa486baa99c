"""Lost and degraded fixes that are heard only in backlogs, from the frames to the saved spells."""

import os
from dataclasses import replace

import numpy as np
import pytest

from skywatch.base.records import join
from skywatch.core.engine.engine import Engine
from skywatch.core.intake.intake import Intake
from skywatch.core.intake.records import BACKLOG
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.formats.spells import whole_spells
from skywatch.offline.dispatching import Dispatching
from skywatch.testbed.simulator.scenario import Jamming, Scenario
from skywatch.testbed.simulator.simulation import Simulation
from tests.core.engine.test_degraded import MODEL, flying
from tests.core.engine.test_no_fix import by
from tests.core.intake.streams import START
from tests.core.intake.test_fixes import BLANK, NO_FIX, VELOCITY, feed
from tests.live.delivery.desk import Desk
from tests.live.delivery.outcomes import EAST

CROWD, GOOD, POOR = [0, 1, 2], 11, 16
BEATS = 0.0, 0.25
SEEDS = range(*map(int, os.environ.get("SKYWATCH_SEEDS", "0:9").split(":")))


def flight(instead, since=25, until=45, receivers=CROWD):
    if instead == POOR:
        between = flying(POOR, since, until, receivers)
    else:
        between = feed(*by(receivers, (instead, since, until)))
    others = feed(*by(receivers, (VELOCITY, 0.2, 100))) if instead != VELOCITY else between[:0]
    sound = flying(GOOD, 0, since, receivers), flying(GOOD, until, 100, receivers)
    return join([*sound, between, others])


def stalled(frames, since, until, drain_s=0.0, receivers=CROWD):
    """Each of these receivers' lines holds its frames from then, and returns a second later."""
    frames = frames[np.argsort(frames["server_time"], kind="stable")]
    times = frames["server_time"]
    for later_s, receiver in enumerate(receivers):
        back = START + until + later_s
        held = (frames["receiver"] == receiver) & (times > START + since) & (times < back + drain_s)
        times[held] = back + np.linspace(0, drain_s, held.sum())
    return frames


def outcomes(frames, model=MODEL, sifted=False):
    intake, engine = Intake(), Engine()
    frames = frames[np.argsort(frames["server_time"], kind="stable")]
    ticks = np.ceil(frames["server_time"] * 2) / 2
    for now in np.arange(ticks[0], ticks[-1] + 0.25, 0.5).tolist():
        batch = intake.take(frames[ticks == now], now)
        if sifted:  # another node has recorded the backlog's positions
            is_live = batch.receptions["flags"] & BACKLOG == 0
            batch = batch._replace(receptions=batch.receptions[is_live])
        yield engine.tick(batch, model, now, now)[0]


def spells(frames, sifted=False):
    desk = Desk()
    for outcome in outcomes(frames, sifted=sifted):
        desk.take(outcome)
    return desk.spells


@pytest.mark.parametrize("drain_s", [0, 8])
@pytest.mark.parametrize("stall", [(0, 0), (20, 65), (20, 35), (35, 65)], ids=str)
@pytest.mark.parametrize(
    "instead", [NO_FIX, BLANK, VELOCITY, POOR], ids=["0", "blank", "other", "poor"]
)
def test_a_spell_is_told_whole_whichever_part_of_it_comes_in_a_backlog(instead, stall, drain_s):
    frames = flight(instead)
    told = spells(stalled(frames, *stall, drain_s) if any(stall) else frames)
    (spell,) = told
    assert {each.effect for each in told} == {"degraded" if instead == POOR else "no_fix"}
    within_s = 5 if instead == VELOCITY else 2.6  # other frames only hint at it
    assert (spell.since - START, spell.last_seen - START) == pytest.approx((25, 45), abs=within_s)
    assert spell.operators == {"west"} and spell.struck and (spell.witnessed or instead == POOR)
    assert spell.ending == "recovered" or drain_s


def test_one_slow_line_neither_doubles_a_spell_nor_makes_one_up():
    assert len(spells(stalled(flight(NO_FIX), 20, 65, receivers=[2]))) == 1
    frames = join([flying(GOOD, 0, 100, CROWD), flight(NO_FIX, receivers=[3])])
    assert not spells(stalled(frames, 20, 65, receivers=[3]))


@pytest.mark.parametrize("seed", SEEDS)
def test_the_same_spells_come_at_once_in_a_backlog_and_with_its_positions_sifted_out(seed):
    random = np.random.default_rng(seed)
    instead = NO_FIX if seed % 3 else VELOCITY
    lost_s = random.choice([0.6, 1.1, 2.0, 12.0], 7, p=[0.4, 0.2, 0.1, 0.3])
    edges = 30 + np.cumsum(np.column_stack([random.uniform(2.5, 8.0, 7), lost_s]))
    sound, lost = np.concatenate([[0], edges, [190]]).reshape(-1, 2), edges.reshape(-1, 2)
    parts = [flying(GOOD, *each, CROWD) for each in sound]
    parts += [feed(*by(CROWD, (instead, since + s, until))) for since, until in lost for s in BEATS]
    late = stalled(join(parts), 20, 175)
    for told in spells(join(parts)), spells(late), spells(late, sifted=True):
        times = sorted((each.since - START, each.last_seen - START) for each in told)
        assert np.reshape(times, (-1, 2)) == pytest.approx(lost[lost_s > 3], abs=3)


def test_a_sound_flight_in_a_backlog_has_no_spell():
    frames = join([flying(GOOD, 0, 100, CROWD), feed(*by(CROWD, (VELOCITY, 0.2, 100)))])
    assert not spells(stalled(frames, 20, 65, 8))


def test_a_backlog_that_no_counter_dates_gives_a_spell_at_its_arrival():
    frames = stalled(flight(NO_FIX), 20, 65)
    frames["clock"] = 0
    (spell,) = spells(frames)
    assert (spell.effect, spell.since - START) == ("no_fix", pytest.approx(65, abs=3))
    assert not spell.seen_to_begin


@pytest.mark.parametrize("victims", [0, 12])
def test_a_jam_inside_a_stall_of_every_line_is_one_event(victims):
    jamming = Jamming(aircraft=victims, no_fix=1, after_s=30, lasts_s=20, dropout=0)
    scenario = Scenario(receivers=40, aircraft=60, duration_s=90, quiet_s=0, jamming=jamming)
    simulation = Simulation(replace(scenario, attacks=()))
    frames = join([second.frames for second in simulation])
    times, start = frames["server_time"], frames["server_time"].min()
    times[(times > start + 22) & (times < start + 65)] = start + 65
    dispatching = Dispatching(locates=False)
    for outcome in outcomes(frames, Model.blank(make_sites(*simulation.listed))):
        dispatching.take(outcome)
    events = [each.event for each in dispatching.finish() if each.event.state == "ended"]
    members = {each.aircraft for each in whole_spells(dispatching.spells) if each.area_event}
    assert len(events) == bool(victims) and len(members) >= 0.8 * victims
    assert members <= {f"{each.aircraft:06x}" for each in simulation.spells}
    for event in events:
        told = event.spoofed_from - start, event.spoofed_until - start
        assert told == pytest.approx((30, 50), abs=5)


def test_a_backlog_gives_no_spell_to_an_operator_who_has_only_some_of_its_hearers():
    desk = Desk()
    for outcome in outcomes(stalled(flight(NO_FIX), 20, 65)):
        outcome.belated["route_true_lon"][outcome.belated["site"] == 0] = EAST[1]
        desk.take(outcome)
    assert [each.operators for each in desk.spells] == [{"west"}]


@pytest.mark.xfail(reason="thin-backlog-spells-differ", strict=True, raises=AssertionError)
def test_a_short_loss_that_only_hints_show_is_a_spell_in_a_backlog_too():
    frames = flight(VELOCITY, 25, 31, receivers=range(8))
    if not spells(frames):
        pytest.fail("it must be one when it is heard at once")
    assert spells(stalled(frames, 20, 65, receivers=range(8)))
