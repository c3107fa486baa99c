"""Whether a tick that was run again came out as it was committed."""

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.packing import digest
from skywatch.core.engine.outcome import Outcome
from skywatch.core.engine.snapshot import Keep
from skywatch.live.delivery.cutting import receptions_of
from skywatch.migrations.outcomes import in_edition_2

_NO_ROWS = np.zeros(0, np.int64)


def everyone(addresses: Array) -> Array:
    return np.ones(len(addresses), bool)


def agree(committed: Outcome, rerun: Outcome, keep: Keep = everyone) -> bool:
    """Compare the kept aircraft by a digest. The order between aircraft means nothing."""
    return _contents(committed, keep) == _contents(rerun, keep)


def _contents(outcome: Outcome, keep: Keep) -> bytes:
    kept = _rows(outcome.verdicts["head"] & 0xFFFFFF, keep)
    shared = in_edition_2(outcome)  # all that a tick holds, whichever edition was in force
    tables = outcome.lost, shared.no_fix, shared.fixed, outcome.tracks, outcome.degraded
    others = [table.take(_rows(table["aircraft"], keep)) for table in tables]
    addresses = np.array([int(change.aircraft, 16) for change in outcome.incidents], np.uint32)
    incidents = [outcome.incidents[row] for row in _rows(addresses, keep)]
    arrays = outcome.verdicts.take(kept), receptions_of(outcome, kept), *others
    return digest((outcome.model, incidents, arrays))  # which leaves out rows' padding


def _rows(addresses: Array, keep: Keep) -> Array:
    if not len(addresses):
        return _NO_ROWS
    rows = np.flatnonzero(keep(addresses))
    return rows[np.argsort(addresses[rows], kind="stable")]
