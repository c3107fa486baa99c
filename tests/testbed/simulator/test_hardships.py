"""Each hardship is in the frames as the truth tells it, and changes nothing else."""

from dataclasses import replace

import numpy as np

from skywatch.base.geo import LIGHT_M_S
from skywatch.testbed.simulator.earth import apart_m
from skywatch.testbed.simulator.faults import Fault
from skywatch.testbed.simulator.scenario import Scenario
from skywatch.testbed.simulator.simulation import Simulation

PLAIN = Scenario(receivers=30, aircraft=40, duration_s=200, other_frames=0, gps_clocks=0)
PLAIN = replace(PLAIN, routine_faults=False)


def later_s(*hardships):
    """The simulation, and by how much each frame's timestamp is later than with no hardship."""
    simulation = Simulation(replace(PLAIN, hardships=hardships))
    hard, plain = (
        np.concatenate([s.frames for s in run]) for run in (simulation, Simulation(PLAIN))
    )
    assert np.array_equal(hard["data"], plain["data"])
    return simulation, hard, (hard["clock"].astype(float) - plain["clock"]) / 12e6


def test_a_counter_slips_by_microseconds_to_milliseconds():
    simulation, frames, late_s = later_s("slips")
    slips = simulation.faults
    assert len(slips) > 3 and (slips["kind"] == Fault.CLOCK_JUMP).all()
    assert (np.abs(slips["size"]) >= 1e-6).all() and (np.abs(slips["size"]) <= 5e-3).all()
    early = slips[slips["time"] < simulation.start + 150]
    for row in np.setdiff1d(early["receiver"], np.setdiff1d(slips, early)["receiver"]):
        slipped_s = slips["size"][slips["receiver"] == row].sum()
        assert abs(late_s[frames["receiver"] == row][-1] - slipped_s) < 2e-7


def test_a_warming_counter_strays_by_kilometres_with_no_step():
    _, frames, late_s = later_s("warming")
    assert np.abs(late_s).max() * LIGHT_M_S > 1000
    for row in np.unique(frames["receiver"]):
        own = frames["receiver"] == row
        allowed_s = 0.5e-6 * np.diff(frames["clock"][own].astype(float)) / 12e6 + 2e-7
        assert (np.abs(np.diff(late_s[own])) < allowed_s).all()


def test_an_echo_is_late_by_up_to_three_microseconds_for_some_of_a_receivers_traffic():
    _, frames, late_s = later_s("echoes")
    assert late_s.min() == 0 and 1e-6 < late_s.max() < 3.1e-6
    echoing = np.isin(frames["receiver"], frames["receiver"][late_s > 0])
    assert 0.02 < np.mean(late_s[echoing] > 0) < 0.5


def test_poor_sites_are_listed_30_to_500_m_out():
    poor, plain = Simulation(replace(PLAIN, hardships=("sites",))), Simulation(PLAIN)
    out_m = apart_m(*poor.listed[1:3], *plain.listed[1:3])
    for errors_m in out_m[out_m > 1], np.abs(poor.listed[3] - plain.listed[3])[out_m > 1]:
        assert len(errors_m) > 3 and 29 < errors_m.min() < errors_m.max() < 501


def test_blunders_are_listed_30_to_100_km_out():
    many = replace(PLAIN, receivers=300)
    wrong, plain = Simulation(replace(many, hardships=("blunders",))), Simulation(many)
    out_m = apart_m(*wrong.listed[1:3], *plain.listed[1:3])
    assert 0.01 < np.mean(out_m > 1) < 0.25
    assert 29e3 < out_m[out_m > 1].min() < out_m.max() < 101e3
