"""Counters that put an honest backlog too early open no incident, and hide no spoof."""

from unittest.mock import Mock

import numpy as np
import pytest

from skywatch.core.second_look import look
from skywatch.core.second_look.case import decode_case, encode_case, hear
from tests.core.engine.stage import EVERYONE, T0, Stage, cruise, near
from tests.core.engine.test_late import ASIDE, hold


def curving(t):
    return near(15 * np.sin(t / 65), 15 * np.cos(t / 65))


def misdated(stage, early_s, path=cruise):
    """Eight seconds are dated from 20 s on, though they were sent `early_s` later."""

    def later(t):
        return path(t + early_s)

    return hold(stage, 20, 28, 42 + early_s, later, later, EVERYONE)


@pytest.mark.parametrize(("path", "early_s"), [(cruise, 30), (curving, 90)])
@pytest.mark.parametrize("unheard", ["never", "at first", "just before", "afterwards"])
def test_an_honest_flight_opens_no_incident(path, early_s, unheard):
    stage = Stage().fly(28, early_s + 20 * (unheard != "just before"), path, path)
    if unheard != "at first":
        stage.fly(0, 20, path, path)
    if unheard != "afterwards":
        stage.fly(28 + early_s, 60 + early_s, path, path)
    misdated(stage, early_s, path).run()
    assert not stage.incidents


def test_a_spoof_beside_a_misdated_backlog_opens_an_incident_that_replays(monkeypatch):
    monkeypatch.setattr(look, "hear", hearings := Mock(wraps=hear))
    stage = misdated(Stage().fly(0, 20).fly(28, 35).fly(50, 80).fly(88, 120), 60)
    hold(stage, 35, 50, 102, ASIDE, by=EVERYONE).run()
    assert stage.incidents[0].spoofed_until > T0 + 45
    case, *rest = hearings.call_args.args
    ((_, (episode,)),) = hear(decode_case(encode_case(case)), *rest).values()
    assert episode.until == stage.incidents[0].spoofed_until


@pytest.mark.parametrize(
    ("until_s", "unheard_s"), [(110, 0), (60, 8)], ids=["no room", "it came too soon"]
)
def test_a_leap_along_the_path_opens_an_incident_if_it_cannot_be_from_then(until_s, unheard_s):
    stage = Stage().fly(0, 20).fly(28, 80).fly(80 + unheard_s, 120)
    hold(stage, 20, 28, until_s, lambda t: cruise(t + 60.2), by=EVERYONE).run()
    assert stage.incidents
