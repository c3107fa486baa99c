"""A tick's outcome, in the layouts of earlier engines."""

from typing import Final, TypeAlias

import msgspec
import numpy as np
from numpy.lib.recfunctions import require_fields

from skywatch.core.engine.outcome import FIXED, LOST, NO_FIX, VERDICT, Outcome

_Layouts: TypeAlias = dict[str, np.dtype[np.void]]


def _up_to(last: str, layout: np.dtype[np.void]) -> np.dtype[np.void]:
    names = layout.names or ()
    return np.dtype([(name, layout[name]) for name in names[: names.index(last) + 1]], align=True)


_TODAY: Final[_Layouts] = {"verdicts": VERDICT, "lost": LOST, "no_fix": NO_FIX, "fixed": FIXED}
_EDITION_2: Final[_Layouts] = {"no_fix": _up_to("regained", NO_FIX), "fixed": _up_to("lon", FIXED)}


def upgraded(outcome: Outcome) -> Outcome:
    """The outcome in today's layout. Fields that its release lacked are zero."""
    return _in_layouts(outcome, _TODAY)


def in_edition_2(outcome: Outcome) -> Outcome:
    """The outcome without the fields that the last release's dispatcher would misread."""
    return _in_layouts(outcome, _EDITION_2)


def _in_layouts(outcome: Outcome, layouts: _Layouts) -> Outcome:
    changed = {
        name: require_fields(rows, layout)
        for name, layout in layouts.items()
        if (rows := getattr(outcome, name)).dtype != layout
    }
    return msgspec.structs.replace(outcome, **changed) if changed else outcome
