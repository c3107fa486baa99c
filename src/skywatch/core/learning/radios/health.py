"""Which receivers are sound witnesses. One that is wrong about many aircraft is itself at fault.

Each charge is a running sum that its kind of fault raises and normal testimony lowers. A receiver
is quarantined when a charge passes its limit, and returns when that charge is back at zero, on
parole. Each recent offence makes the next return slower. Only aircraft that the other receivers
agree about can raise a charge, so that spoofed traffic cannot get healthy receivers quarantined.
An uncorroborated receiver is in no tally while it is set aside, so time lowers that charge.
"""

from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.model.radios import RadioState

_CHARGES: Final = (RadioState.DEAF, RadioState.MISPLACED, RadioState.UNCORROBORATED)
_RELIEF: Final = np.array([2.0, 0.04, 0.4])
"""What one tally that agrees with the others takes off each charge."""
_RELIEF_IN_QUARANTINE: Final = np.array([2.0, 0.7, 0.13])
"""The last is for each round, not each tally."""
_FEWEST_UNCORROBORATED: Final = 4
"""Aircraft. One alone may be spoofed, and heard by nobody else where it really is."""
_MOST_OUTVOTED_PER_S: Final = 6.0
"""Messages. Three weak aircraft that borrow others' addresses send no more."""
_OUTVOTED_MEMORY: Final = 6.0  # rounds
_ONE: Final = np.uint64(1)
_PAROLE, _LIMIT, _HIGHEST = 7.0, 10.0, 12.0
_FORGIVEN_AFTER: Final = 500.0  # tallies that agree

_AGREED_FOR_TRUST: Final = 4.0
_ROUNDS_FOR_TRUST: Final = 30.0
"""However busy it is, the first few seconds give only a rough model of it."""
_OVERHEAD_KM, _OVERHEAD_BAND = 100.0, 8
_MISSED_FOR_DEAF: Final = 8.0
"""Aircraft overhead that a receiver may miss before it has ever been trusted."""

HEALTH: Final = np.dtype(
    [
        ("charge", "f8", len(_CHARGES)),
        ("guilty", "?", len(_CHARGES)),
        ("uncorroborated", "u8"),  # a bit for each aircraft behind that charge
        ("outvoted_per_s", "f8"),
        ("offences", "f8"),
        ("agreed", "f8"),
        ("rounds", "f8"),  # since it first agreed
        ("missed_overhead", "f8"),
    ]
)


def start(radios: Array) -> Array:
    """A saved quarantine stands, but lifts sooner."""
    health = np.zeros(len(radios), HEALTH)
    health["guilty"] = radios["state"][:, None] == np.array(_CHARGES)
    health["charge"] = health["guilty"] * _LIMIT / 2
    trusted = radios["state"] == RadioState.TRUSTED
    health["agreed"], health["rounds"] = _AGREED_FOR_TRUST * trusted, _ROUNDS_FOR_TRUST * trusted
    return health


def note_outvoted(health: Array, outvoted: Array) -> None:
    """Take in one round's witnesses to messages that the crowd contradicted."""
    counts = np.bincount(outvoted["receiver"], minlength=len(health))
    health["outvoted_per_s"] += (counts - health["outvoted_per_s"]) / _OUTVOTED_MEMORY


def update(health: Array, rows: Array, range_unknown: Array, radios: Array) -> None:
    """Weigh one round's testimony, and write each state to `radios`."""

    def total(amounts: Array) -> Array:
        return np.bincount(rows["receiver"], rows["weight"] * amounts, len(health))

    heard, above = rows["heard"] > 0, rows["band"] >= 0
    backed = (rows["backers"] >= 2) & (rows["strays"] * 4 <= rows["backers"])
    alone = (rows["backers"] + rows["strays"] == 0) & (rows["absent"] >= 3)
    missed, agreed = backed & ~heard, total(backed & heard & above)
    # A slip explains what it hears below its horizon. If it is cleared, the claims were false.
    slipped = (radios["state"] == RadioState.SWAPPED) | (radios["state"] == RadioState.MIRRORED)
    faults = [
        0.75 * total(missed * np.minimum(-rows["log_silent"], 2.0)),
        4.0 * total(backed & heard & ~above) * ~slipped,
        3.0 * total(alone & heard) * ~health["guilty"][:, 2],
    ]
    mercy = _RELIEF_IN_QUARANTINE / (1 + health["offences"][:, None]) ** 2
    served = np.column_stack([agreed, agreed, np.ones(len(health))])
    relief = np.where(health["guilty"], mercy * served, _RELIEF * agreed[:, None])
    charge = (health["charge"] + np.transpose(faults) - relief).clip(0, _HIGHEST)
    charge[range_unknown, 0] = 0.0
    lone = rows.compress(alone & heard)
    health["uncorroborated"] *= health["charge"][:, 2] > 0
    np.bitwise_or.at(health["uncorroborated"], lone["receiver"], _ONE << lone["aircraft"] % 61)
    too_few = np.bitwise_count(health["uncorroborated"]) < _FEWEST_UNCORROBORATED
    too_few &= ~health["guilty"][:, 2]
    charge[:, 2] = charge[:, 2].clip(max=np.where(too_few, _PAROLE, _HIGHEST))
    charge[health["outvoted_per_s"] > _MOST_OUTVOTED_PER_S, 2] = _HIGHEST
    freed = health["guilty"] & (charge == 0)
    health["guilty"] = (charge > _LIMIT) | health["guilty"] & ~freed
    health["charge"] = np.where(freed, _PAROLE, charge)
    health["offences"] = health["offences"] / (1 + agreed / _FORGIVEN_AFTER) + freed.any(axis=1)
    health["agreed"] += agreed
    health["rounds"] += health["agreed"] > 0
    overhead = (rows["km"] < _OVERHEAD_KM) & (rows["band"] >= _OVERHEAD_BAND)
    health["missed_overhead"] += total(missed & overhead)
    radios["state"] = _states(health)


def _states(health: Array) -> Array:
    state = np.full(len(health), RadioState.LEARNING)
    agreed = health["agreed"] >= _AGREED_FOR_TRUST
    state[~agreed & (health["missed_overhead"] > _MISSED_FOR_DEAF)] = RadioState.DEAF
    state[agreed & (health["rounds"] >= _ROUNDS_FOR_TRUST)] = RadioState.TRUSTED
    for column, charge in enumerate(_CHARGES):
        state[health["guilty"][:, column]] = charge
    return state
