from skywatch.core.model.clocks import ClockState
from skywatch.core.model.radios import RadioState
from skywatch.live.gateway.volunteers import describe
from skywatch.live.ingest.enquiry import ReceiverState

WELL = RadioState.TRUSTED, ClockState.CALIBRATED


def test_a_feeder_is_not_blamed_while_an_ingest_node_does_not_answer():
    assert "Check that the feeder" in describe(None, *WELL)["fix"]
    assert "part of the cluster" in describe(None, *WELL, all_answered=False)["fix"]


def test_a_feeder_that_has_stalled_has_something_to_fix():
    assert describe(ReceiverState("ingest-0", 1.0), *WELL)["fix"] is None
    assert "no position for 20 s" in describe(ReceiverState("ingest-0", 20.0), *WELL)["fix"]
