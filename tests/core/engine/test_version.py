import hashlib
from functools import partial

from skywatch.core.model.model import ENGINE_VERSION
from tests.core.engine.fingerprint.test_evidence import Crowd
from tests.core.engine.mixtures import untaught_verdicts
from tests.core.engine.stage import HEAD, Stage, cruise

DIGESTS = {"7": "9f576641af404916"}


def test_verdicts_change_only_with_the_engine_version():
    """If this fails, stored verdicts no longer replay. Raise ENGINE_VERSION, once a release."""
    stage = Stage()
    claims = [cruise, partial(cruise, north_km=2), partial(cruise, east_km=300)]
    claims += [lambda t: cruise(20), lambda t: cruise(t, north_km=0.04 * (t - 20))]
    for k, claim in enumerate(claims):
        for clocked in (True, False):
            how = {"by": range(k, 8), "head": HEAD + 2 * k + clocked, "clocked": clocked}
            stage.fly(0, 20, **how).fly(20, 60, claim=claim, **how).fly(60, 100, **how)
    stage.mix_up_twins((52, 45), head=HEAD + 50).outlast_a_third()
    stage.fly_unheard_for(60, head=HEAD + 51)
    stage.fly(20.2, 30, claims[2], by=[7], head=HEAD + 1)
    stage.fly(0, 10, head=HEAD + 52).fly(12, 30, head=HEAD + 52)
    stage.fly(10, 12, late_s=15, head=HEAD + 52)
    crowd = Crowd().fly(0, 30).fly(50, 70).fly(90, 91).fly(91, 110, claim=claims[2])
    fields = (
        "id",
        "after_seq",
        "time",
        "time_basis",
        "vertical_resolution_km",
        "outvoted",
        "verdict",
        "resolution_km",
        "receptions",
        "incident",
        "true_radius_km",
    )
    verdicts = [*stage.run(), *crowd.run(), *untaught_verdicts()]
    rows = sorted(repr([verdict[name] for name in fields]) for verdict in verdicts)
    digest = hashlib.sha256("".join(rows).encode()).hexdigest()[:16]
    assert digest == DIGESTS[ENGINE_VERSION]
