"""Whether two runs of messages, a few seconds apart, came from one transponder.

A spoof moves the claim and not the aircraft, so each receiver goes on hearing it as loudly as
before. That takes no model: whatever is odd about a link is in both runs.
"""

from typing import Final

from skywatch.base.jit import inner
from skywatch.core.engine.judging.fingerprint.crowd import Crowd
from skywatch.core.engine.judging.fingerprint.tally import Tally, mean_level_db
from skywatch.core.model.radios import is_witness

_APART_S: Final = 45.0  # after which fading has changed every link
_ALIKE, _DB2_PER_NAT, _MOST_UNLIKE = -1.0, 9.0, 2.0
"""In nats for each hearer: one link's mean level moves by about 2 dB, and two differ by about 6."""
_ANOTHER: Final = 2.5  # more than one hearer can give


@inner
def is_another(before: Tally, after: Tally, crowd: Crowd) -> bool:
    """Whether the receivers that heard both say that the transponder has changed."""
    nats = 0.0
    for new in range(after.hearers):
        receiver = after.receiver[new]
        radio = crowd.radios[receiver]
        if not (after.measured[new] and is_witness(radio) and radio.steady_since < before.start):
            continue
        for old in range(before.hearers):
            if before.receiver[old] == receiver and before.measured[old]:
                step_db = mean_level_db(after, new) - mean_level_db(before, old)
                unlike = min(_ALIKE + step_db * step_db / _DB2_PER_NAT, _MOST_UNLIKE)
                nats += crowd.masts[receiver].say * unlike
    return nats > _ANOTHER and after.start - before.end < _APART_S
