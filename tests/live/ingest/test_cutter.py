from itertools import islice

import numpy as np
import pytest

from skywatch.core.intake.records import BACKLOG, CLOCKED, EXCESS, HEARSAY, TURN, YOUNG
from skywatch.live.ingest.connections import Connection, Sweep
from skywatch.live.ingest.cutter import Cutter
from skywatch.live.ingest.relays import Relay
from skywatch_feed.wire import Hello, Piece, encode
from tests.core.intake.streams import POSITION, START, beast, position


def cut(cutter, connection, data, seconds, behind=False):
    connection.unread += data
    receptions = cutter.cut(Sweep([connection], behind), START + seconds).receptions
    receptions["flags"] %= TURN  # these tests send the same bytes throughout
    return receptions


def heard(*seconds):
    return b"".join(beast(POSITION, int(12e6 * (1 + second))) for second in seconds)


def test_what_a_thawed_node_reads_is_backlog_until_it_has_caught_up():
    cutter, connection = Cutter(0, None), Connection(None, 0)
    sweeps = [(0, False), (15, True), (15.2, True), *((15.4 + i / 5, False) for i in range(4))]
    flags = [cut(cutter, connection, beast(POSITION), *sweep)["flags"][0] for sweep in sweeps]
    assert flags == [YOUNG, *[BACKLOG] * 5, 0]


def test_a_flood_cannot_keep_a_node_thawing():
    cutter, connection = Cutter(0, None), Connection(None, 0)
    for seconds in [0, *np.arange(15, 31, 0.2)]:
        cut(cutter, connection, beast(POSITION), seconds, behind=True)
    assert not cutter.is_thawing


def test_a_thawed_node_keeps_the_lags_that_a_clock_shows():
    cutter, connection = Cutter(0, None), Connection(None, 0)
    for second in range(5):
        cut(cutter, connection, heard(second), second)
    receptions = cut(cutter, connection, heard(10, 18, 19.9), 20)
    assert receptions["lag_s"] == pytest.approx([10, 2, 0.1], abs=0.02)
    assert receptions["flags"].tolist() == [CLOCKED | BACKLOG, CLOCKED, CLOCKED]


def test_a_late_connection_does_not_disturb_its_receivers_prompt_one():
    cutter, prompt, late = Cutter(0, None), Connection(None, 0), Connection(None, 0)
    for second in range(60):
        prompt.unread, late.unread = heard(second), heard(min(second, 10 + (second - 10) / 2))
        receptions = cutter.cut(Sweep([prompt, late]), START + second).receptions
    assert receptions["receiver"].tolist() == [0, 0]
    assert (receptions["flags"] % TURN).tolist() == [CLOCKED, CLOCKED | BACKLOG]
    assert receptions["lag_s"] == pytest.approx([0, 24.5], abs=0.1)


def test_a_spool_keeps_its_age_and_is_charged_to_the_hours_that_it_covers():
    cutter, connection = Cutter(0, None), Connection(None, 0, Relay(Hello("", 0)))
    ages_s = np.arange(7200, 3, -0.5)
    frames = (beast(position(1, i), 10**9 + 6_000_000 * i) for i in range(len(ages_s)))
    pieces = map(Piece, range(len(ages_s)), ages_s.tolist(), frames)
    windows = iter(lambda: b"".join(map(encode, islice(pieces, 500))), b"")
    receptions = np.concatenate([cut(cutter, connection, window, 0) for window in windows])
    assert np.all(receptions["server_time"] == START)
    assert receptions["lag_s"] == pytest.approx(ages_s, abs=0.01)
    assert np.all(receptions["flags"] & (BACKLOG | EXCESS | HEARSAY) == BACKLOG)


@pytest.mark.parametrize(
    "data",
    [b"\x00\x02no", encode(Piece(1, float("nan"), b"")), encode(Piece(1, 0.0, b"")) * 2000],
    ids=["text", "no age", "too many"],
)
def test_a_relay_that_breaks_the_protocol_is_reported(data):
    cutter, connection = Cutter(0, None), Connection(None, 0, Relay(Hello("", 0)))
    assert not len(cut(cutter, connection, data, 0)) and cutter.garbled == [connection]
