"""Pairs of faults, and then any number, against the production gate on simulated machines."""

import pytest

from tests.storage.log.pairs import FAULTS, FORGETTING, SHAPES, Outcome, chaos, outcomes, simulate
from tests.storage.log.test_simulation import SEEDS

AWAY = "crash", "crash of all", "reboot in order", "power loss", "pause", "cut"


def allowed(first, second, replicas):
    """A disk with no proof may lack what only it and an absent server had acknowledged."""
    if replicas == 5 or "slow disk" in (first, second):
        return Outcome.ON_TIME
    if first in AWAY and second in ("power loss", *FORGETTING):
        return Outcome.WAITS
    # It may lack a whole log, and JetStream counts no empty replica's vote without the third.
    return Outcome.WAITS if first == "full disk" and second in FORGETTING else Outcome.RECOVERS


@pytest.mark.parametrize("shape", SHAPES, ids=str)
def test_no_pair_loses_a_write_or_waits_longer_than_it_must(shape):
    found = outcomes(shape, range(1))
    assert len(found) == len(FAULTS) ** 2
    assert [pair for pair, seen in found.items() if max(seen) > allowed(*pair, shape[1])] == []


@pytest.mark.parametrize("shape", [*SHAPES, (5, 5)], ids=str)
def test_no_write_is_lost_and_all_get_in_after_any_faults(shape):
    for seed in SEEDS:
        simulate(chaos, seed, shape)
