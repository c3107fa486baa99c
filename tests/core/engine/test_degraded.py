"""Who is listed as degraded. Frames go through intake, as they do in the cluster."""

from dataclasses import replace

import numpy as np
import pytest
import rs1090

from skywatch.base import edition
from skywatch.base.jit import kernel
from skywatch.base.records import join
from skywatch.core.engine.engine import Engine
from skywatch.core.intake import fixes
from skywatch.core.intake.beast import parse
from skywatch.core.intake.frames import GOOD, POOR, UNGRADED, grade_of_nacp, grade_of_nic
from skywatch.core.intake.intake import Intake
from skywatch.core.intake.records import FRAME
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.live.scoring.agreement import agree
from skywatch.testbed.simulator.scenario import Scenario, Source
from skywatch.testbed.simulator.simulation import Simulation
from skywatch.testbed.simulator.squitter import write_positions
from tests.core.engine.test_no_fix import by
from tests.core.intake.streams import START, counter, frames_of, real_capture, take_all
from tests.core.intake.test_fixes import ALL_CALL, NO_FIX, VELOCITY, feed, long

CROWD = range(3)
MODEL = Model.blank(make_sites([*"abcdefghijklm"], 50.1 + np.arange(13) / 50, 8.37, 100))


def status(nacp):
    return long(f"f8210002004{nacp:x}b8")


def target_state(nacp):
    return long(f"{0xEA_4288_6000_1F88 | nacp << 13:x}")


def flying(type_code, since, until, receivers=CROWD, lat=50):
    """Twice a second, the positions of an aircraft that flies north."""
    sent = np.arange(since, until, 0.5)
    made, places = np.zeros(len(sent), FRAME), np.array([(lat + t / 600, 8.4, 9000) for t in sent])
    write_positions(made, np.full(len(sent), 0x4CA001), places, (2 * sent).astype(int) % 2)
    data = [list(long(f"{type_code << 3:02x}{bytes(row[5:11]).hex()}")) for row in made["data"]]
    heard = [frames_of(START + sent + 0.02, counter(START + sent), NO_FIX, r) for r in receivers]
    for frames in heard:
        frames["data"] = data
    return join(heard)


def saying(frame, since, until, receivers=CROWD):
    return feed(*by(receivers, (frame, since + 0.1, until)))


def outcomes(*parts, nodes=lambda frames: 0 * frames["receiver"]):
    frames = join(parts)
    frames = frames[np.argsort(frames["server_time"], kind="stable")]
    frames["clock"] += frames["receiver"] * np.int64(10**8)  # or they would pass for one radio
    intakes, engine, ticks = [Intake(), Intake()], Engine(), np.ceil(frames["server_time"] * 2) / 2
    for now in np.unique(ticks).tolist():
        due = frames[ticks == now]
        batches = [each.take(due[nodes(due) == n], now) for n, each in enumerate(intakes)]
        batch = type(batches[0])(*map(join, zip(*batches, strict=True)))
        yield engine.tick(batch, MODEL, now, now)[0]


def spells(*parts, **options):
    """Of each listing: its start, when it was first issued, and its end or None."""
    found = {}
    for outcome in outcomes(*parts, **options):
        assert not outcome.incidents
        for row in outcome.degraded:
            spell = found.setdefault(row["since"], [row["since"], outcome.issued, np.nan])
            spell[2] = row["time"] if row["regained"] else np.nan
    return np.reshape([*found.values()], (-1, 3)) - START


def nic_falls(type_code):
    return [flying(11, 0, 20), flying(type_code, 20, 40), flying(11, 40, 50)]


def nacp_falls(kind):
    said = saying(kind(8), 0, 20), saying(kind(7), 20, 40), saying(kind(8), 40, 50)
    return [flying(11, 0, 50), saying(status(8), 0, 1), *said]


FALLS = {f"type code {n}": nic_falls(n) for n in (13, 18, 22)}
FALLS |= {kind.__name__: nacp_falls(kind) for kind in (status, target_state)}


@pytest.mark.parametrize("says_version", [False, True])
@pytest.mark.parametrize("gap_s", [0, 3])
def test_type_code_29_from_a_transponder_of_version_0_is_no_nacp(says_version, gap_s):
    """In a gap between positions, such frames are passed on as signs of no fix."""
    parts = [flying(11, since + gap_s, since + 10) for since in range(0, 50, 10)]
    parts += [saying(target_state(8), 0, 20), saying(target_state(7), 20, 50)]
    parts += [saying(long("f8210002000000"), 0, 50)] * says_version
    assert not len(spells(*parts))


