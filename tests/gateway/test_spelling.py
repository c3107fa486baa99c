import json
from itertools import pairwise

import numpy as np
import pytest

from skywatch.engine.outcome import LOST, VERDICT, Outcome, Verdict
from skywatch.engine.tables import verdict_table
from skywatch.gateway.spelling import spell

ROWS = 2000
EDGES = [np.nan, 0.0, -0.0, 1e-9, -1e-9, 1e-6, 0.005, 0.5, -1.0, 9.9999999, 100.0, -180.0]


@pytest.mark.parametrize("seed", range(3))
def test_any_verdict_is_spelled_as_the_table_has_it(seed):
    rng, rows = np.random.default_rng(seed), np.zeros(ROWS, VERDICT)

    def integers(bits, size=ROWS):
        return rng.integers(1 << bits, size=size) >> rng.integers(bits + 1, size=size)

    for name in ("lat", "lon", "resolution_km", "true_lat", "true_lon", "true_radius_km", "time"):
        anywhere = rng.uniform(-1, 1, ROWS) * 10.0 ** rng.integers(-3, 5, ROWS)
        rows[name] = np.where(rng.random(ROWS) < 0.2, rng.choice(EDGES, ROWS), anywhere)
    rows["time"] = np.nan_to_num(rows["time"]) + 1.8e9
    bits = {"head": 32, "body": 56, "seq": 32, "incident": 32, "revision": 8, "used": 6}
    for name, count in bits.items():
        rows[name] = integers(count)
    rows["verdict"] = rng.choice(list(Verdict), ROWS)
    receptions = integers(62, rows["used"].sum())
    outcome = Outcome(1.8e9 + rng.random(), 'e1-"%\n', rows, receptions, np.zeros(0, LOST), [])

    text, starts = spell(outcome)
    spelled = [json.loads(bytes(text[start : end - 1])) for start, end in pairwise(starts)]
    assert list(map(repr, spelled)) == list(map(repr, verdict_table(outcome).to_pylist()))
