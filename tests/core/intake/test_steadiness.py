import numpy as np
import pytest

from skywatch.core.intake.intake import Intake
from skywatch.core.intake.records import joined
from tests.core.intake.streams import START, counter, flushed, frames_of, heard_times


def read(frames, rests_every):
    """As a node does, which passes over a steady feed at one tick in so many."""
    intake, batches, at, rests = Intake(), [], 0, 0
    intake.reconnected(0, START)
    for tick in range(1, 305):
        now = START + tick / 5
        rests += (resting := tick % rests_every == 0 and intake.steady(now)[0])
        end = at if resting else np.searchsorted(frames["server_time"], now)
        part, at = frames[at:end].copy(), end
        part["server_time"] = now
        batches.append(intake.take(part, now))
    return joined(batches), rests


@pytest.mark.parametrize("rests_every", [2, 3])
@pytest.mark.parametrize("flush_s", [0.05, 0.12, 0.2, 0.5])
@pytest.mark.parametrize("rate", [15, 400])
def test_a_steady_feed_is_dated_as_well_when_it_is_read_less_often(rate, flush_s, rests_every):
    heard = heard_times(60, rate)
    addresses = 0x4CA000 + np.arange(len(heard)) % min(rate // 2, 122)
    frames = frames_of(flushed(heard, flush_s), counter(heard), addresses=addresses)
    (always, _), (rested, rests) = read(frames, 1000), read(frames, rests_every)
    assert rests > 150 / rests_every
    sent = [each.receptions["server_time"] - each.receptions["lag_s"] for each in (always, rested)]
    assert np.abs(sent[0] - sent[1]).max() < 0.05
    assert np.array_equal(always.receptions["flags"], rested.receptions["flags"])
    assert rested.uptimes[-1]["through"] - rested.uptimes[-1]["since"] == 16


@pytest.mark.parametrize(
    ("rate", "speed"),
    [(50, 0), (50, 2), (2, 1), (2000, 1)],
    ids=["no counter", "a wrong rate", "quiet", "busy"],
)
def test_other_feeds_are_read_at_every_tick(rate, speed):
    heard = heard_times(30, rate)
    assert read(frames_of(flushed(heard), counter(heard) * speed), 2)[1] == 0
