"""The places that an aircraft might be instead of its claim, and the evidence for and against each.

Rivals keep their offsets from the claim as it moves, as a spoofed aircraft's true position would.
So their log-likelihood ratios add up along the track. Fading lasts minutes, and a tally counts for
only as much as it is new.

A sum over minutes says where the claim was, and a drag-off may have taken it far since. So each
rival also has a mean over the last 45 s, which must agree.
"""

import math
from typing import Annotated, Final

import numpy as np

from skywatch.base.exact import exp, log, sin_cos
from skywatch.base.geo import Point, distance_m
from skywatch.base.jit import inner
from skywatch.base.rows import Float32, Row, Rows, UInt8
from skywatch.core.engine.judging.fingerprint.locate import put
from skywatch.core.engine.judging.fingerprint.panel import Place, Scratch, Witness
from skywatch.core.engine.judging.fingerprint.tally import Tally, claimed

FINEST_KM: Final = 50.0
"""The fingerprint rules out no smaller error. Arrival times are used only if they rule out less."""

_INNER, _MIDDLE, _OUTER = range(3)
_RING_KM: Final = (FINEST_KM, 100.0, 200.0)
_RING_STARTS: Final = (1, 7, 19, 29)
_OFFSETS_KM: Final = np.array(
    [(0.0, 0.0)]
    + [
        np.multiply(km, sin_cos(360 * step / rivals))
        for km, rivals in zip(_RING_KM, np.diff(_RING_STARTS).tolist(), strict=True)
        for step in range(rivals)
    ]
)
CLAIM: Final = 0
_AMONG_HEARERS: Final = len(_OFFSETS_KM)
_MIRRORED: Final = _AMONG_HEARERS + 1  # no nearer than the middle ring, as one of the far rivals
_IMAGE: Final = _MIRRORED + 1  # the same, but no nearer than the inner ring
_BEFORE_JUMP: Final = _IMAGE + 1

_MEMORY_S, _RECENT_S = 240.0, 45.0
_CASE_MEMORY_S: Final = 120.0
"""A flaw of the model gives a slight case that lasts, so that must not add up for long."""
_FIRST_TALLIES: Final = 3
"""These share the weight of a track's first minute, so that one odd tally does not outlast it."""
_DRAGGED_KM: Final = 75.0  # the inner ring, and a drag-off that recent tallies may have missed
_BLOCKED: Final = 3  # a cell with this grade of sight or less is hidden by terrain
_BEHIND_HILLS_KM: Final = 300.0

# The rest are log-likelihood ratios, in nats.
_HIGHEST_RATIO: Final = 40.0
_SILENCE_ALONE: Final = 2.0
"""The most that silence adds to a tally's case. Summed over the memory, it cannot convict."""
LOWEST_CASE: Final = -12.0
"""However well a track has behaved, a minute of strong evidence can still convict it."""

_INNER_MARGIN: Final = 2.5
_LEAD, _LEAD_PER_WEIGHT, _LEAD_OF_ONE_TALLY = 0.45, 1.4, 1.15
"""Over every far rival, however little the network can spare.

The model's own errors last too, so a slight lead does not become a large one by lasting.
"""
_USUALLY_LASTING, _LEAD_PER_LASTING, _RECENT_PER_LASTING = 0.3, 3.5, 2.1
"""Where more of the error in a level lasts than that, less of it averages out."""
_HARDLY_LASTING: Final = 0.2
_RECENT_LEAD, _RECENT_DRAGGED, _RECENT_INNER = 1.4, 0.8, 2.0
_CLEAN_PER_LASTING: Final = 0.6
"""What clean takes beyond that bar for each tally's weight, over a rival 100 km away."""
_USUAL_FAR_LEAD, _FAR_SHARE, _MOST_FAR_CREDIT = 2.5, 0.2, 1.4
_RECENT_MIRRORED: Final = 3.5
_LUCKIEST_TALLY: Final = 6.0
_RECENT_INNER_REFUTES: Final = -0.7
_OUTER_EXTRA: Final = 7.0
"""Beyond the middle ring's margin, since the outer rivals are far apart."""
_CONVICTS, _CONVICTS_PER_WEIGHT, _EXTRA_FOR_ONE_TALLY = 7.0, 0.3, 2.0
_FEWEST_HEARERS, _FEW_HEARERS = 3, 6
_ONE_CITY_KM, _CITY_PER_WEIGHT = 80.0, 0.7
_SECONDS, _SECONDS_PER_WEIGHT = 1.7, 0.75  # just over what silence alone adds up to
_OVERWHELMS, _EXTRA_PER_AWAITED = 18.0, 6.0
_JUMP_CONVICTS: Final = 3.0
_LONG_JUMP_CONVICTS: Final = 0.0
_JUMP_ACQUITS: Final = 8.0

