"""Whole streams with no counter are lined up, though they lack frames and ids go by shard."""

from typing import NamedTuple

import numpy as np
import pytest

from skywatch.core.intake.records import BACKLOG, RECEPTION
from skywatch.history.archive import lining_up, recording
from skywatch.history.archive.heard import NAMED, Heard
from skywatch.history.archive.streams import in_streams
from skywatch.history.archive.twins import once
from tests.history.archive.exported import frames_of
from tests.history.archive.test_stamps import flying, heard, stamped

UNNAMED = np.zeros(0, np.int64)


class Line(NamedTuple):
    since: float = 0
    until: float = 99
    slower_s: float = 0
    lacking: float = 0  # the share of frames that it leaves out
    paused: tuple = (0, 0)
    gap: tuple = (0, 0)
    number: int = 0  # of the connection, if not its place in the plan


def recorded(rows, lines, seed=0):
    """The rows of the logs, and which reception each is."""
    random, parts, truth = np.random.default_rng(seed), [], []
    for number, line in enumerate(lines, 1):
        times = rows["server_time"]
        carried = (times >= line.since) & (times < line.until) & (np.digitize(times, line.gap) != 1)
        carried &= random.random(len(rows)) >= line.lacking
        part, times = rows[carried], times[carried] + line.slower_s
        held = np.digitize(times, line.paused) == 1
        part["server_time"] = np.where(held, line.paused[1], np.ceil(10 * times) / 10)
        part["connection"], part["flags"] = line.number or number, BACKLOG * held
        parts.append(stamped(part, line.since))
        truth.append(np.flatnonzero(carried))
    logged = np.concatenate(parts)
    order = np.lexsort((logged["head"] % 3, logged["server_time"]))
    logged = logged[order]
    logged["id"] = range(len(logged))
    return logged, np.concatenate(truth)[order]


def errors(lines, aircraft, level_db, seed):
    """How many receptions are dropped, and how many rows are spare."""
    rows, truth = recorded(heard(np.random.default_rng(seed), 0, aircraft, level_db), lines, seed)
    kept = truth[once(rows, UNNAMED)["id"]]
    return len(set(truth) - set(kept)), len(kept) - len(set(kept))


BOTH_PAUSED = [Line(lacking=0.1, paused=(20, 29))] * 2
PLANS = {
    "both are paused, and lack a tenth": BOTH_PAUSED,
    "one is reduced": [Line(), Line(slower_s=0.3, lacking=0.2)],
    "equal paths overlap by 1 s": [Line(0, 21), Line(20, slower_s=0.04)],
    "a slower path overlaps by 1 s": [Line(0, 21, 1), Line(20)],
    "a redial from a path that is 8 s slower": [Line(0, 20, 8), Line(20)],
    "the faster one is paused": [Line(paused=(22, 30)), Line(slower_s=5)],
    "each has a gap": [Line(gap=(20, 25)), Line(gap=(25, 30))],
    "a number is used again": [Line(0, 20), Line(18, 42), Line(40, number=1)],
}


@pytest.mark.parametrize("level_db", [0.5, 0.0])
@pytest.mark.parametrize("name", PLANS)
def test_none_is_dropped_and_only_lines_that_leave_frames_out_have_a_spare_row(name, level_db):
    dropped, spare = np.max([errors(PLANS[name], 20, level_db, seed) for seed in range(20)], axis=0)
    assert dropped == 0
    assert spare <= 2 * any(line.lacking for line in PLANS[name])  # of 1,200


def found_in_export(rows, folder, named=UNNAMED):
    """The id and time of each logged row that an export shows, and how many rows it has."""
    folder.mkdir()
    made, names = recording.Recording(folder, len(rows), "a"), np.zeros(len(named), NAMED)
    names["id"], names["head"] = named, rows["head"][named]
    made.add(Heard(rows, names))
    found, count = [], 0
    for frames, ids, times in made.pieces():
        for row, own, when in zip(frames, ids.to_pylist(), times.to_pylist(), strict=True):
            assert not own or (len(own) > 1 and row["id"] in own and row["server_time"] <= when[0])
            found += zip(own or [row["id"]], when or [row["server_time"]], strict=True)
        count += len(frames)
    return sorted(found), count


