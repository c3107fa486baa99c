"""With no counter, `export` has each reception once, however its connections came and went."""

import numpy as np
import pytest

from skywatch.core.intake import stamps
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import BACKLOG, RECEPTION, YOUNG
from skywatch.history.archive.twins import once

SECONDS, RECEIVERS = 60, 14
YOUNG_ROWS = 13  # of each connection, whose stamps are not whole
# Each connection: from, until, seconds slower, and when its paused node reads it.
PLANS = {
    "a restart replaces both": [(0, 25, 0, 0), (25.5, 99, 0, 0), (0, 33, 0, 0), (33.5, 99, 0, 0)],
    "a redial": [(0, 30, 0, 0), (30, 99, 0, 0)],
    "an overlap of 3 s": [(0, 30, 0, 0), (27, 99, 0, 0)],
    "one is 2 s slower": [(0, 99, 0, 0), (0, 99, 2, 0)],
    "one is 7 s slower": [(0, 99, 0, 0), (0, 99, 7, 0)],
    "the second is to a paused node": [(0, 30, 0, 0), (20, 99, 0, 45)],
    "a slow one moves to a paused node": [(0, 30, 2, 0), (30, 99, 0, 41)],
    "a visit to a paused node": [(0, 20, 0, 0), (20, 30, 0, 45), (30, 99, 0, 0)],
}
CASES = [*((name, True) for name in PLANS), ("the second is to a paused node", False)]


def stamped(rows, opened=np.inf):
    """As ingest would, if they are all that one connection sent. It opened by the first."""
    feed = stamps.FIRST, rows["server_time"].min(initial=opened)
    feeds = np.array([feed] * RECEIVERS, [("stamp", "u4"), ("opened", "f8")])
    stamps.stamp(rows, feeds, -np.inf)
    return rows


def heard(random, receiver, aircraft, level_db):
    """Half are frozen, a quarter wobble among 30 fixes, and a quarter fly."""
    times = np.cumsum(random.uniform(0.4, 0.6, (aircraft, 2 * SECONDS)), axis=1)
    number, beat = np.indices(times.shape)
    fix = np.choose(number % 4, [0, random.integers(0, 30, times.shape), 0, beat])
    got = random.random(times.shape) < 0.5
    rows = np.zeros(got.sum(), RECEPTION)
    rows["server_time"], rows["head"] = times[got], 0x8D400000 + number[got]
    rows["body"], rows["receiver"] = (fix | beat % 2 << 34)[got], receiver
    rows["signal"] = np.round(255 * 10 ** (random.normal(-24, level_db, len(rows)) / 20))
    return np.sort(rows, order="server_time")


def seldom_heard(random, receiver, aircraft, level_db):
    """Up to ten positions, in one spell or far apart."""
    rows, count = heard(random, receiver, aircraft, level_db), random.integers(1, 11)
    spell = random.integers(len(rows) - count) + np.arange(count)
    return rows[spell if receiver % 2 else np.sort(random.choice(len(rows), count, replace=False))]


def exported(plan, aircraft, level_db, seed=1, hear=heard, first_opened=0, aged=True):
    """How many rows each reception has, and when it was heard.

    Unless `aged`, a paused node's connections seem to open as it reads them, as in older archives.
    """
    random, parts, truth, heard_at = np.random.default_rng(seed), [], [], []
    for receiver in range(RECEIVERS):
        rows = hear(random, receiver, aircraft, level_db)
        for connection, (since, until, slower_s, read) in enumerate(plan, 1):
            carried = (rows["server_time"] >= since) & (rows["server_time"] < until)
            part, times = rows[carried], rows["server_time"][carried]
            flags, opened = (BACKLOG | YOUNG, since + LIVE_S) if aged else (BACKLOG, read)
            part["connection"], part["flags"] = connection, flags * (times < read)
            part["server_time"] = np.maximum(times + slower_s + 0.01 * connection, read)
            parts.append(stamped(part, opened if read else since or first_opened))
            truth.append(len(heard_at) + np.flatnonzero(carried))
        heard_at.extend(rows["server_time"])
    rows, truth = np.concatenate(parts), np.concatenate(truth)
    rows["id"] = range(len(rows))
    kept = np.bincount(truth[once(rows, np.zeros(0, np.int64))["id"]], minlength=len(heard_at))
    return kept, np.array(heard_at)


def errors(*arguments, **options):
    """How many receptions are dropped, how many doubled, and how many there are."""
    kept, _ = exported(*arguments, **options)
    return int(np.sum(kept == 0)), int(np.sum(kept > 1)), len(kept)


@pytest.mark.parametrize(("aircraft", "level_db"), [(40, 0.5), (40, 0.0), (2, 0.5)])
@pytest.mark.parametrize(("name", "aged"), CASES)
def test_none_is_dropped_and_only_a_quiet_feeds_first_rows_are_doubled(
    name, aged, aircraft, level_db
):
    dropped, doubled, _ = errors(PLANS[name], aircraft, level_db, aged=aged)
    times_help = name not in ("one is 7 s slower", "the second is to a paused node")
    assert dropped == 0
    assert doubled <= (YOUNG_ROWS * RECEIVERS if aircraft < 10 and not times_help else 0)


