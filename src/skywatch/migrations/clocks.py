"""A model's clocks, in the layouts of earlier engines."""

from typing import Final

import numpy as np
from numpy.lib.recfunctions import require_fields

from skywatch.base import edition
from skywatch.base.jit import Array
from skywatch.core.model.clocks import CLOCK, UNTRIED_SITE_M, ClockState, Proof, unknown_clocks

_NAMES: Final = CLOCK.names or ()
_EDITION_2: Final = np.dtype([(n, CLOCK[n]) for n in _NAMES[: _NAMES.index("direct")]], align=True)
_EARLIER_FIT_M: Final = 280.0  # the vaguest site that was ever adopted, each way
_DROPPED_FIELDS: Final = {"site_m", "unseen_m", "fitted", "strangers"}  # of engine 3's clocks


def as_written(clocks: Array) -> Array:
    """The clocks as they may be stored, given the releases that may be running."""
    return clocks if edition.in_force >= 3 else np.asarray(require_fields(clocks, _EDITION_2))


def upgraded(clocks: Array) -> Array:
    """The clocks in today's layout. Those of engines 4 and 5 may echo from every bearing."""
    if clocks.dtype == _EDITION_2:
        return np.asarray(require_fields(clocks, CLOCK))
    return clocks if clocks.dtype == CLOCK else _before_engine_4(clocks)


def _before_engine_4(earlier: Array) -> Array:
    """A clock counts as tried nowhere and tied to nothing, unless its engine noted otherwise.

    None before 4 surveyed a site, so none is proven.
    """
    clocks = unknown_clocks(len(earlier))
    had = {name: earlier[name] for name in earlier.dtype.names or ()}
    if not {"island", "island_s", "state"} <= had.keys() <= {*_NAMES, *_DROPPED_FIELDS}:
        return clocks
    clocks["untried"], clocks["untied"] = np.iinfo(np.uint32).max, -1
    for name in had.keys() - _DROPPED_FIELDS:
        clocks[name] = had[name]
    fitted = had.get("fitted", clocks["state"] == ClockState.RELOCATED)
    unseen_m = np.where(fitted, 0.0, had.get("unseen_m", UNTRIED_SITE_M))
    site_m = np.hypot(had.get("site_m", _EARLIER_FIT_M * fitted), unseen_m)
    clocks["proof"] = np.where(fitted, Proof.FOUND, Proof.LISTED)
    clocks["site_m2"] = np.outer(site_m**2, [1.0, 0.0, 1.0, 1.0])
    return clocks
