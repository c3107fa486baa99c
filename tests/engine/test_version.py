import hashlib
from functools import partial

import pytest

from skywatch.engine.context import RULES
from skywatch.model.model import ENGINE_VERSION
from tests.engine.fingerprint.test_evidence import Crowd
from tests.engine.stage import HEAD, Stage, cruise

DIGESTS = {("1", 1): "f9032ecd238271dc", ("1", 2): "ad5de827a1c82571", ("1", 3): "847f7f28c8e60603"}


@pytest.mark.parametrize("rules", range(1, RULES + 1))
def test_verdicts_change_only_with_the_rules_or_the_engine_version(rules):
    """If this fails, stored verdicts no longer replay. Put the change under new RULES."""
    stage = Stage()
    claims = [cruise, partial(cruise, north_km=2), partial(cruise, east_km=300)]
    claims += [lambda t: cruise(20), lambda t: cruise(t, north_km=0.04 * (t - 20))]
    for k, claim in enumerate(claims):
        for clocked in (True, False):
            how = {"by": range(k, 8), "head": HEAD + 2 * k + clocked, "clocked": clocked}
            stage.fly(0, 20, **how).fly(20, 60, claim=claim, **how).fly(60, 100, **how)
    stage.mix_up_twins((52, 45), head=HEAD + 50).outlast_a_third()
    crowd = Crowd().fly(0, 30).fly(50, 70).fly(90, 91).fly(91, 110, claim=claims[2])
    fields = ("id", "verdict", "resolution_km", "receptions", "incident", "true_radius_km")
    verdicts = stage.run(rules) + crowd.run(rules)
    rows = sorted(repr([verdict[name] for name in fields]) for verdict in verdicts)
    digest = hashlib.sha256("".join(rows).encode()).hexdigest()[:16]
    assert digest == DIGESTS[ENGINE_VERSION, rules]
