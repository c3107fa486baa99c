"""Which frames that are no positions are kept."""

import numpy as np
import pytest

from skywatch.core.intake import floods
from skywatch.core.intake.beast import parse
from skywatch.core.intake.intake import Intake
from skywatch.core.intake.records import AFTER_POSITION, CLOCKED
from tests.core.intake.streams import (
    START,
    counter,
    frames_of,
    position,
    real_capture,
    take_all,
    with_parity,
)


def long(body, first="8d"):
    return with_parity(bytes.fromhex(f"{first}4ca001{body}"))


PLACED, BLANK = position(0x4CA001, 12345), position(0x4CA001, 0)
NO_FIX, NOTHING = long("00a59000000000"), long("00000000000000")
VELOCITY, NAME, SURFACE = long("99440994083817"), long("202cc371c32ce0"), long("3aab238733c8cd")
ALL_CALL = long("", "5d")


def feed(*spells):
    """Each spell is a frame, when it starts and stops being sent twice a second, and a receiver."""
    parts = []
    for number, (data, since, until, receiver) in enumerate(spells):
        heard = START + np.arange(since, until, 0.5) + 0.01 * number
        parts.append(frames_of(heard + 0.02, counter(heard), data, receiver))
    frames = np.concatenate(parts, dtype=parts[0].dtype)
    return frames[np.argsort(frames["server_time"], kind="stable")]


@pytest.mark.parametrize("other", [VELOCITY, NAME, ALL_CALL], ids=bytes.hex)
@pytest.mark.parametrize("blank_until", [10, 20])
def test_other_frames_are_kept_only_while_there_is_no_position(other, blank_until):
    frames = feed(
        (PLACED, 0, 10, 0), (BLANK, 10, blank_until, 0), (PLACED, 20, 30, 0), (other, 0, 30, 0)
    )
    batch = take_all(frames)
    kept = batch.unplaced
    assert len(batch.receptions) == 20 + 2 * blank_until
    assert (kept["server_time"] - START).round(2).tolist() == pytest.approx(
        np.arange(11.55, 20, 0.5)
    )
    assert set(kept["clock"]) < set(frames["clock"])
    first = CLOCKED | AFTER_POSITION * (len(other) == 14)
    assert kept["flags"].tolist() == [first] + [CLOCKED] * (len(kept) - 1)
    assert set(kept[["head", "body", "signal"]].tolist()) == {
        (int.from_bytes(other[:4]), int.from_bytes(other[4:11].ljust(7, b"\0")), 100)
    }


@pytest.mark.parametrize("said", [NO_FIX, NOTHING], ids=bytes.hex)
def test_type_code_0_is_kept_from_the_first(said):
    assert len(take_all(feed((PLACED, 0, 5, 0), (said, 5, 10, 0))).unplaced) == 10
    assert len(take_all(feed((said, 5, 10, 0))).unplaced) == 10


@pytest.mark.parametrize(
    "spells",
    [
        [(ALL_CALL, 0, 60, 0)],
        [(ALL_CALL, 0, 60, 0), (long("f82100020049b8"), 0, 60, 0)],
        [
            (PLACED, 0, 5, 0),
            (SURFACE, 5, 6, 0),
            *((f, 7, 60, 0) for f in (NAME, ALL_CALL, NOTHING)),
        ],
        [(PLACED, 0, 5, 0), (long("", "5c"), 5, 60, 0)],
        [(long("00000000000000", "90"), 0, 60, 0)],
        [(NO_FIX[:-1] + b"\0", 0, 60, 0)],
    ],
    ids=["mode s only", "nameless", "parked", "landed", "vehicle", "damaged"],
)
def test_nothing_is_kept_of_what_is_no_airborne_ads_b(spells):
    assert not len(take_all(feed(*spells)).unplaced)


def test_a_departure_is_aloft_once_its_ground_switch_says_so():
    parked = long(NAME[4:11].hex(), "8c")
    assert len(take_all(feed((parked, 0, 10, 0), (NAME, 10, 20, 0))).unplaced) == 20


def test_newcomers_hide_neither_the_frames_nor_the_callsign_that_others_hear():
    intake = Intake()
    intake.set_probation(np.arange(6) < 3)
    spells = [(PLACED, 0, 20, 0), (PLACED, 0, 20, 1), (VELOCITY, 0, 20, 3)]
    batch = take_all(feed(*spells, *((NAME, 1, 1.5, each) for each in range(6))), intake)
    assert np.count_nonzero(batch.unplaced["receiver"] == 3) > 30
    assert {3, 4, 5} <= set(batch.squitters["receiver"])


def test_one_feeds_positions_do_not_hide_what_the_others_hear():
    lying = [(PLACED, 0, 20, 0), (VELOCITY, 0, 20, 1)]
    assert len(take_all(feed(*lying)).unplaced) == 36
    assert not len(take_all(feed(*lying, (PLACED, 0, 20, 2))).unplaced)


@pytest.mark.parametrize(
    ("addresses", "per_s"), [(1, floods.UNPLACED_PER_S), (1000, floods.ALL_UNPLACED_PER_S)]
)
def test_a_flood_is_cut_to_its_limit(addresses, per_s):
    frames = frames_of(START + np.linspace(0, 10, 200_000), 0, NO_FIX)
    kinds = [with_parity(b"\x8d" + (1 + n).to_bytes(3) + NO_FIX[4:11]) for n in range(addresses)]
    frames["data"] = np.array([*map(list, kinds)])[frames["id"] % addresses]
    intake = Intake()
    kept = take_all(frames, intake).unplaced
    assert len(kept) == pytest.approx(per_s * (10 + floods.UNPLACED_SAVED_S), rel=0.01)
    assert not intake.quarantined()


def test_the_real_capture_keeps_little_but_its_two_aircraft_with_no_fix():
    frames, _ = parse(real_capture())
    frames = frames[frames["length"] >= 7]
    frames["server_time"] = START + (frames["clock"] - frames["clock"][0]) / 12e6
    batch = take_all(frames)
    theirs = np.isin(batch.unplaced["head"] & 0xFFFFFF, [0x461F35, 0x781A7A])
    assert theirs.sum() > 3600 and (~theirs).sum() < len(frames) / 50
