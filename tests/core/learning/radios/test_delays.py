import numpy as np
import pytest

from skywatch.core.engine.samples import FASTEST_S
from skywatch.core.learning.radios import delays
from skywatch.core.learning.radios.behind import LATENESS
from skywatch.core.learning.radios.zeros import PATH
from skywatch.core.model.radios import RADIO


def test_a_zero_that_has_drifted_late_makes_no_other_feed_slow():
    radios = np.zeros(3, RADIO)
    radios["delay_s"], radios["floor"], radios["zero"] = FASTEST_S, 100.0, 100.14
    learned, zeroed = delays.start(radios), np.array([(0, 0, 100.0)], PATH)
    for _ in range(4):
        delays.end_round(learned, radios, zeroed, np.zeros(3, LATENESS))

    assert radios["delay_s"] == pytest.approx(FASTEST_S)
