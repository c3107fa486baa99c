"""Which receivers are sound witnesses. One that is wrong about many aircraft is itself at fault.

Each charge is a running sum that its kind of fault raises and normal testimony lowers. A receiver
is quarantined when a charge passes its limit, and returns only when that charge is back at zero.
Only aircraft that the other receivers agree about can raise a charge, so that spoofed traffic
cannot get healthy receivers quarantined.
"""

from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.model.radios import RadioState

_CHARGES: Final = (RadioState.DEAF, RadioState.MISPLACED, RadioState.UNCORROBORATED)
_LIMIT: Final = 10.0
_HIGHEST: Final = 14.0
_AGREED_FOR_TRUST: Final = 4.0

HEALTH: Final = np.dtype(
    [("charge", "f8", len(_CHARGES)), ("guilty", "?", len(_CHARGES)), ("agreed", "f8")]
)


def start(radios: Array) -> Array:
    """A saved quarantine stands, but lifts sooner."""
    health = np.zeros(len(radios), HEALTH)
    health["guilty"] = radios["state"][:, None] == np.array(_CHARGES)
    health["charge"] = health["guilty"] * _LIMIT / 2
    health["agreed"] = _AGREED_FOR_TRUST * (radios["state"] == RadioState.TRUSTED)
    return health


def update(health: Array, rows: Array, range_unknown: Array, radios: Array) -> None:
    """Weigh one round's testimony, and write each state to `radios`."""
    receiver, weight, heard = rows["receiver"], rows["weight"], rows["heard"] > 0
    above = rows["band"] >= 0
    backed = (rows["backers"] >= 2) & (rows["strays"] * 4 <= rows["backers"])
    agreed = backed & heard & above
    alone = heard & above & (rows["backers"] + rows["strays"] == 0) & (rows["absent"] >= 3)
    faults = (
        (backed & ~heard) * np.minimum(-rows["log_silent"], 2.0) * 0.75,
        4.0 * (backed & heard & ~above),
        3.0 * alone,
    )
    for column, (fault, relief) in enumerate(zip(faults, (2.0, 0.2, 0.4), strict=True)):
        change = np.bincount(receiver, weight * (fault - relief * agreed), len(health))
        health["charge"][:, column] = (health["charge"][:, column] + change).clip(0, _HIGHEST)
    health["charge"][range_unknown, 0] = 0.0
    health["guilty"] = (health["charge"] > _LIMIT) | health["guilty"] & (health["charge"] > 0)
    health["agreed"] += np.bincount(receiver, weight * agreed, len(health))

    state = np.where(health["agreed"] >= _AGREED_FOR_TRUST, RadioState.TRUSTED, RadioState.LEARNING)
    for column, charge in enumerate(_CHARGES):
        state[health["guilty"][:, column]] = charge
    radios["state"] = state