@pytest.mark.parametrize("counters", [False, True])
@pytest.mark.parametrize("plan", PLANS)
def test_every_logged_row_is_in_the_export_or_listed_there(tmp_path, monkeypatch, plan, counters):
    monkeypatch.setattr(recording, "PIECE_ROWS", 300)
    sent = heard(np.random.default_rng(0), 0, 3, 0.5)
    sent["clock"] = counters * (1 + np.arange(len(sent)))
    rows, truth = recorded(sent, PLANS[plan])
    named = np.unique(truth[::-1], return_index=True)[1][::3]

    found, _ = found_in_export(rows, tmp_path / "scratch", len(rows) - 1 - named)

    assert found == rows[["id", "server_time"]].tolist()


def test_a_repeat_that_cannot_be_told_from_a_copy_is_listed_with_it(tmp_path):
    """A lone frozen aircraft's feeder redials onto a faster path, so its first row there comes with
    the old path's last. Equal paths that overlap by that one row log the very same rows."""
    dropped = 0
    for seed in range(200):
        rows, _ = recorded(
            heard(np.random.default_rng(seed), 0, 1, 0.0), [Line(0, 20, 2), Line(20)]
        )
        if len(once(rows, UNNAMED)) < len(rows):
            found, count = found_in_export(rows, tmp_path / str(seed))
            assert found == rows[["id", "server_time"]].tolist()
            dropped += len(rows) - count
    assert dropped


@pytest.mark.parametrize(("at", "gap"), [(21.0, (20, 22)), (28.0, (27, 29))])
def test_a_paused_nodes_row_that_may_be_a_repeat_is_kept_or_listed(tmp_path, at, gap):
    """In one world both connections carry a message. In the other the new one misses it, and
    carries a repeat from after the old one has ended."""

    def logged(times, gap):
        rows = np.zeros(len(times), RECEPTION)
        rows["server_time"], rows["head"], rows["signal"] = times, 0x8D400000, 16
        return recorded(rows, [Line(0, 30), Line(20, paused=(20, 45), gap=gap)])[0]

    copy, repeat = logged([10, 14, at, 40], (0, 0)), logged([10, 14, at, 35, 40], gap)

    assert np.array_equal(copy, repeat)
    assert found_in_export(copy, tmp_path / "scratch")[0] == copy[["id", "server_time"]].tolist()


def test_a_new_connection_that_has_frames_in_another_order_doubles_no_flying_aircraft():
    random = np.random.default_rng(0)
    old, new = flying(), flying()[100:]
    new["connection"] = 1
    new["server_time"] += random.random(len(new))
    rows = np.concatenate([stamped(old), stamped(np.sort(new, order="server_time"))])
    rows["id"] = range(len(rows))
    assert len(once(rows, UNNAMED)) == len(old)


def test_a_parked_transmitters_row_is_compared_only_with_those_within_ten_minutes():
    rows = np.zeros(86_400, RECEPTION)
    rows["server_time"] = rows["id"] = range(len(rows))
    rows["lag_s"][-1] = 46_399  # from a relay's spool
    stream = lining_up._indexed(in_streams(stamped(rows)))
    near = lining_up._equals_near(stream, stream.rows[40_000])
    assert sorted(near) == [*range(39_400, 40_601), 86_399]


def test_a_large_export_keeps_a_receivers_streams_whole_and_the_named_ids(tmp_path, monkeypatch):
    monkeypatch.setattr(recording, "PIECE_ROWS", 2500)
    rows, truth = recorded(heard(np.random.default_rng(0), 0, 20, 0.5), BOTH_PAUSED)
    everyone = np.tile(rows, 6)
    everyone["id"] = range(len(everyone))
    everyone["receiver"] = everyone["id"] // len(rows)
    named = everyone[everyone["connection"] == 2][["id", "head"]].astype(NAMED)
    made = recording.Recording(tmp_path, len(everyone), "abcdef")
    made.add(Heard(everyone, named))
    ids = frames_of(made)["id"]
    assert sorted(truth[ids % len(rows)]) == sorted(6 * [*set(truth)])
    assert set(named["id"]) <= set(ids)


def test_a_receiver_with_too_many_rows_for_one_piece_is_exported_once(tmp_path, monkeypatch):
    monkeypatch.setattr(recording, "PIECE_ROWS", 500)
    rows, truth = recorded(heard(np.random.default_rng(0), 0, 20, 0.5), [Line(), Line(0, 99, 2)])
    made = recording.Recording(tmp_path, len(rows), "a")
    made.add(Heard(rows))
    assert sorted(truth[frames_of(made)["id"]]) == sorted(set(truth))
