"""An incident is unconfirmed while an innocent cause would give its evidence, and no longer."""

from functools import reduce

import pytest

from skywatch.core.engine.carryover import carryover_after
from skywatch.core.engine.engine import Engine
from tests.core.engine.stage import T0, Stage, cruise, first, kinds, late
from tests.core.engine.test_snapshot import run
from tests.core.engine.test_witnesses import PAIR, north

UNTIMED = 1, 2


def confidences(changes):
    """Each one that was told, in order, with the state of the alert that first told it."""
    first_told = {}
    for change in changes:
        first_told.setdefault(change.confidence, change.state)
    assert [change.confidence for change in changes] == sorted(
        (change.confidence for change in changes), reverse=True
    ), "a confidence fell"
    return list(first_told.items())


def partly_timed():
    stage = Stage()
    stage.model.clocks["island"][list(UNTIMED)] = 0
    return stage


def east(km):
    return lambda t: cruise(t, east_km=km)


@pytest.mark.parametrize("honest_s", [0, 20])
def test_what_many_clocks_show_opens_confirmed(honest_s):
    stage = Stage().fly(0, honest_s).fly(honest_s, 30, north(20))
    stage.run()
    assert confidences(stage.incidents) == [("confirmed", "opened")]
    assert "Unconfirmed" not in stage.incidents[0].evidence


@pytest.mark.parametrize(
    ("honest_s", "hearers", "cause"),
    [(0, PAIR, "wrong clock or site"), (20, UNTIMED, "second aircraft")],
    ids=["two clocks", "a bare jump"],
)
def test_weak_evidence_names_its_doubt_until_more_clocks_confirm_it(honest_s, hearers, cause):
    stage = partly_timed().fly(0, honest_s, by=hearers).fly(honest_s, 30, east(20), by=hearers)
    verdicts = stage.fly(30, 40, east(20)).fly(40, 120, east(20), by=PAIR).fly(120, 170).run()
    assert confidences(stage.incidents) == [("unconfirmed", "opened"), ("confirmed", "updated")]
    assert cause in stage.incidents[0].evidence and stage.incidents[-1].state == "closed"
    raised = next(change for change in stage.incidents if change.confidence == "confirmed")
    assert 30 < raised.issued - T0 < 35 and raised.renewed == raised.issued
    assert {v["confidence"] for v in first(verdicts, 25, 30)} == {"unconfirmed"}
    assert {v["confidence"] for v in first(verdicts, 35, 120)} == {"confirmed"}
    assert all((v["confidence"] is None) == (v["incident"] is None) for v in verdicts)


@pytest.mark.parametrize(("km", "confidence"), [(10, "unconfirmed"), (200, "confirmed")])
def test_sites_that_the_survey_doubts_confirm_only_a_gross_error(km, confidence):
    stage = Stage()
    stage.model.clocks["site_m2"][2:, 0] = 600**2
    stage.fly(0, 30, north(km)).run()
    assert stage.incidents[-1].confidence == confidence


def test_the_next_incident_does_not_inherit_a_confirmation():
    stage = Stage().fly(0, 10, north(20)).fly(10, 60)
    stage.fly(300, 320, lambda t: east(20)(t - 300), lambda t: cruise(t - 300), PAIR).run()
    opened = [change.confidence for change in stage.incidents if change.state == "opened"]
    assert opened == ["confirmed", "unconfirmed"]


@pytest.mark.parametrize(("hearers", "kept"), [(range(8), "confirmed"), (PAIR, "unconfirmed")])
@pytest.mark.parametrize("checkpointed", [False, True])
def test_the_carryover_alone_carries_a_confidence_to_another_engine(hearers, kept, checkpointed):
    stage, engine = Stage().fly(0, 20, east(20), by=hearers), Engine()
    stage.fly(30, 50, east(20), by=PAIR)
    blank = engine.snapshot().carryover
    followed = reduce(carryover_after, run(engine, stage, 0, 25), blank)
    successor = Engine.from_carryover(engine.snapshot().carryover if checkpointed else followed)
    after = [change for each in run(successor, stage, 25, 60) for change in each.incidents]
    assert confidences(after) == [(kept, "updated")]


def test_clocks_that_show_a_leap_to_have_ended_a_spoof_end_its_suspect_verdicts():
    stage = partly_timed().fly(0, 20, east(20), by=UNTIMED).fly(20, 24, by=UNTIMED)
    verdicts = stage.fly(24, 45, by=PAIR).run()
    assert confidences(stage.incidents) == [("unconfirmed", "opened")]
    assert "suspect" not in kinds(verdicts, 26)


def test_a_clean_by_arrival_times_says_so_though_it_is_late():
    verdicts = Stage().fly(0, 10).fly(10, 10.5, late_s=8).fly(10.5, 30).run()
    assert {(v["verdict"], v["basis"]) for v in first(verdicts, 5)} == {("clean", "timing")}
    assert [(v["verdict"], v["basis"]) for v in late(verdicts)] == [("clean", "timing")]
