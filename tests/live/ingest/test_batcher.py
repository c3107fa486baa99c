import socket
import time
from itertools import islice

import numpy as np
import pytest

from skywatch.core.intake.records import BACKLOG, CLOCKED, EXCESS, HEARSAY, TURN, YOUNG
from skywatch.history.archive.twins import once
from skywatch.live.ingest.batching.batcher import Batcher
from skywatch.live.ingest.connections.connection import Connection, Sweep, age_of
from skywatch.live.ingest.connections.relays import Relay
from skywatch_feed.wire import Hello, Piece, encode
from tests.core.intake.streams import POSITION, START, beast, position


def cut(batcher, connection, data, seconds, behind=False):
    connection.unread += data
    receptions = batcher.cut(Sweep([connection], behind), START + seconds).receptions
    receptions["flags"] %= TURN  # these tests send the same bytes throughout
    return receptions


def heard(*seconds):
    return b"".join(beast(POSITION, int(12e6 * (1 + second))) for second in seconds)


def test_what_a_thawed_node_reads_is_backlog_until_it_has_caught_up():
    batcher, connection = Batcher(0, None), Connection(None, 0)
    sweeps = [(0, False), (15, True), (15.2, True), *((15.4 + i / 5, False) for i in range(4))]
    flags = [cut(batcher, connection, beast(POSITION), *sweep)["flags"][0] for sweep in sweeps]
    assert flags == [YOUNG, *[BACKLOG] * 5, 0]


def lone_copy(ingest, dialled_s, read_s, frozen_s=np.inf):
    """Of a connection that brings one position, with no counter."""
    batcher, connection = Batcher(ingest, None), Connection(None, 0)
    if dialled_s > frozen_s:
        batcher.cut(Sweep([]), START + frozen_s)
        connection.waited_s = read_s - dialled_s
    for seconds in range(dialled_s, min(read_s, frozen_s)):
        cut(batcher, connection, b"", seconds)
    return cut(batcher, connection, beast(POSITION), read_s)


@pytest.mark.parametrize(
    ("one", "other", "receptions"),
    [
        pytest.param((0, 20), (0, 27), 1, id="a slower path"),
        pytest.param((0, 20), (23, 27), 2, id="a redial"),
        pytest.param((5, 20), (0, 40, 15), 1, id="a paused node"),
        pytest.param((25, 30), (0, 40, 15), 2, id="a move from a paused node"),
        pytest.param((0, 28), (20, 40, 15), 1, id="a second made to a paused node"),
        pytest.param((0, 21), (20, 40, 15), 2, id="a move to a paused node"),
        pytest.param((30, 45), (20, 40, 15), 2, id="a visit to a paused node"),
    ],
)
def test_export_tells_a_copy_from_a_repeat_by_the_connections_ages(one, other, receptions):
    rows = np.concatenate([lone_copy(0, *one), lone_copy(1, *other)])
    rows["id"] = 0, 1
    assert len(once(rows, np.zeros(0, np.int64))) == receptions


def test_a_connections_age_counts_its_wait_to_be_accepted():
    began = time.monotonic()
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as feeder,
    ):
        time.sleep(0.2)
        feeder.sendall(beast(POSITION))
        with server.accept()[0] as link:
            assert 0.15 < age_of(link) < time.monotonic() - began + 0.05


def test_a_flood_cannot_keep_a_node_thawing():
    batcher, connection = Batcher(0, None), Connection(None, 0)
    for seconds in [0, *np.arange(15, 31, 0.2)]:
        cut(batcher, connection, beast(POSITION), seconds, behind=True)
    assert not batcher.is_thawing


def test_a_thawed_node_keeps_the_lags_that_a_clock_shows():
    batcher, connection = Batcher(0, None), Connection(None, 0)
    for second in range(5):
        cut(batcher, connection, heard(second), second)
    receptions = cut(batcher, connection, heard(10, 18, 19.9), 20)
    assert receptions["lag_s"] == pytest.approx([10, 2, 0.1], abs=0.02)
    flags = receptions["flags"].tolist()  # so quiet a stream may hide a step
    assert flags == [CLOCKED | BACKLOG | YOUNG, CLOCKED | YOUNG, CLOCKED]