LONG_JUMP_KM: Final = 80.0
_WEIGHT_TO_ACQUIT: Final = 1.25  # about half a minute


class Rivals(Row):
    jump_east_km: Float32  # from the claim to the track that it jumped from; 0 if none
    jump_north_km: Float32
    unexplained: bool  # it followed a track that was too brief to compare it with
    slipping: bool  # a near rival is catching up, as in a drag-off
    tallies: UInt8  # behind these sums, counted no further than the first ones
    image_km: Float32  # from the claim, in the last tally
    weight: Float32  # of all of them
    support: Float32  # for the claim over the middle ring, without its best hearer
    ratio: Annotated[Rows[Float32], _BEFORE_JUMP + 1]  # of each rival over the claim
    firm: Annotated[Rows[Float32], _BEFORE_JUMP + 1]  # the same by `firm_fit`
    recent: Annotated[Rows[Float32], _BEFORE_JUMP + 1]  # the mean of that in the latest tallies
    case: Annotated[
        Rows[Float32], _BEFORE_JUMP + 1
    ]  # the ratio, without each tally's most damning receiver


@inner
def lay_out(
    rivals: Rivals,
    places: Rows[Place],
    claim: Point,
    among_hearers: Point,
    to_line: tuple[float, float, float],
) -> int:
    """Fill in the claim and its rivals, and return how many places they are.

    Hearers along a coast or a valley hear the claim's mirror image alike, and no ring may be near.
    """
    for index in range(len(_OFFSETS_KM)):
        put(places[index], claim, _OFFSETS_KM[index, 0], _OFFSETS_KM[index, 1])
    put(places[_AMONG_HEARERS], among_hearers, 0.0, 0.0)
    across_km = max(2.0 * to_line[2], _RING_KM[_MIDDLE])
    put(places[_MIRRORED], claim, across_km * to_line[0], across_km * to_line[1])
    rivals.image_km = image_km = max(2.0 * to_line[2], FINEST_KM)
    put(places[_IMAGE], claim, image_km * to_line[0], image_km * to_line[1])
    put(places[_BEFORE_JUMP], claim, float(rivals.jump_east_km), float(rivals.jump_north_km))
    return _place_count(rivals)


