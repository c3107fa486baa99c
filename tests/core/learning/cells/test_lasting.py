"""Where a link's loss lasts, a slight lead is no proof."""

import numpy as np
import pytest

from skywatch.core.learning.cells.lasting import SOON_S, Lasting
from skywatch.core.learning.testimony import TESTIMONY
from skywatch.core.model.cells import FIRST_LASTING


def learned(share, seconds=600, every_s=20, **spacing):
    rng, lasting = np.random.default_rng(0), Lasting(float(FIRST_LASTING[0]), **spacing)
    rows = np.zeros(1000, TESTIMONY)
    rows["aircraft"], rows["receiver"] = np.divmod(np.arange(len(rows)), 10)
    loss = np.sqrt(share) * rng.normal(size=len(rows))
    for time in range(0, seconds, every_s):
        rows["time"] = time
        rows["excess_db"] = 4 * (loss + np.sqrt(1 - share) * rng.normal(size=len(rows)))
        lasting.add(rows, np.full(10, 4.0))
    return lasting


@pytest.mark.parametrize("share", [0.0, 0.3, 0.8])
@pytest.mark.parametrize("every_s", [20, 60])
def test_the_share_that_lasts_is_measured(share, every_s):
    assert learned(share, every_s=every_s).share == pytest.approx(share, abs=0.05)


def test_readings_under_two_minutes_apart_say_nothing():
    assert learned(0.0, seconds=110).share == FIRST_LASTING[0]


def test_nearer_readings_say_sooner_that_little_lasts():
    assert learned(0.1, seconds=70, apart_s=SOON_S).share == pytest.approx(0.1, abs=0.05)


@pytest.mark.parametrize(("share", "foreseen"), [(0.8, 0.8), (0.1, 0.5)])
def test_nearer_readings_raise_the_first_guess_and_never_lower_it(share, foreseen):
    lasting, sooner = learned(share, seconds=70), learned(share, seconds=70, apart_s=SOON_S)
    assert lasting.foreseen(sooner) == pytest.approx(foreseen, abs=0.05)


def test_nearer_readings_have_no_say_once_the_share_is_measured():
    sooner = learned(0.8, seconds=70, apart_s=SOON_S)
    assert learned(0.2).foreseen(sooner) == pytest.approx(0.2, abs=0.05)
