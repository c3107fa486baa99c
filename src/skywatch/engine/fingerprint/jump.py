"""The first look at a claimed jump, before silence can be known."""

from skywatch.base.exact import exp, log
from skywatch.base.jit import Array, Record, inner
from skywatch.engine.fingerprint.crowd import Crowd
from skywatch.engine.fingerprint.link import band_of, range_km, ring_of, sector_of
from skywatch.model.radios import RadioState


@inner
def compare(copies: Array, count: int, here: Record, there: Record, crowd: Crowd) -> float:
    """How much better one message's hearers fit `there` than `here`, less the most damning one.

    It is a log-likelihood ratio, of about 7 for each hearer that `here` is below the horizon of.
    Later messages have much the same hearers, so their ratios should be averaged, not added.
    """
    total = worst = 0.0
    for index in range(count):
        receiver = copies[index].receiver
        if crowd.radios[receiver].state == RadioState.TRUSTED.value:
            ratio = log(_chance(receiver, there, crowd) / _chance(receiver, here, crowd))
            total += ratio
            worst = max(worst, ratio)
    return total - worst


@inner
def _chance(receiver: int, claim: Record, crowd: Crowd) -> float:
    mast, coverage = crowd.masts[receiver], crowd.coverage[receiver]
    point = (claim.x, claim.y, claim.z)
    km = range_km(mast, point)
    band = band_of(mast, km, claim.alt_m / 1000)
    if band < 0:
        return 0.001
    sight, share = coverage.sight[sector_of(mast, point), band], coverage.share[ring_of(km, 0)]
    return max(1 - exp(crowd.log_odds[coverage.plateau, sight, share, 0]), 0.01)
