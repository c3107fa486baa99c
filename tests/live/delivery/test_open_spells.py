"""Spells that are still wrong. journal/bugs/ has a file for each."""

import pytest
from msgspec.structs import replace

from skywatch.formats.reports import Account, Flight
from skywatch.formats.steps import Position, Step
from skywatch.migrations.spells import spells_in
from tests.live.delivery.desk import Desk
from tests.live.delivery.stage import Script


def still_open(bug):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=bug)


@still_open("upgrade-invents-long-spells")
def test_a_flight_that_0_5_saved_is_not_said_to_have_gone_unheard():
    accounts = [Account("area-00000a-1", [Flight("00000a", 10, 80, no_fix=True)])]
    (spell,) = spells_in(Step(200, Position(0, []), [], {}, None, accounts=accounts))
    assert spell.ending != "unheard"


@still_open("thinned-spell-told-twice")
def test_a_successor_merges_late_evidence_into_any_recent_spell():
    script, desk = Script(), Desk()
    for since in 10, 30, 50:
        script.listed("no_fix", 7, since, since + 10)
    for second in range(1, 120):
        desk.take(script.at(second))
    desk.fail_over()
    (late := Script()).listed("no_fix", 7, 31, 40)
    desk.take(replace(script.at(120), no_fix=late.at(38).no_fix))
    assert len(desk.spells) == 3
