import pytest

from skywatch.cluster.registry import Fleet
from skywatch.live.delivery.fleets import Fleets
from tests.core.engine.stage import Stage


@pytest.mark.parametrize("sent", ["FIN77", " FIN77", "   FIN77"])
def test_a_callsign_is_in_the_fleet_that_it_is_shown_to_be_in(sent):
    stage = Stage().fly(0, 10).identify(3, sent, range(4))
    assert stage.run()[-1]["callsign"] == "FIN77"
    last = [each.verdicts for each in stage.outcomes if len(each.verdicts)][-1]
    owners, _ = Fleets({7: Fleet(callsigns=("FIN",))}).members(last["head"], last["callsign"])
    assert set(owners) == {7}
