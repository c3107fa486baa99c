from skywatch.core.engine.engine import Engine
from skywatch.core.intake.records import empty_batch
from tests.core.engine.stage import T0, Stage


def test_lost_comes_at_once_after_a_verdict_on_an_aircraft_that_has_long_been_unheard():
    """The last message is in a log that stalls for 18 s."""
    stage, engine = Stage().fly(0, 12), Engine()
    *prompt, (_, stalled) = [each for each in stage.batches() if len(each[1].receptions)]
    later = [(T0 + n / 10, stalled if n == 300 else empty_batch()) for n in range(120, 400)]
    outcomes = [engine.tick(batch, stage.model, now, now)[0] for now, batch in prompt + later]
    assert max(each.issued for each in outcomes if len(each.verdicts)) == T0 + 30
    assert max(each.issued for each in outcomes if len(each.lost)) == T0 + 30
