"""No more delay is taken off the copies of a feed with no counter than all of them have."""

import numpy as np
import pytest

from skywatch.core.engine.judging.listening import SPAN
from skywatch.core.engine.samples import no_training
from skywatch.core.intake.records import RECEPTION
from skywatch.core.learning.radios.calibrator import RadioCalibrator
from tests.core.engine.stage import EVERYONE, HEAD, T0, Stage


def prompt_copies():
    """Every receiver hears three aircraft for 30 s."""
    copies = np.zeros((180, len(EVERYONE)), RECEPTION)
    copies["body"], copies["receiver"] = np.arange(180)[:, None], EVERYONE
    copies["head"], copies["server_time"] = HEAD + copies["body"] % 3, T0 + copies["body"] / 6
    return copies.ravel()


def longest_delays_s(copies):
    model, longest_s = Stage().model, 0
    model.radios["zero"] = 0
    calibrator = RadioCalibrator(model.sites, model.radios)
    for now in T0 + np.arange(30):
        training = no_training()._replace(copies=copies[np.ceil(copies["server_time"]) == now])
        calibrator.observe(training, np.zeros(len(EVERYONE), SPAN), model)
        longest_s = np.maximum(longest_s, calibrator.publish(now)["delay_s"])
    return longest_s


@pytest.mark.parametrize("steady_s", [0, 6])
def test_a_flush_is_no_delay_of_its_newest_copies(steady_s):
    copies = prompt_copies()
    own = copies["receiver"] == 0
    copies["server_time"][own] += -copies["server_time"][own] % 4 + steady_s
    assert longest_delays_s(copies)[0] == pytest.approx(steady_s, abs=0.5)


def test_a_slow_second_connection_is_no_delay_of_the_first():
    copies = prompt_copies()
    own = copies["receiver"] == 0
    twins = copies[own]
    twins["server_time"] += 7
    twins["connection"] = 1
    forgotten = own & (copies["body"] % 6 < 2)
    assert longest_delays_s(np.append(copies[~forgotten], twins))[0] < 0.5