@inner
def add_tally(
    rivals: Rivals, scratch: Scratch, hearers: int, size: int, tally: Tally, since_s: float
) -> float:
    """Add the fits just made. Returns the strongest case for being 100 km or more out."""
    kept, weight, places = _kept(since_s, _MEMORY_S), tally.weight, scratch.places
    claim, height_km = claimed(tally)
    strongest, renewed = -math.inf, 1.0 - _kept(since_s, _RECENT_S)
    rivals.tallies = min(rivals.tallies + 1, _FIRST_TALLIES + 1) if since_s < math.inf else 1
    shared = 1.0 / rivals.tallies if 1 < rivals.tallies <= _FIRST_TALLIES else 0.0
    case_kept = _kept(since_s, _CASE_MEMORY_S) * (1.0 - shared)
    for index in range(CLAIM + 1, _place_count(rivals)):
        place = places[index]
        lead = place.best_fit - places[CLAIM].best_fit
        rivals.ratio[index] = _bounded(rivals.ratio[index] * kept + weight * lead, _HIGHEST_RATIO)
        firm = place.firm_fit - places[CLAIM].firm_fit
        rivals.firm[index] = _bounded(rivals.firm[index] * kept + weight * firm, _HIGHEST_RATIO)
        rivals.recent[index] += renewed * (_bounded(firm, _LUCKIEST_TALLY) - rivals.recent[index])
        case = rivals.case[index] * case_kept
        far = distance_m(claim, (place.x, place.y, place.z)) > 90_000
        if index == _BEFORE_JUMP or (far and index < _MIRRORED):  # an image only withholds clean
            case += (weight + shared) * case_for(scratch.panel[:size], index, height_km)
            strongest = max(strongest, case)
        rivals.case[index] = min(max(case, LOWEST_CASE), _HIGHEST_RATIO)
    rivals.weight = rivals.weight * kept + weight
    rivals.slipping = _is_slipping(rivals)
    rivals.support = rivals.support * kept + weight * _least_support(scratch, hearers)
    if rivals.ratio[_BEFORE_JUMP] < -_JUMP_ACQUITS and rivals.weight > _WEIGHT_TO_ACQUIT:
        rivals.jump_east_km = rivals.jump_north_km = 0.0
        rivals.ratio[_BEFORE_JUMP] = rivals.case[_BEFORE_JUMP] = 0.0
    return strongest


@inner
def _kept(since_s: float, memory_s: float) -> float:
    return exp(-min(since_s / memory_s, 100.0))


@inner
def _bounded(ratio: float, most: float) -> float:
    return min(max(ratio, -most), most)


@inner
def _least_support(scratch: Scratch, hearers: int) -> float:
    """The log-odds of the claim over the middle ring, with its most helpful hearer left out."""
    first, last = _RING_STARTS[_MIDDLE], _RING_STARTS[_MIDDLE + 1]
    most = 1e-9
    for witness in scratch.panel[:hearers]:
        odds = 0.0
        for index in range(first, last):
            lead = witness.fit[index] - witness.fit[CLAIM]
            odds += exp(min(scratch.places[index].fit - scratch.places[CLAIM].fit - lead, 20.0))
        most = max(most, odds / (last - first))
    return -log(most)


@inner
def case_for(panel: Rows[Witness], index: int, height_km: float) -> float:
    """A rival's lead, counting only what an honest aircraft could not bring about.

    The most damning site is left out. Silence counts only as far as the hearers bear it out, since
    a failing transponder silences many.
    """
    hearing = silence = worst_hearing = worst_silence = 0.0
    for witness in panel:
        lead = float(witness.fit[index] - witness.fit[CLAIM])
        if lead > 0:
            lead *= _trust(witness, height_km)
        if witness.heard:
            hearing, worst_hearing = hearing + witness.say * lead, max(worst_hearing, lead)
        else:
            silence, worst_silence = silence + witness.say * lead, max(worst_silence, lead)
    most = _SILENCE_ALONE + 2 * max(hearing - worst_hearing, 0.0)
    without_hearer = hearing - worst_hearing + min(silence, most)
    return min(without_hearer, hearing + min(silence - worst_silence, most))


@inner
def _trust(witness: Witness, height_km: float) -> float:
    """How much of a witness's evidence against the claim counts. Horizons are surer than cells.

    A near aircraft may be in front of the hill that blocks a cell.
    """
    trust = 1.0 if witness.trusted else 0.5
    if witness.band < 0:
        return trust
    cell_trust = _cell_trust(height_km)
    if witness.heard and witness.sight <= _BLOCKED:
        cell_trust = min(cell_trust, float(witness.km) / _BEHIND_HILLS_KM)
    return trust * trust * cell_trust