@pytest.mark.parametrize(("aircraft", "level_db"), [(1, 0.5), (1, 0.0), (4, 0.5)])
@pytest.mark.parametrize(("name", "aged"), CASES)
def test_a_sparse_feed_loses_nothing_and_is_doubled_only_by_dialling_a_paused_node(
    name, aged, aircraft, level_db
):
    for seed in range(20):
        dropped, doubled, _ = errors(PLANS[name], aircraft, level_db, seed, seldom_heard, -30, aged)
        assert dropped == 0
        assert doubled == 0 or name == "the second is to a paused node"


@pytest.mark.parametrize(("aircraft", "level_db"), [(1, 0.5), (2, 0.0)])
def test_a_backlogs_last_rows_are_not_taken_for_an_older_connections_first(aircraft, level_db):
    plan = [(0, 30, 0, 0), (20, 35, 0, 45), (35, 99, 0, 0)]
    assert not any(errors(plan, aircraft, level_db, seed)[0] for seed in range(100, 120))


def test_a_sparse_feed_that_dials_a_paused_node_is_doubled_only_where_it_may_have_repeated():
    """Those are the new connection's first moments, and the overlap's last rows, which no later
    twin shows to be from before the old one ended. test_lining_up.py has both worlds."""

    def hear(*arguments):
        heard_by.append(seldom_heard(*arguments))
        return heard_by[-1]

    for seed in range(50):
        heard_by = []
        kept, heard_at = exported(PLANS["the second is to a paused node"], 1, 0.5, seed, hear, -30)
        receivers = np.concatenate(heard_by)["receiver"]
        for row in np.flatnonzero((kept > 1) & (heard_at > 20 + LIVE_S)):
            later = (receivers == receivers[row]) & (heard_at > heard_at[row]) & (heard_at < 30)
            assert np.all(kept[later] > 1)


def test_a_feed_that_redials_onto_a_faster_path_loses_nothing():
    assert errors([(0, 20, 2, 0), (20, 99, 0, 0)], 2, 0.5)[0] == 0


@pytest.mark.parametrize(("aircraft", "overlap_s"), [(20, 0), (20, 1), (20, 3), (2, 3)])
def test_bytes_that_come_once_before_a_redial_onto_a_faster_path_and_once_after_are_both_kept(
    aircraft, overlap_s
):
    plan = [(0, 20 + overlap_s, 1, 0), (20, 99, 0, 0)]
    assert not any(errors(plan, aircraft, 0.5, seed)[0] for seed in range(5))


@pytest.mark.parametrize("level_db", [0.5, 0.0])
@pytest.mark.parametrize("way", [1, -1])
def test_no_more_are_doubled_than_came_as_the_second_connection_was_made(way, level_db):
    plan = PLANS["the second is to a paused node"][::way]
    for seed in range(20):
        kept, heard_at = exported(plan, 1, level_db, seed, seldom_heard, -30)
        assert np.sum(kept > 1) <= np.sum((heard_at >= 20) & (heard_at < 20 + LIVE_S))


def test_a_steady_feeds_visit_to_a_paused_node_is_not_doubled():
    plan = [(0, 30, 0, 0), (20, 35, 0, 45), (35, 99, 0, 0)]
    assert {errors(plan, 1, 0.5, seed)[:2] for seed in range(10)} == {(0, 0)}


def test_a_moments_visit_to_a_paused_node_loses_nothing():
    plan = [(0, 15, 0, 0), (15, 16.5, 0, 45), (16.5, 99, 0, 0)]
    assert not any(errors(plan, 2, 0.5, seed)[0] for seed in range(10))


def test_a_last_row_that_came_as_the_second_connection_was_made_is_kept_on_both():
    """A limit: its copy is the same row as a later repeat, had it come by a slower path."""

    def recorded(heard_at, slower_s):
        parts = []
        for connection, (since, until) in enumerate([(0, 30), (20, 45)]):
            times = np.array([time for time in heard_at if since <= time < until])
            rows = np.zeros(len(times), RECEPTION)
            rows["id"] = rows["connection"] = connection
            rows["flags"] = connection * (BACKLOG | YOUNG)
            rows["server_time"] = 45 if connection else times + slower_s
            parts.append(stamped(rows, since + LIVE_S))
        return np.concatenate(parts)

    copy, repeat = recorded([21], 0), recorded([19, 35], 2)
    assert np.array_equal(copy, repeat)
    assert len(once(repeat, np.zeros(0, np.int64))) == 2


def test_a_connection_that_leaves_frames_out_doubles_no_flying_aircraft():
    full = heard(np.random.default_rng(0), 0, 40, 0.5)
    full = full[full["head"] % 4 == 3]
    reduced = full[np.arange(len(full)) % 3 > 0]
    reduced["connection"], reduced["server_time"] = 1, reduced["server_time"] + 0.4
    rows = np.concatenate([stamped(full), stamped(reduced)])
    rows["id"] = range(len(rows))
    assert len(once(rows, np.zeros(0, np.int64))) == len(full)