def test_a_late_connection_does_not_disturb_its_receivers_prompt_one():
    batcher, prompt, late = Batcher(0, None), Connection(None, 0), Connection(None, 0)
    for second in range(60):
        prompt.unread, late.unread = heard(second), heard(min(second, 10 + (second - 10) / 2))
        receptions = batcher.cut(Sweep([prompt, late]), START + second).receptions
    assert receptions["receiver"].tolist() == [0, 0]
    assert (receptions["flags"] % TURN).tolist() == [CLOCKED, CLOCKED | BACKLOG | YOUNG]
    assert receptions["lag_s"] == pytest.approx([0, 24.5], abs=0.1)


def test_a_spool_keeps_its_age_and_is_charged_to_the_hours_that_it_covers():
    batcher, connection = Batcher(0, None), Connection(None, 0, Relay(Hello("", 0)))
    ages_s = np.arange(7200, 3, -0.5)
    frames = (beast(position(1, i), 10**9 + 6_000_000 * i) for i in range(len(ages_s)))
    pieces = map(Piece, range(len(ages_s)), ages_s.tolist(), frames)
    windows = iter(lambda: b"".join(map(encode, islice(pieces, 500))), b"")
    receptions = np.concatenate([cut(batcher, connection, window, 0) for window in windows])
    assert np.all(receptions["server_time"] == START)
    assert receptions["lag_s"] == pytest.approx(ages_s, abs=0.01)
    assert np.all(receptions["flags"] & (BACKLOG | EXCESS | HEARSAY) == BACKLOG)


@pytest.mark.parametrize(
    "data",
    [b"\x00\x02no", encode(Piece(1, float("nan"), b"")), encode(Piece(1, 0.0, b"")) * 2000],
    ids=["text", "no age", "too many"],
)
def test_a_relay_that_breaks_the_protocol_is_reported(data):
    batcher, connection = Batcher(0, None), Connection(None, 0, Relay(Hello("", 0)))
    assert not len(cut(batcher, connection, data, 0)) and batcher.dropped == [connection]


def test_a_spool_that_queues_on_a_slow_line_keeps_its_age():
    batcher, connection = Batcher(0, None), Connection(None, 0, Relay(Hello("", 0, sent_s=70.0)))
    cut(batcher, connection, b"", 0)
    for second in range(1, 17):
        piece = Piece(second, 40.0 - 2 * second, heard(2 * second), sent_s=70.0)
        (reception,) = cut(batcher, connection, encode(piece), second)
        assert second - reception["lag_s"] == pytest.approx(2 * second - 40, abs=0.02)


@pytest.mark.parametrize("step_s", [-30, 30])
def test_a_relays_pieces_are_dated_rightly_when_one_clock_has_stood_still(step_s):
    relay = Relay(Hello("", 0, sent_s=70.0))
    relay.ages_s([], START)
    piece = Piece(1, 0.5, b"", sent_s=110.0 + step_s, sent_after=START + 39.9)
    assert relay.ages_s([piece], START + 40) == pytest.approx([0.55], abs=0.06)


def test_what_was_spooled_before_a_reboot_is_of_uncertain_age():
    batcher, connection = Batcher(0, None), Connection(None, 0, Relay(Hello("", 0)))
    pieces = (Piece(n, 100.0 - n, heard(n), is_sure=False) for n in range(20))
    assert set(cut(batcher, connection, b"".join(map(encode, pieces)), 0)["flags"] % YOUNG) == {
        BACKLOG
    }


def test_a_spool_that_is_dated_before_what_its_feed_last_sent_is_no_flood():
    batcher, connection = Batcher(0, None), Connection(None, 0, Relay(Hello("", 0)))
    cut(batcher, connection, encode(Piece(0, 0.0, heard(0))), 0)
    pieces = (Piece(n, 3625.0 - n, heard(n) + beast(position(n))) for n in range(1, 25))
    flags = cut(batcher, connection, b"".join(map(encode, pieces)), 25)["flags"]
    assert len(flags) == 48 and not np.any(flags & EXCESS)