@inner
def _cell_trust(height_km: float) -> float:
    """A low aircraft lingers in its cells, so each tally repeats their errors."""
    return min(0.4 + max(height_km, 0.0) / 7, 1.0)


@inner
def acquit(rivals: Rivals) -> None:
    rivals.tallies = _FIRST_TALLIES + 1
    for index in range(len(rivals.case)):
        rivals.case[index] = LOWEST_CASE


@inner
def convicts(
    rivals: Rivals, strongest: float, hearers: Rows[Witness], spread_km: float, height_km: float
) -> bool:
    """The bar rises as tallies add up, since what the model lacks adds up too.

    It is far lower for the track that the claim jumped from: one of the two is certainly false.
    It rises faster for hearers in one city, since they may all stand in one shade.
    """
    needed = _LONG_JUMP_CONVICTS if _jump_km(rivals) > LONG_JUMP_KM else _JUMP_CONVICTS
    if rivals.case[_BEFORE_JUMP] > needed and rivals.ratio[_BEFORE_JUMP] > 2.0:
        return True
    bar = _CONVICTS + _CONVICTS_PER_WEIGHT * rivals.weight
    bar += _EXTRA_FOR_ONE_TALLY * (rivals.tallies == 1)
    in_city = spread_km < _ONE_CITY_KM
    bar += _CITY_PER_WEIGHT * max(rivals.weight - 1.0, 0.0) * in_city
    return strongest > bar or _is_overwhelmed(rivals, hearers, in_city, height_km)


@inner
def _is_overwhelmed(
    rivals: Rivals, hearers: Rows[Witness], in_city: bool, height_km: float
) -> bool:
    """Whether a rival leads by far with every site, and the hearers without the worst second that.

    Leaving one site out can lose most of the evidence, above all among few hearers. Many add up
    their models' errors too, so they must be trusted and far apart, and have given three tallies.
    """
    few, awaited = len(hearers) <= _FEW_HEARERS, max(_FIRST_TALLIES - int(rivals.tallies), 0)
    trusted = 0
    for witness in hearers:
        trusted += witness.trusted
    sure = 2 * trusted > len(hearers) and not (in_city or awaited)
    if len(hearers) < _FEWEST_HEARERS or not (few or sure):
        return False
    weight = max(float(rivals.weight), 1.0)
    bar = _OVERWHELMS * ((1.0 + weight) / 2 if few else weight) + _EXTRA_PER_AWAITED * awaited
    for index in range(CLAIM + 1, _MIRRORED):
        case, lead = rivals.case[index], rivals.ratio[index] * _cell_trust(height_km)
        if case > _SECONDS + _SECONDS_PER_WEIGHT * weight and lead + 2 * case > bar:
            return True
    return False


@inner
def margin(rivals: Rivals) -> float:
    """The log-odds of the claim over being 100 km or more out."""
    outer = _margin_over(rivals.ratio, _OUTER) - _OUTER_EXTRA
    return min(_margin_over(rivals.ratio, _MIDDLE), outer)


@inner
def _margin_over(ratios: Rows[float], ring: int) -> float:
    """The log-odds of the claim over being somewhere on a ring."""
    first, last = _RING_STARTS[ring], _RING_STARTS[ring + 1]
    odds = 0.0
    for index in range(first, last):
        odds += exp(float(ratios[index]))
    return -log(odds / (last - first))