def flying():
    rows = heard(np.random.default_rng(0), 0, 40, 0.5)
    return rows[rows["head"] % 4 == 3]


@pytest.mark.parametrize("paused_until", [60, 25])
def test_nor_does_it_while_the_other_connections_node_is_paused(paused_until):
    full = flying()
    reduced = full[np.arange(len(full)) % 30 > 0]
    reduced["connection"], paused = 1, full[full["server_time"] < paused_until]
    held = (paused["server_time"] > 15) & (paused["server_time"] < 25)
    paused["server_time"][held], paused["flags"][held] = 25, BACKLOG
    rows = np.concatenate([stamped(paused), stamped(reduced)])
    rows["id"] = range(len(rows))
    assert (
        np.unique(once(rows, np.zeros(0, np.int64))[["head", "body"]], return_counts=True)[1].max()
        == 1
    )


def test_a_slower_connection_that_takes_over_is_not_doubled_when_ids_go_by_shard():
    full = flying()
    old, new = full[full["server_time"] < 27], full[full["server_time"] > 20]
    new["connection"], new["server_time"] = 1, new["server_time"] + 6.1
    rows = np.concatenate([stamped(old), stamped(new)])
    rows["server_time"] = np.ceil(rows["server_time"] * 4) / 4
    rows = rows[np.lexsort((rows["head"] // 4 % 2, rows["server_time"]))]
    rows["id"] = range(len(rows))
    assert len(full) <= len(once(rows, np.zeros(0, np.int64))) <= len(full) + YOUNG_ROWS


@pytest.mark.parametrize("apart_s", [0.5, 2])
@pytest.mark.parametrize("slower_s", [0, 1])
def test_two_connections_that_redial_in_turn_are_not_doubled_when_ids_go_by_shard(
    apart_s, slower_s
):
    full, parts = flying(), []
    lines = (0, 20), (20, 99), (0, 20 + apart_s), (20 + apart_s, 99)
    for connection, (since, until) in enumerate(lines):
        part = full[(full["server_time"] >= since) & (full["server_time"] < until)]
        part["connection"] = connection
        part["server_time"] += (0.04 + slower_s) * (connection > 1)
        parts.append(stamped(part))
    rows = np.concatenate(parts)
    rows["server_time"] = np.ceil(rows["server_time"] * 4) / 4
    rows = rows[np.lexsort((rows["head"] // 4 % 3, rows["server_time"]))]
    rows["id"] = range(len(rows))
    assert len(once(rows, np.zeros(0, np.int64))) == len(full)


@pytest.mark.parametrize("prompt_redials", [28, 36, 99])
def test_a_connection_that_is_far_behind_and_redials_is_not_doubled(prompt_redials):
    full, parts = flying(), []
    lines = (0, prompt_redials, 0), (prompt_redials, 99, 0), (0, 20, 12), (20, 99, 12)
    full = full[full["server_time"] < 38]
    for connection, (since, until, slower_s) in enumerate(lines):
        part = full[(full["server_time"] >= since) & (full["server_time"] < until)]
        part["connection"], part["server_time"] = connection, part["server_time"] + slower_s
        parts.append(stamped(part))
    rows = np.concatenate(parts)
    rows["id"] = range(len(rows))
    assert len(full) <= len(once(rows, np.zeros(0, np.int64))) <= len(full) + YOUNG_ROWS


@pytest.mark.parametrize("later_s", [0.6, 4.4])
def test_what_a_relay_sends_again_on_its_next_connection_is_not_doubled(later_s):
    full = flying()
    old, new = full[full["server_time"] < 24], full[full["server_time"] > 20]
    new["connection"], new["server_time"] = 1, np.maximum(new["server_time"], 24) + later_s
    rows = np.concatenate([stamped(old), stamped(new)])
    rows["id"] = range(len(rows))
    assert len(once(rows, np.zeros(0, np.int64))) == len(full)


def test_a_new_connections_stamps_agree_with_an_old_ones_and_soon_equal_them():
    old = stamped(heard(np.random.default_rng(0), 0, 4, 0.5))
    new = stamped(old[20:].copy())
    own, other = (stamps.split(each["stamp"])[1].tolist() for each in (new, old))
    assert all(map(stamps.agree, own, other[20:]))
    assert own[YOUNG_ROWS:] == other[20 + YOUNG_ROWS :]
    assert not any(map(stamps.agree, own[6:], other[20 + 5 :]))


def test_stamps_that_the_last_release_stored_keep_their_meaning():
    whole = stamps.WHOLE + 12345
    recorded = np.array([(31 << 27) + whole, (20 << 27) + whole, (3 << 27) + 1], np.uint32)
    ages_s, hashes = stamps.split(recorded)
    assert ages_s.round().tolist() == [720, 67, 3] and hashes.tolist() == [whole, whole, 1]


def test_a_first_stamp_has_an_exact_age():
    rows = np.zeros(1, RECEPTION)
    rows["server_time"] = 103.25
    assert np.ravel(stamps.split(stamped(rows, 100.0)["stamp"])).tolist() == [3.25, stamps.FIRST]
