"""Tallies unrolled to one row for each receiver that heard, or could have: what learning counts."""

from typing import Final

import numpy as np

from skywatch.base.jit import Array, kernel
from skywatch.engine.fingerprint.crowd import Crowd
from skywatch.engine.fingerprint.link import ring_of
from skywatch.engine.fingerprint.panel import (
    NOWHERE,
    POWER_SHIFTS,
    fit,
    new_scratch,
    seat_hearers,
    seat_silent,
)
from skywatch.engine.fingerprint.tally import claimed
from skywatch.model.radios import is_witness

TESTIMONY: Final = np.dtype(
    [
        ("tally", "i4"),
        ("receiver", "i4"),
        ("weight", "f4"),  # the tally's
        ("km", "f4"),
        ("log_silent", "f4"),  # the model's log-odds that it would hear none of the tally
        ("level_db", "f4"),  # less the transponder's power; NaN if unknown
        ("excess_db", "f4"),  # of that over the model; NaN if the model has no gain for it
        ("leverage", "f4"),  # its own share in the estimate of that power
        ("heard", "i1"),
        ("outcome", "i1"),  # -1 if it may not have listened throughout
        ("sector", "i1"),
        ("band", "i1"),  # -1 below the horizon
        ("ring", "i1"),  # shifted by the transponder's power
        ("level_ring", "i1"),  # not shifted
        ("backers", "i1"),  # other witnesses that heard it, and from above their horizon
        ("strays", "i1"),  # other witnesses that heard it from below their horizon
    ],
    align=True,
)


def testify(tallies: Array, crowd: Crowd, spans: Array) -> Array:
    """Quarantined receivers get rows too, so that they can earn their return."""
    panel = new_scratch().panel
    rows = np.empty(len(tallies) * len(panel), TESTIMONY)
    return rows[: _testify(tallies, crowd, spans, panel, rows)]


@kernel
def _testify(tallies: Array, crowd: Crowd, spans: Array, panel: Array, rows: Array) -> int:
    count = 0
    for number in range(len(tallies)):
        tally = tallies[number]
        claim, height_km = claimed(tally)
        hearers = seat_hearers(panel, tally, crowd, spans, True)
        size = seat_silent(panel, hearers, tally, claim, NOWHERE, crowd, spans, True)
        _, power, power_db, power_weight = fit(panel, hearers, size, claim, height_km, crowd)
        backers = strays = 0
        for witness in panel[:hearers]:
            if is_witness(crowd.radios[witness.receiver]):
                backers += witness.band >= 0
                strays += witness.band < 0
        for witness in panel[:size]:
            if witness.band < 0 and not witness.heard and number % BELOW_HORIZON_ONE_IN:
                continue
            row, coverage = rows[count], crowd.coverage[witness.receiver]
            count += 1
            row.tally, row.receiver, row.weight = number, witness.receiver, tally.weight
            row.km, row.heard, row.outcome = witness.km, witness.heard, witness.outcome
            row.sector, row.band = witness.sector, witness.band
            row.ring = ring_of(witness.km, POWER_SHIFTS[power])
            row.level_ring = ring_of(witness.km, 0)
            sight, share = coverage.sight[row.sector, row.band], coverage.share[row.ring]
            row.log_silent = crowd.log_odds[coverage.plateau, sight, share, 0] * (row.band >= 0)
            row.level_db = witness.level_db - power_db
            row.excess_db = witness.excess_db if witness.level_weight > 0 else np.nan
            row.leverage = witness.level_weight / power_weight
            counted = witness.heard > 0 and is_witness(crowd.radios[witness.receiver])
            row.backers = backers - (counted and witness.band >= 0)
            row.strays = strays - (counted and witness.band < 0)
    return count


BELOW_HORIZON_ONE_IN: Final = 8
"""Silence from below the horizon is common and teaches little, so only some tallies list it."""
