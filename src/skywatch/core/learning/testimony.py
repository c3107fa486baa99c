"""Tallies unrolled to one row for each receiver that heard, or could have: what learning counts."""

from typing import Final

import numpy as np

from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.engine.judging.fingerprint.crowd import Crowd
from skywatch.core.engine.judging.fingerprint.likelihood import aim, fit
from skywatch.core.engine.judging.fingerprint.link import ring_of
from skywatch.core.engine.judging.fingerprint.locate import put
from skywatch.core.engine.judging.fingerprint.panel import (
    LEVEL,
    Scratch,
    new_scratch,
    seat_hearers,
    seat_silent,
)
from skywatch.core.engine.judging.fingerprint.tally import claimed
from skywatch.core.engine.judging.listening import SPAN
from skywatch.core.model.radios import is_witness

_WEAKEST_SHIFT: Final = 12
"""Of rings. A weaker power would excuse any aircraft that one receiver invents."""
_BELOW_HORIZON_ONE_IN: Final = 8
"""Silence from below the horizon is common and teaches little, so one row stands for several."""

TESTIMONY: Final = np.dtype(
    [
        ("time", "f8"),
        ("receiver", "i4"),
        ("aircraft", "u4"),
        ("weight", "f4"),  # in independent tallies
        ("km", "f4"),
        ("log_silent", "f4"),  # the model's log-odds that it would hear none of the tally
        ("level_db", "f4"),  # less the transponder's power; NaN if unknown
        ("excess_db", "f4"),  # of that over the model; NaN if its level is not used
        ("power_db", "f4"),  # as estimated, over the usual
        ("leverage", "f4"),  # its own share in the estimate of that power
        ("heard", "i1"),
        ("outcome", "i1"),  # negative if its count is no fair sample
        ("sector", "i1"),
        ("band", "i1"),  # -1 below the horizon
        ("ring", "i1"),
        ("plateau", "i1"),  # this and the next two are its entry in the network's table
        ("sight", "i1"),
        ("share", "i1"),
        ("sound", "?"),  # it is not in quarantine
        ("backers", "i1"),  # other sound receivers that heard it, from above their horizon
        ("strays", "i1"),  # and from below
        ("absent", "i1"),  # sound receivers that were likely to hear it, and did not
    ],
    align=True,
)


def testify(tallies: Array, crowd: Crowd, spans: Array) -> Array:
    """Tallies that are doubted, or name receivers newer than the model, give no rows.

    Quarantined receivers do get rows, so that they can earn their return.
    """
    scratch = new_scratch()
    if len(spans) < len(crowd.masts):
        spans = np.append(spans, np.zeros(len(crowd.masts) - len(spans), SPAN))
    tallies = tallies.compress(
        ~tallies["doubted"] & (tallies["receiver"] < len(crowd.masts)).all(1)
    )
    rows = np.empty(len(tallies) * len(scratch.panel), TESTIMONY)
    return rows[: _testify(tallies, crowd, spans, scratch, rows)]


@kernel
def _testify(tallies: Array, crowd: Crowd, spans: Array, scratch: Scratch, rows: Array) -> int:
    panel, place = scratch.panel, scratch.places[0]
    count = below = 0
    for tally in tallies:
        claim, height_km = claimed(tally)
        hearers = seat_hearers(panel, tally, crowd, spans, True)
        size = seat_silent(panel, hearers, tally, claim, crowd, spans, True)
        shift = min(aim(panel, size, claim, height_km, crowd), _WEAKEST_SHIFT)
        put(place, claim, 0.0, 0.0)
        fit(scratch, hearers, hearers, 1, height_km, shift, crowd)
        first = count
        for witness in panel[:size]:
            dull = witness.band < 0 and not witness.heard
            below += dull
            if not dull or below % _BELOW_HORIZON_ONE_IN == 0:
                _describe(rows[count], witness, place, shift, crowd)
                rows[count].weight = tally.weight * (_BELOW_HORIZON_ONE_IN if dull else 1)
                rows[count].aircraft, rows[count].time = tally.aircraft, tally.end
                count += 1
        _count_others(rows[first:count])
    return count


@inner
def _describe(row: Record, witness: Record, place: Record, shift: int, crowd: Crowd) -> None:
    coverage = crowd.coverage[witness.receiver]
    row.receiver, row.sound = witness.receiver, is_witness(crowd.radios[witness.receiver])
    row.km, row.heard, row.outcome = witness.km, witness.heard, witness.outcome
    row.sector, row.band, row.sight = witness.sector, witness.band, witness.sight
    row.ring, row.plateau = ring_of(witness.km, 0), coverage.plateau
    row.share = coverage.share[ring_of(witness.km, shift)] * (row.band >= 0)
    row.log_silent = crowd.log_odds[row.plateau, row.sight, row.share, 0]
    row.level_db = witness.reading[LEVEL] - place.common[LEVEL]
    row.power_db = place.common[LEVEL]
    used = witness.weight[LEVEL] > 0
    row.excess_db = witness.error[LEVEL, 0] - place.common[LEVEL] if used else np.nan
    row.leverage = witness.weight[LEVEL] / place.common_weight[LEVEL]


@inner
def _count_others(rows: Array) -> None:
    backers = strays = absent = 0
    for row in rows:
        row.backers = row.sound and row.heard > 0 and row.band >= 0
        row.strays = row.sound and row.heard > 0 and row.band < 0
        backers, strays = backers + row.backers, strays + row.strays
        absent += row.sound and not row.heard and row.log_silent < -1.0
    for row in rows:
        row.backers, row.strays, row.absent = backers - row.backers, strays - row.strays, absent