@pytest.mark.parametrize("at_once", [1, 20])
def test_a_receiver_that_dials_quickly_gets_no_fresh_allowances(at_once):
    batcher, connections, admitted = Batcher(0, None), [], 0
    for sweep in range(20 // at_once):
        for _ in range(at_once):
            addresses = range(first := len(connections) * 4000, first + 4000)
            connections.append(
                Connection(None, 0, unread=b"".join(beast(position(a)) for a in addresses))
            )
        for each in connections[:-4]:
            each.closed = True
        changed = connections[: -at_once - 5 : -1]
        flags = batcher.cut(Sweep(changed), START + sweep / 5).receptions["flags"]
        admitted += np.count_nonzero(flags & EXCESS == 0)
    assert 4000 <= admitted < 2 * 4100 and len(batcher.feeds.all_open()[0]) == 4


def test_a_receivers_further_connections_bring_no_further_allowances():
    floods = (range(first, first + 4000) for first in range(0, 16_000, 4000))
    connections = [
        Connection(None, 0, unread=b"".join(beast(position(a)) for a in each)) for each in floods
    ]
    flags = (batcher := Batcher(0, None)).cut(Sweep(connections), START).receptions["flags"]
    assert np.count_nonzero(flags & EXCESS == 0) < 4100
    assert len(batcher.intake.quarantined_at(START)) == 4


@pytest.mark.xfail(reason="redial-evades-flood-limits", strict=True, raises=AssertionError)
def test_a_receivers_further_nodes_bring_no_further_allowances():
    admitted, told = 0, []
    for node in range(3):
        (batcher := Batcher(node, None)).quarantines.hear(told, START)
        data = b"".join(beast(position(3900 * node + n)) for n in range(3900))
        admitted += np.count_nonzero(
            cut(batcher, Connection(None, 0), data, 0)["flags"] & EXCESS == 0
        )
        told = batcher.quarantines.current
    assert admitted < 4100


def test_connections_that_meet_the_same_aircraft_pay_for_them_once():
    data = b"".join(beast(position(address)) for address in range(3900))
    connections = [Connection(None, 0, unread=data) for _ in range(4)]
    flags = Batcher(0, None).cut(Sweep(connections), START).receptions["flags"]
    assert len(flags) == 4 * 3900 and not np.any(flags & EXCESS)


def test_a_quarantine_holds_on_a_new_connection_and_ends_on_time():
    batcher, flooding, new = Batcher(0, None), Connection(None, 0), Connection(None, 0)
    cut(batcher, flooding, beast(POSITION) * 5000, 0)
    hearsay = [
        cut(batcher, new, beast(POSITION), second)["flags"][0] & HEARSAY for second in range(1, 33)
    ]
    assert all(hearsay[:29]) and not any(hearsay[30:])


def test_a_hub_pays_only_for_its_listed_receivers():
    batcher, hub = (
        Batcher(0, lambda _hub, source: 0 if source == 1 else None),
        Connection(None, "north"),
    )
    data = b"".join(b"\x1a\xe3" + source.to_bytes(8) + beast(POSITION) for source in range(1, 11))
    assert len(cut(batcher, hub, data, 0)) == 1 and hub.owed == len(data) // 10


def test_a_hub_pays_for_a_flood_under_an_unlisted_id():
    batcher, hub = Batcher(0, lambda _hub, _source: None), Connection(None, "north")
    flood = beast(POSITION) * 250_000  # more bytes than a listed receiver can save up
    cut(batcher, hub, b"\x1a\xe3" + (2).to_bytes(8) + flood, 0)
    assert hub.owed_for_strangers > len(flood)


def test_made_up_ages_do_not_lift_the_limit_on_new_addresses():
    batcher, taken = Batcher(0, None), []
    for turn, second in enumerate([*range(10), 1000]):
        data = b"".join(beast(position(2000 * turn + n)) for n in range(2000))
        connection = Connection(None, 0, Relay(Hello("", 0)), closed=True)
        taken.append(
            len(cut(batcher, connection, encode(Piece(1, 1e6 - 500 * turn, data)), second))
        )
        assert batcher.dropped == [connection] * (not taken[-1])
    assert taken == [2000] * 6 + [0] * 4 + [2000]


def test_a_long_spool_that_is_dated_before_what_its_feed_last_sent_is_charged_to_its_own_time():
    batcher, connection = Batcher(0, None), Connection(None, 0, Relay(Hello("", 0)))
    cut(batcher, connection, encode(Piece(0, 0.0, beast(POSITION))), 0)
    for first in range(0, 6000, 500):
        pieces = (Piece(n, 4000 - n / 2, beast(position(1, n))) for n in range(first, first + 500))
        flags = cut(batcher, connection, b"".join(map(encode, pieces)), 1)["flags"]
        assert len(flags) == 500 and not np.any(flags & EXCESS)
