import hashlib
from functools import partial

from skywatch.model.model import ENGINE_VERSION
from tests.engine.stage import HEAD, Stage, cruise

DIGESTS = {"1": "88a423d0f0eca5bb"}


def test_verdicts_change_only_with_the_engine_version():
    """If this fails, raise ENGINE_VERSION and add its digest: old verdicts no longer replay."""
    stage = Stage()
    claims = [cruise, partial(cruise, north_km=2), partial(cruise, east_km=300)]
    claims += [lambda t: cruise(20), lambda t: cruise(t, north_km=0.04 * (t - 20))]
    for k, claim in enumerate(claims):
        for clocked in (True, False):
            how = {"by": range(k, 8), "head": HEAD + 2 * k + clocked, "clocked": clocked}
            stage.fly(0, 20, **how).fly(20, 60, claim=claim, **how).fly(60, 100, **how)
    fields = ("id", "verdict", "resolution_km", "receptions", "incident", "true_radius_km")
    rows = sorted(repr([verdict[name] for name in fields]) for verdict in stage.run())
    assert hashlib.sha256("".join(rows).encode()).hexdigest()[:16] == DIGESTS[ENGINE_VERSION]
