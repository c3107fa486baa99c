"""What a benchmark counts as wrong, and how long it waits before it counts."""

from types import SimpleNamespace

import numpy as np
import pytest

from skywatch.client.events import Event
from skywatch.testbed.bench import clients
from skywatch.testbed.bench.everyone import miscounted
from skywatch.testbed.bench.plan import LINGER_S, LONGEST_BACKLOG_S
from skywatch.testbed.bench.report import false_incidents, wrong_incidents
from tests.testbed.bench.test_waits import columns

SENT = columns("aircraft episode", (0xA, 0), (0xA, -1), (0xB, -1))
TRUE_ALERT = "00000a", "true", "confirmed"


def wrong(hours, *alerts):
    told = columns("aircraft incident confidence", TRUE_ALERT, *alerts)
    return [*wrong_incidents(false_incidents(SENT, told, hours)).values()]


def test_any_message_with_no_verdict_or_with_more_than_its_sendings_is_wrong():
    once, to_two, twice, repeated, too_often, missing, unheard = range(7)
    sent = np.array([once, to_two, twice, *[repeated, too_often] * 2, missing, unheard])
    verdicts = columns(
        "key seq issued",
        *[(once, 1, 1.0), (to_two, 2, 1.0), (twice, 3, 1.0), (to_two, 2, 1.0), (twice, 0, 9.0)],
        *[(repeated, seq, 2.0) for seq in (4, 5)],
        *[(too_often, seq, 3.0) for seq in (6, 7, 8)],
    )
    found = miscounted(sent, np.arange(unheard), verdicts)
    assert [each.tolist() for each in found] == [[missing], [twice, too_often]]


def test_a_spoofed_aircrafts_incident_is_not_wrong():
    assert wrong(1) == [0, 0]


def test_a_false_incident_is_wrong_once_it_is_confirmed_however_long_the_run():
    opened, updated = ("00000b", "one", "unconfirmed"), ("00000b", "one", "confirmed")
    assert wrong(5000, opened, opened) == [0, 0]
    assert wrong(5000, opened, updated, updated) == [1, 0]


@pytest.mark.parametrize(
    ("hours", "count", "is_over"), [(650, 3, False), (650, 4, True), (5, 1, True), (20, 1, False)]
)
def test_unconfirmed_ones_are_wrong_if_clearly_over_the_ceiling(hours, count, is_over):
    alerts = [(f"{0x100 + number:06x}", str(number), "unconfirmed") for number in range(count)]
    assert wrong(hours, *alerts) == [0, count * is_over]


@pytest.mark.parametrize(
    ("kind", "data", "at", "done_at"),
    [
        ("verdicts", b"[]", 101, 100 + LINGER_S),
        ("status", b'{"delayed": false}', 130, 100 + LINGER_S),
        ("status", b'{"delayed": true}', 130, 135),
        ("late", b"[]", 130, 135),
        ("status", b'{"delayed": true}', 9000, 100 + LINGER_S + LONGEST_BACKLOG_S),
    ],
)
def test_clients_wait_for_a_backlog_but_not_for_ever(monkeypatch, kind, data, at, done_at):
    notes = clients._Notes(SimpleNamespace(one_in=1, start=0.0))
    monkeypatch.setattr(clients, "time", SimpleNamespace(time=lambda: at))
    notes.hear_verdicts(1, Event(kind, "1", data))
    assert notes.done_at(100) == done_at