@pytest.mark.parametrize("fall", FALLS)
def test_a_fall_is_listed_within_5_s_with_its_start_and_its_recovery(fall):
    ((since, issued, until),) = spells(*FALLS[fall])
    assert (since, until) == pytest.approx((20, 40), abs=0.5) and issued < 25
    rows = join([outcome.degraded for outcome in outcomes(*FALLS[fall])])
    assert np.diff(rows["time"]).max() < 2.6 and rows["lost_there"].all()
    assert rows["route_lat"][0] == pytest.approx(50.035, abs=0.003)
    assert not any(len(outcome.no_fix) for outcome in outcomes(*FALLS[fall]))


def test_it_lasts_until_both_figures_are_back():
    nacp = [saying(status(9), 0, 25), saying(status(5), 25, 45), saying(status(9), 45, 50)]
    ((since, _, until),) = spells(*FALLS["type code 13"], *nacp)
    assert (since, until) == pytest.approx((20, 45), abs=0.5)


@pytest.mark.parametrize(
    "parts",
    [
        [flying(15, 0, 90), saying(status(5), 0, 90)],
        [flying(13, 0, 20), flying(17, 20, 40), saying(status(9), 0, 40)],
        [
            flying(9, 0, 20),
            flying(12, 20, 40),
            saying(status(11), 0, 20),
            saying(status(8), 20, 40),
        ],
        [flying(11, 0, 20), flying(16, 20, 21), flying(11, 21, 40)],
        [flying(11, 0, 20), flying(16, 700, 720)],
        [flying(11, 0, 40), saying(status(9), 0, 20), saying(long("f8210002000000"), 20, 40)],
    ],
    ids=["always poor", "poorer still", "still good", "flicker", "another flight", "version 0"],
)
def test_what_is_no_fall_is_not_listed(parts):
    assert not len(spells(*parts))


def test_a_lost_fix_is_not_also_degraded_but_a_poor_one_after_it_is():
    lost = [flying(11, 0, 20), saying(status(9), 0, 20), saying(NO_FIX, 20, 40)]
    lost += [saying(status(0), 20, 40)]
    assert not len(spells(*lost, flying(11, 40, 60), saying(status(9), 40, 60)))
    ((since, _, until),) = spells(*lost, flying(11, 40, 60), saying(status(6), 40, 60))
    assert since == pytest.approx(40, abs=0.5) and np.isnan(until)


def test_a_fall_that_nobody_heard_is_not_placed():
    rows = join([each.degraded for each in outcomes(flying(11, 0, 20), flying(15, 200, 220))])
    assert {*rows["since"].round() - START} == {200} and not rows["lost_there"].any()


@pytest.mark.parametrize("nodes", [1, 2])
def test_two_feeders_can_neither_degrade_an_aircraft_nor_hide_that_it_is(nodes):
    def node(frames):
        return (frames["receiver"] > 2) % nodes

    liars, sound = (3, 4), [flying(11, 0, 90), saying(status(9), 0, 90)]
    sound.append(flying(11, 0, 90, liars[:1]))  # so that their own node knows it to be aloft
    assert not len(spells(*sound, saying(status(2), 20, 90, liars), nodes=node))
    assert not len(spells(*sound, flying(16, 20, 90, liars), nodes=node))
    for fall in "status", "type code 13":
        lies = flying(11, 0, 50, liars), saying(status(9), 0, 50, liars)
        ((since, _, until),) = spells(*FALLS[fall], *lies, nodes=node)
        assert (since, until) == pytest.approx((20, 40), abs=2)


def test_one_feeder_cannot_end_a_fall_between_two_statuses():
    def each_2_5_s(nacp, since, until):
        return [saying(status(nacp), t, t + 0.2) for t in np.arange(since, until, 2.5)]

    honest = flying(11, 0, 60), *each_2_5_s(9, 0, 20), *each_2_5_s(5, 20, 60)
    ((since, _, until),) = spells(*honest, saying(status(9), 30, 60, [3]))
    assert since == pytest.approx(20, abs=0.5) and np.isnan(until)


@pytest.mark.xfail(reason="shared-address-is-degraded", strict=True, raises=AssertionError)
def test_a_poor_transponder_with_the_address_of_one_since_unheard_is_no_fall():
    assert not len(spells(flying(11, 0, 20), flying(15, 20, 40, range(3, 13), lat=54)))


def test_a_poor_transponder_that_shares_its_address_is_no_fall():
    others = range(3, 13)
    poor = flying(15, 0.2, 90, others, lat=51), saying(status(4), 0.2, 90, others)
    listed = spells(flying(11, 0, 90), saying(status(9), 0, 90), *poor)
    assert (listed[:, 2] < 10).all()  # until both have been placed, it passes for one aircraft


