import hashlib
from functools import partial

import pytest

from skywatch.core.engine.context import RULES
from skywatch.core.model.model import ENGINE_VERSION
from tests.core.engine.fingerprint.test_evidence import Crowd
from tests.core.engine.stage import HEAD, Stage, cruise

DIGESTS = {("1", 1): "a1fad1cab5c3dfaf", ("1", 2): "ed220319f61344ef", ("1", 3): "b5aef197c1d617f6"}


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
    stage.fly_unheard_for(60, head=HEAD + 51)
    crowd = Crowd().fly(0, 30).fly(50, 70).fly(90, 91).fly(91, 110, claim=claims[2])
    fields = ("id", "verdict", "resolution_km", "receptions", "incident", "true_radius_km")
    verdicts = stage.run(rules) + crowd.run(rules)
    rows = sorted(repr([verdict[name] for name in fields]) for verdict in verdicts)
    digest = hashlib.sha256("".join(rows).encode()).hexdigest()[:16]
    assert digest == DIGESTS[ENGINE_VERSION, rules]
