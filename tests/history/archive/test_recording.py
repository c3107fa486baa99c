"""`export receptions` gives each reception once, however many connections carried it."""

import numpy as np
import pytest

from skywatch.core.engine.outcome import LOST, VERDICT, Outcome
from skywatch.core.engine.tables import verdict_table
from skywatch.core.intake.records import BACKLOG, CLOCKED, RECEPTION
from skywatch.history.archive import heard, recording
from skywatch.history.archive.recording import Recording
from skywatch.history.archive.selection import ALWAYS, Period, Selection
from skywatch.history.archive.twins import once
from tests.history.archive.exported import frames_of
from tests.history.archive.test_stamps import stamped

HEAD = 0x8D4CA000


def rows_of(*copies, clock=0, flags=0):
    """Each is (server time, connection), or those and its lag. Ids count from 0."""
    rows = np.zeros(len(copies), RECEPTION)
    rows["id"], rows["head"], rows["clock"], rows["flags"] = range(len(rows)), HEAD, clock, flags
    for row, (time, connection, *lag) in zip(rows, copies, strict=True):
        row["server_time"], row["connection"], row["lag_s"] = time, connection, sum(lag)
    return rows


def kept(rows, named=()):
    return sorted(once(rows, np.array(named, np.int64))[["id", "server_time"]].tolist())


@pytest.mark.parametrize(("named", "kept_id"), [([], 1), ([1], 1), ([0], 0), ([2], 2)])
def test_copies_with_one_counter_keep_the_named_id_and_the_first_time(named, kept_id):
    rows = rows_of((10.2, 1), (10.1, 2), (9000, 3), clock=77, flags=CLOCKED)
    assert kept(rows, named) == [(kept_id, 10.1)]


@pytest.mark.parametrize("flags", [0, CLOCKED])
def test_a_frame_that_its_receiver_reports_twice_is_one_reception(flags):
    assert kept(rows_of((10, 1), (10, 1), clock=77, flags=flags)) == [(0, 10)]


def test_every_named_id_stays():
    assert kept(rows_of((10, 1), (900, 2), clock=77), named=[0, 1]) == [(0, 10), (1, 900)]


@pytest.mark.parametrize("clock", [0, 77], ids=["no counter", "a stuck counter"])
def test_a_frozen_position_is_a_reception_for_each_repeat_on_a_connection(clock):
    rows = rows_of((1, 1), (1.1, 2), (1.5, 2), (1.6, 1), (2, 1), (62, 2, 59.9), clock=clock)
    assert kept(rows) == [(0, 1), (2, 1.5), (4, 2)]


def test_a_stuck_counter_that_a_new_connection_took_for_running_merges_no_repeats():
    rows = rows_of(*((second, 1) for second in range(1, 6)), clock=77)
    rows["flags"][0] = CLOCKED
    assert len(kept(rows)) == 5


def test_with_no_counter_equal_bytes_are_one_reception_only_within_ten_minutes():
    assert kept(rows_of((1, 1), (500, 2), (700, 3))) == [(0, 1), (2, 700)]


@pytest.mark.parametrize("field", ["receiver", "clock", "body", "head"])
def test_rows_that_differ_are_never_merged(field):
    rows = rows_of((1, 1), (1, 2), clock=77, flags=CLOCKED)
    rows[field][1] += 1
    assert len(kept(rows)) == 2


