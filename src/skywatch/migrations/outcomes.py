"""A tick's outcome, as an earlier engine decided it."""

import msgspec
import numpy as np
from numpy.lib.recfunctions import require_fields

from skywatch.core.engine.outcome import NO_FIX, VERDICT, Outcome

_LAYOUTS: dict[str, np.dtype[np.void]] = {"verdicts": VERDICT, "no_fix": NO_FIX}


def upgraded(outcome: Outcome) -> Outcome:
    """The outcome in today's layout. Fields that its release lacked are zero."""
    changed = {
        name: require_fields(rows, layout)
        for name, layout in _LAYOUTS.items()
        if (rows := getattr(outcome, name)).dtype != layout
    }
    return msgspec.structs.replace(outcome, **changed) if changed else outcome
