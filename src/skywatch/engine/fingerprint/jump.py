"""The first look at a claimed jump, before silence can be known."""

from typing import Final

from skywatch.base.geo import distance_m
from skywatch.base.jit import Array, Record, inner
from skywatch.engine.fingerprint.crowd import Crowd
from skywatch.engine.fingerprint.likelihood import aim, fit
from skywatch.engine.fingerprint.panel import Scratch, read_level, seat
from skywatch.engine.fingerprint.rivals import CLAIM, LONG_JUMP_KM, case_for
from skywatch.engine.fingerprint.tally import LEVEL_DB, MOST_HEARERS
from skywatch.model.radios import is_witness

CONVINCING: Final = 2.0
"""For the mean over three messages or more. They share their hearers, so a sum would overstate."""
_THERE: Final = CLAIM + 1


@inner
def compare(
    copies: Array, count: int, here: Record, there: Record, crowd: Crowd, scratch: Scratch
) -> float:
    """The log-likelihood ratio by which one message's hearers and levels put it `there`.

    The most damning hearer is left out, and a short jump gives 0.
    """
    claim, old = (here.x, here.y, here.z), (there.x, there.y, there.z)
    if distance_m(claim, old) < 1000 * LONG_JUMP_KM:
        return 0.0
    panel, places, size = scratch.panel, scratch.places, 0
    for copy in copies[: min(count, MOST_HEARERS)]:
        if is_witness(crowd.radios[copy.receiver]):
            seat(panel[size], copy.receiver, 1, False, crowd)
            if copy.signal:
                read_level(panel[size], LEVEL_DB[copy.signal], 1, crowd)
            size += 1
    places[CLAIM].x, places[CLAIM].y, places[CLAIM].z = claim
    places[_THERE].x, places[_THERE].y, places[_THERE].z = old
    height_km = here.alt_m / 1000
    fit(scratch, size, size, 2, height_km, aim(panel, size, claim, height_km, crowd), crowd)
    return case_for(panel[:size], _THERE, height_km)