def test_intake_passes_on_one_good_nacp_a_minute_and_all_round_a_fall():
    nacp = [saying(status(9), 0, 200), saying(status(3), 200, 210), saying(status(9), 210, 250)]
    frames = join([flying(11, 0, 250), *nacp])
    kept_s = take_all(frames[np.argsort(frames["server_time"])]).unplaced["server_time"] - START
    assert (kept_s < 200).sum() == 4 and kept_s.max() < 211 + fixes.RECOVERY_S
    assert (kept_s > 200).sum() >= 2 * len(CROWD) * (10 + fixes.RECOVERY_S)


def test_no_nacp_is_logged_while_the_last_release_may_read_it(monkeypatch):
    monkeypatch.setattr(edition, "in_force", 2)
    frames = join(FALLS["status"])
    assert not len(take_all(frames[np.argsort(frames["server_time"])]).unplaced)


@pytest.mark.parametrize(
    ("instead", "is_off"), [([], True), ([NO_FIX], False), ([VELOCITY], False)], ids=repr
)
def test_a_listing_says_whether_all_ads_b_has_stopped(instead, is_off):
    frames = [flying(11, 0, 10), saying(VELOCITY, 0, 10), saying(ALL_CALL, 0, 60)]
    frames += [saying(each, 10, 60) for each in instead]
    rows = join([outcome.no_fix for outcome in outcomes(*frames)])
    assert len(rows) > 5 and (rows["adsb_off"] == is_off).all()
    assert rows["fix_altitude_m"] == pytest.approx(9000, abs=10)


def test_ads_b_that_is_switched_on_again_is_no_lost_fix():
    frames = [flying(11, 0, 10), saying(ALL_CALL, 0, 60), saying(VELOCITY, 47.5, 60)]
    rows = join([outcome.no_fix for outcome in outcomes(*frames, flying(11, 50, 60))])
    assert rows["regained"][-1] and len(rows) > 5 and rows["adsb_off"][:-1].all()


@kernel
def grade(bodies, nics, nacps):
    for row, body in enumerate(bodies):
        nics[row], nacps[row] = grade_of_nic(body), grade_of_nacp(body)


def compare_with_rs1090(frames):
    """Returns how many poor and good NACps there were."""
    bodies = np.array([int(frame[8:22], 16) for frame in frames])
    grade(bodies, nics := 0 * bodies, nacps := 0 * bodies)
    for frame, theirs, nic, nacp in zip(frames, rs1090.decode(frames), nics, nacps, strict=True):
        if theirs.get("bds") == "05" and theirs["tc"]:
            assert nic == (POOR if theirs["NUCp"] < 6 else GOOD), theirs
        said = theirs.get("NACp") if theirs.get("bds") in ("62", "65") else None
        if said is None or frame[8:10] == "f9":  # which is sent on the ground
            assert nacp == UNGRADED, theirs
        else:
            assert nacp == (POOR if said < 8 else GOOD), theirs
    return (nacps == POOR).sum(), (nacps == GOOD).sum()


def test_the_figures_are_read_as_rs1090_reads_them():
    frames = [kind(nacp) for kind in (status, target_state) for nacp in range(12)]
    frames += [bytes(flying(n, 0, 0.5)["data"][0]) for n in (*range(9, 19), 20, 21, 22)]
    assert compare_with_rs1090([each.hex() for each in frames]) == (16, 8)


def test_the_real_capture_is_read_alike_and_lists_its_one_fall():
    frames, _ = parse(real_capture())
    frames = frames[frames["length"] >= 7]
    frames["server_time"] = START + (frames["clock"] - frames["clock"][0]) / 12e6
    squitters = {bytes(data).hex() for data in frames["data"] if data[0] >> 3 == 17}
    poor, good = compare_with_rs1090(sorted(squitters))
    ((since, _, until),) = spells(frames)  # three positions with type code 13
    assert poor and good > 20 and (since, until) == pytest.approx((773.5, 778.5), abs=0.1)


def test_simulated_falls_are_listed_alike_by_a_share_of_the_aircraft_from_a_snapshot():
    scenario = Scenario(receivers=30, aircraft=150, duration_s=30, all_frames=True, other_frames=0)
    weak = Source(reach_km=150, on_s=((10, 22),))
    simulation = Simulation(replace(scenario, sources=(weak,), poor_transponders=0.1, twins=0))
    model, intake, engine = Model.blank(make_sites(*simulation.listed)), Intake(), Engine()
    listed = {}

    def odd(addresses):
        return addresses % 2 == 1

    for now, frames, _ in simulation:
        batch, other = intake.take(frames, now), Engine.restore([engine.snapshot()], odd)
        outcome, _ = engine.tick(batch, model, now, now)
        assert agree(outcome, other.tick(batch.only(odd), model, now, now)[0], odd)
        listed.update(outcome.degraded[["aircraft", "since"]].tolist())
    truth = {each.aircraft: each.since for each in simulation.spells if each.effect == "degraded"}
    assert len(listed) >= 4 and listed == pytest.approx(
        {each: truth[each] for each in listed}, abs=3
    )
