"""A young line is doubted by what two aircraft misfit."""

import numpy as np
import pytest

from tests.core.learning.clocks.world import World


def bias_m(after_s, spoofed):
    """Of the median clock, ten seconds after some of eight aircraft have left their claims."""
    world = World(16, receivers=10, aircraft=8, side_m=200e3, hearing=0.8)
    world.run(after_s)
    assert world.usable.mean() > 0.7
    world.spoof_m[:spoofed] = [(1500, 0), (0, -1500)][:spoofed]
    world.run(10)
    return np.median(world.clocks["bias_m"][world.usable])


@pytest.mark.parametrize(
    ("after_s", "spoofed", "doubted"), [(12, 2, True), (12, 1, False), (200, 2, False)]
)
def test_only_a_young_line_is_doubted_and_never_for_one_aircraft(after_s, spoofed, doubted):
    assert (bias_m(after_s, spoofed) > 200) == doubted
