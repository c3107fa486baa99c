import numpy as np
import pytest

from skywatch.cluster.registry import Fleet
from skywatch.core.engine.callsigns import callsign_of
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.tables import verdict_table
from skywatch.live.delivery.fleets import Fleets
from tests.core.engine.stage import Stage
from tests.core.engine.test_degraded import flying, outcomes
from tests.core.engine.test_no_fix import NAME, by
from tests.core.engine.test_snapshot import run, stored
from tests.core.intake.test_fixes import NO_FIX, feed


@pytest.mark.parametrize("sent", ["FIN77", " FIN77", "   FIN77"])
def test_a_callsign_is_in_the_fleet_that_it_is_shown_to_be_in(sent):
    stage = Stage().fly(0, 10).identify(3, sent, range(4))
    assert stage.run()[-1]["callsign"] == "FIN77"
    last = [each.verdicts for each in stage.outcomes if len(each.verdicts)][-1]
    owners, _ = Fleets({7: Fleet(callsigns=("FIN",))}).members(last["head"], last["callsign"])
    assert set(owners) == {7}


@pytest.mark.parametrize("fails_over_s", [np.inf, 12.45, 15])
def test_a_revision_and_a_lost_keep_the_callsign_that_their_verdict_had(fails_over_s):
    """So a fleet of callsigns is sent them, and no other is."""
    stage = Stage().fly(0, 10).identify(3, "FIN1", range(4)).fly(10, 10.5, by=[0])
    stage.fly(10, 10.5, by=range(1, 8), late_s=2.5).identify(12.3, "DLH2", range(8))
    ticks = run(engine := Engine(), stage, 0, fails_over_s)
    ticks += run(Engine.restore([stored(engine)]), stage, fails_over_s, np.inf)
    verdicts = verdict_table(*ticks).to_pylist()
    assert {each["callsign"] for each in verdicts if each["revision"]} == {"FIN1"}
    (lost,) = (row for each in ticks for row in each.lost)
    assert callsign_of(lost["callsign"]) == "FIN1"


def test_a_backlog_names_an_aircraft_that_has_no_name_and_renames_none():
    stage = Stage().fly(0, 10).identify(3, "FIN1", [0]).identify(6, "DLH2", range(1, 8))
    engine, names = Engine(), set()
    for now, batch in stage.batches():
        batch.squitters["server_time"] -= 100
        verdicts = engine.tick(batch, stage.model, now, now)[0].verdicts
        names.update(map(callsign_of, verdicts["callsign"]))
    assert names == {None, "FIN1"}


def test_an_aircraft_that_was_first_heard_with_no_fix_keeps_its_callsign_once_it_has_one():
    jammed = feed(*by(range(3), (NO_FIX, 0, 20), (NAME, 4, 5)))
    told = [row for each in outcomes(jammed, flying(11, 20, 25)) for row in each.verdicts]
    assert {callsign_of(each["callsign"]) for each in told} == {"KLM1023"}