@inner
def ruled_out_km(rivals: Rivals, lasting: float, least_lasting: float) -> float:
    """The error that a claim with margin enough rules out, or infinity.

    No single hearer can make it clean: the rest must favour it too.
    """
    if rivals.support <= 0 or _jump_km(rivals) > LONG_JUMP_KM:
        return math.inf
    inner, lately = _margin_over(rivals.ratio, _INNER), _margin_over(rivals.recent, _INNER)
    refuted = lately < _RECENT_INNER_REFUTES
    unusual = max(lasting - _USUALLY_LASTING, 0.0)
    bar = _LEAD + (_LEAD_PER_WEIGHT + _LEAD_PER_LASTING * unusual) * rivals.weight
    bar += _LEAD_OF_ONE_TALLY * (rivals.tallies == 1)
    recent_bar = _RECENT_LEAD + _RECENT_PER_LASTING * unusual
    if refuted or _least_lead(rivals.firm) < bar or _least_lead(rivals.recent) < recent_bar:
        return math.inf
    finer = inner > _INNER_MARGIN and not _jump_km(rivals)
    if not finer or lately < _RECENT_DRAGGED:
        return _RING_KM[_MIDDLE]
    extra = _CLEAN_PER_LASTING * max(least_lasting, 0.0) * rivals.weight
    may_be_dragged = rivals.slipping and least_lasting > _HARDLY_LASTING
    if _least_lead(rivals.firm) < bar + extra or may_be_dragged:
        return _DRAGGED_KM
    # An image between two rings can fit well though every place on them fits badly.
    if -rivals.firm[_IMAGE] < _image_bar(rivals, bar, extra) or -rivals.recent[_IMAGE] < recent_bar:
        return _DRAGGED_KM
    return FINEST_KM if lately + _far_credit(rivals, unusual) > _RECENT_INNER else _DRAGGED_KM


@inner
def _is_slipping(rivals: Rivals) -> bool:
    """Whether a near rival has made up half of the claim's usual lead, and is now close.

    A loss that lasts can keep a dragged claim ahead, but cannot keep its lead from shrinking.
    """
    slipping, share = False, 0.75 if rivals.slipping else 0.5
    for index in range(_RING_STARTS[_INNER], _RING_STARTS[_MIDDLE]):
        usual = -rivals.firm[index] / rivals.weight
        slipping |= -rivals.recent[index] < min(share * usual, _RECENT_INNER)
    return slipping


@inner
def _image_bar(rivals: Rivals, bar: float, extra: float) -> float:
    """The further an image is, the longer are the odds that are promised against it.

    Unlike other rivals it fits no worse for being far, so a loss that lasts can tip it.
    """
    far = min(float(rivals.image_km), _RING_KM[_OUTER]) / _RING_KM[_MIDDLE]
    bar += _LEAD_OF_ONE_TALLY * (1 < rivals.tallies <= _FIRST_TALLIES)
    return bar * min(far, 1.0) + extra * (far * far) * (far * far)


@inner
def _far_credit(rivals: Rivals, unusual: float) -> float:
    """What the far rivals add against the inner ring. An aircraft on that is half way to one.

    They add nothing while the mirror image fits nearly as well, since that may be far from any.
    """
    if -rivals.recent[_MIRRORED] < _RECENT_MIRRORED:
        return 0.0
    beyond_usual = _least_lead(rivals.firm) / rivals.weight - _USUAL_FAR_LEAD
    return min(max(_FAR_SHARE * beyond_usual - unusual, 0.0), _MOST_FAR_CREDIT)


@inner
def _least_lead(ratios: Rows[float]) -> float:
    """Of the claim over any one place that is 100 km or more away."""
    best = float(ratios[_MIRRORED])
    for index in range(_RING_STARTS[_MIDDLE], _RING_STARTS[_OUTER + 1]):
        best = max(best, float(ratios[index]))
    return -best


@inner
def has_jumped(rivals: Rivals) -> bool:
    return _jump_km(rivals) > 0


@inner
def _jump_km(rivals: Rivals) -> float:
    east_km, north_km = float(rivals.jump_east_km), float(rivals.jump_north_km)
    return math.sqrt(east_km * east_km + north_km * north_km)


@inner
def _place_count(rivals: Rivals) -> int:
    return _BEFORE_JUMP + has_jumped(rivals)
