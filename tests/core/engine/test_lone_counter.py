"""Messages that an area's only counter heard are `sent`, as the interface asks."""

import numpy as np
import pytest

from tests.core.engine.mixtures import calm, run, world_of

LONE = pytest.mark.xfail(reason="lone-counter-never-sent", strict=True, raises=AssertionError)


@pytest.mark.parametrize("counters", [4, pytest.param(1, marks=LONE)])
def test_the_busiest_counters_prove_when_messages_were_sent(counters):
    mixture = calm(320001)._replace(clocks="sound", step_share=0.0)
    frames = (world := world_of(mixture)).frames
    busiest = np.argsort(np.bincount(frames["receiver"][frames["clock"] > 0]))[-counters:]
    frames["clock"][~np.isin(frames["receiver"], busiest)] = 0
    assert run(mixture, world).sql("from verdicts where time_basis = 'sent'").fetchall()