@pytest.mark.parametrize("count", [0, 3000])
def test_a_recording_of_many_pieces_is_in_order_and_whole(tmp_path, monkeypatch, count):
    monkeypatch.setattr(recording, "PIECE_ROWS", 500)
    random, first = np.random.default_rng(0), np.zeros(count, RECEPTION)
    first["id"], first["flags"], first["clock"] = (
        range(count),
        CLOCKED,
        random.permutation(count) + 1,
    )
    first["head"], first["receiver"] = HEAD + random.integers(0, 50, count), first["id"] % 3
    first["server_time"] = random.integers(0, 200, count)
    second = first.copy()
    second["id"] += count
    second["server_time"] += random.choice([0.5, 7200], count)
    verdicts = np.zeros(count // 2, VERDICT)
    verdicts["head"], verdicts["used"] = second["head"][::2], 1

    made = Recording(tmp_path, 2 * count, "abc")
    for rows in np.array_split(random.permutation(np.append(first, second)), 17):
        made.add(heard.Heard(rows))
    outcome = Outcome(1, "", verdicts, second["id"][::2].copy(), np.zeros(0, LOST), [])
    made.add(heard.of(first[:0], verdict_table(outcome), (), ALWAYS))

    first["id"][::2] += count
    fields = ["server_time", "receiver", "clock", "id"]
    assert frames_of(made)[fields].tolist() == sorted(first[fields].tolist())


def test_each_reception_is_in_one_period_however_late_its_other_copy(tmp_path):
    resent = rows_of((99.9, 1), (100.1, 2), (7299.9, 3, 7200), clock=5, flags=CLOCKED)
    only_resent = rows_of((7350, 3, 7200), clock=6, flags=CLOCKED)
    clockless = rows_of((190, 1), (260, 2))
    rows = np.concatenate([resent, only_resent, clockless])
    rows["id"] = range(len(rows))
    found = []
    for since in (0, 100, 200, 7200):
        (folder := tmp_path / str(since)).mkdir()
        made = Recording(folder, len(rows), "a", Selection(Period(since, since + 100)))
        made.add(heard.Heard(rows))
        found.append(frames_of(made)["id"].tolist())
    assert found == [[0], [4, 3], [], []]


LEVELS = {"steady": [90] * 40, "wavering": np.random.default_rng(0).integers(85, 95, 40).tolist()}


def stream(connection, sendings, levels, held_until=0):
    """A frozen position, once a second, from a receiver with no counter."""
    rows = rows_of(
        *((max(second + 0.01 * connection, held_until), connection) for second in sendings)
    )
    rows["signal"] = np.take(levels, sendings)
    rows["flags"] = BACKLOG * (rows["server_time"] == held_until)
    return rows


@pytest.fixture(params=["stamped", "by an earlier release"])
def exported(request):
    def export(*streams):
        rows = np.concatenate(streams)
        rows["id"] = range(len(rows))
        rows = np.sort(rows, order=["server_time", "id"])
        for connection in set(rows["connection"]) if request.param == "stamped" else ():
            own = rows["connection"] == connection
            rows[own] = stamped(rows[own])
        return np.sort(once(rows, np.zeros(0, np.int64)), order=["server_time", "id"])

    return export


@pytest.mark.parametrize("levels", LEVELS.values(), ids=LEVELS)
@pytest.mark.parametrize("paused", [1, 3])
@pytest.mark.parametrize("since", [1, 10], ids=["from before", "made during the pause"])
def test_a_paused_connections_repeats_are_twins_of_the_others(exported, levels, paused, since):
    before = stream(paused, range(1, 10), levels)[since - 1 :]
    rows = exported(
        stream(2, range(1, 40), levels), before, stream(paused, range(10, 40), levels, 30.5)
    )
    assert rows["signal"].tolist() == levels[1:]
    assert rows["server_time"] == pytest.approx(range(1, 40), abs=0.05)


@pytest.mark.parametrize("held_until", [0, 45], ids=["at once", "to a paused node"])
def test_what_a_receiver_hears_after_it_reconnects_is_not_merged_with_what_it_heard_before(
    exported,
    held_until,
):
    levels = LEVELS["wavering"]
    rows = exported(stream(1, range(1, 20), levels), stream(2, range(23, 40), levels, held_until))
    assert rows["signal"].tolist() == levels[1:20] + levels[23:]


@pytest.mark.parametrize("levels", [[90] * 60, [88, 90, 89, 91] * 15], ids=["constant", "cyclic"])
@pytest.mark.parametrize(("old", "new"), [(1, 2), (2, 1)])
@pytest.mark.parametrize(
    ("silent_s", "paused"), [(0, None), (6, None), (0, "old"), (0, "new")], ids=str
)
def test_a_connection_has_no_twins_on_one_that_ended_before_it_began(
    exported, levels, old, new, silent_s, paused
):
    streams = (
        stream(old, range(1, 10), levels),
        stream(old, range(10, 20), levels, 40.5 * (paused == "old")),
        stream(new, range(20 + silent_s, 60), levels, 40.5 * (paused == "new")),
    )
    assert len(exported(*streams)) == 59 - silent_s


@pytest.mark.parametrize("levels", LEVELS.values(), ids=LEVELS)
@pytest.mark.parametrize("again", [1, 3, 12])
def test_what_both_connections_carried_at_a_handover_is_exported_once(exported, levels, again):
    rows = exported(stream(1, range(1, 20), levels), stream(2, range(20 - again, 40), levels))
    assert rows["signal"].tolist() == levels[1:]


def test_other_messages_show_that_a_paused_connection_existed(exported):
    levels = LEVELS["wavering"]
    others = stream(1, [1, 30], levels), stream(2, [1], levels)
    for each in others:
        each["body"] = 1
    repeats = stream(1, range(10, 16), levels), stream(2, range(10, 13), levels, 20.5)
    assert exported(*others, *repeats)["connection"].tolist() == [1] * 8


def test_equal_bytes_at_another_level_are_another_reception(exported):
    assert len(exported(stream(1, [1], [0, 90]), stream(2, [1], [0, 91], held_until=100))) == 2


def test_a_connection_that_runs_behind_with_nothing_to_show_it_is_known_by_its_levels(exported):
    prompt, slow = (stream(each, range(1, 40), LEVELS["wavering"]) for each in (1, 2))
    slow["server_time"] += 7
    assert exported(prompt, slow)["connection"].tolist() == [1] * 39


def amid_traffic(connection, sendings, levels, held_until=0):
    """`stream`, with the sixteen positions of other aircraft that came before each sending."""
    own = stream(connection, sendings, levels, held_until)
    rows = np.repeat(own, 17).reshape(-1, 17)
    rows["head"][:, :16] += np.arange(1, 17, dtype="u4")
    rows["body"][:, :16] = np.array(sendings)[:, None]
    return rows.ravel()


def repeats_in(rows):
    return int(np.sum(rows["head"] == HEAD))


def cases(unstamped, needing_stamps):
    both = [("stamped", case) for case in (*unstamped, *needing_stamps)]
    return both + [("by an earlier release", case) for case in unstamped]


@pytest.mark.parametrize(
    ("exported", "levels"), cases(["wavering"], ["steady"]), indirect=["exported"]
)
def test_repeats_on_either_side_of_a_short_overlap_are_all_exported(exported, levels):
    levels = LEVELS[levels]
    others = stream(1, [21], levels), stream(2, [18], levels)
    for body, each in enumerate(others, 1):
        each["body"] = body
    before, after = stream(1, range(1, 20), levels), stream(2, range(20, 40), levels)
    assert len(exported(*others, before, after)) == 2 + 39


@pytest.mark.parametrize("exported", ["stamped"], indirect=True)
def test_steady_repeats_on_either_side_of_a_short_overlap_are_all_exported(exported):
    levels = LEVELS["steady"]
    before, after = amid_traffic(1, range(1, 21), levels), amid_traffic(2, range(20, 40), levels)
    after["server_time"][:16] -= 1.5  # so the overlap holds no repeat, but would seem to
    assert repeats_in(exported(before[:-1], after)) == 39


@pytest.mark.parametrize("exported", ["stamped"], indirect=True)
@pytest.mark.parametrize("levels", LEVELS.values(), ids=LEVELS)
def test_a_second_connection_to_a_paused_node_doubles_nothing_though_the_first_ends_meanwhile(
    exported, levels
):
    held = amid_traffic(2, range(10, 40), levels, 30.5)
    assert repeats_in(exported(amid_traffic(1, range(1, 20), levels), held)) == 39


@pytest.mark.parametrize(("exported", "repeats"), cases([1, 5], [3]), indirect=["exported"])
def test_a_few_repeats_on_a_connection_that_runs_behind_are_exported_once(exported, repeats):
    sendings = range(1, repeats + 1)
    prompt, slow = (amid_traffic(each, sendings, LEVELS["wavering"]) for each in (1, 2))
    slow["server_time"] += 7
    assert repeats_in(exported(prompt, slow)) == repeats


@pytest.mark.parametrize("exported", ["stamped"], indirect=True)
def test_a_second_connection_to_a_paused_node_doubles_nothing_of_a_lone_aircraft(exported):
    levels = LEVELS["wavering"]
    held = stream(2, range(10, 40), levels, 30.5)
    assert len(exported(stream(1, range(1, 20), levels), held)) == 39


@pytest.mark.parametrize(
    ("exported", "repeats"),
    [*cases([5], [3]), ("by an earlier release", 1)],
    indirect=["exported"],
)
def test_a_lone_aircrafts_few_repeats_on_a_slower_connection_are_exported_once(exported, repeats):
    prompt, slow = (stream(each, range(1, repeats + 1), LEVELS["wavering"]) for each in (1, 2))
    slow["server_time"] += 7
    assert len(exported(prompt, slow)) == repeats


@pytest.mark.parametrize("exported", ["stamped"], indirect=True)
def test_a_connections_only_row_is_kept_if_it_opened_after_its_twin_came(exported):
    """A limit: a copy on a path that is 7 s slower is the same row as a repeat after a redial."""
    first, repeat, slow = (
        stream(*each, LEVELS["steady"]) for each in [(1, [1]), (2, [8]), (2, [1])]
    )
    slow["server_time"] += 7
    assert slow == repeat
    assert len(exported(first, repeat)) == 2


@pytest.mark.parametrize(("exported", "level"), cases([61], [60]), indirect=["exported"])
def test_two_sendings_on_a_connection_that_is_two_seconds_slower_are_exported_once(exported, level):
    levels, bodies = [70, 80, 50, 60, level, 40, 90, 30], [1, 2, 3, 0, 0, 4, 5, 6]
    prompt, slow = (stream(each, range(8), levels) for each in (1, 2))
    prompt["body"] = slow["body"] = bodies
    slow["server_time"] += 2
    assert len(exported(prompt, slow)) == 8


def frames(folder, rows, ids="a", period=ALWAYS):
    folder.mkdir()
    made = Recording(folder, len(rows), ids, Selection(period))
    made.add(heard.Heard(rows))
    return frames_of(made)["id"].tolist()


def test_an_undated_twin_of_a_dated_copy_is_not_in_the_next_period(tmp_path):
    rows = rows_of((50, 1), (145, 2), clock=5)
    rows["flags"] = CLOCKED, BACKLOG
    periods = [frames(tmp_path / str(t), rows, period=Period(t, t + 100)) for t in (0, 100)]
    assert periods == [[0], []]


def test_what_a_receiver_sends_again_after_its_site_is_corrected_is_exported_once(tmp_path):
    rows = rows_of((1, 1), (1, 1), (2, 2, 1), clock=5, flags=CLOCKED)
    rows["receiver"] = range(3)
    assert frames(tmp_path / "all", rows, ids="aba") == [0, 1]
