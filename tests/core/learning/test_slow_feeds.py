"""Faults of receivers whose copies come after the verdicts, through intake and the engine."""

import numpy as np
import pytest

from skywatch.core.model.model import Model
from skywatch.core.model.radios import RadioState
from skywatch.offline.files.receivers import read_receivers
from skywatch.offline.files.recordings import read_frames
from skywatch.offline.pipeline import Pipeline
from tests.support import skies as h

SLOW, FAULT_S, DELAY_S = 5, 30, 1.8


def waits_s(folder, seed):
    """From a jump of the clock and the gain, until each slow feed's clock and radio are out."""
    sky = h.Sky(seed, 45)
    for rx in sky.add_receivers(20, 120)[:SLOW]:
        rx.delay_s, rx.clock_fault = DELAY_S, lambda t: 1.5e-6 * (t > FAULT_S)
    sky.add_traffic(8, 150)
    sky.write(folder)
    sites = read_receivers(folder / "receivers.csv").sites
    frames = np.concatenate(list(read_frames([folder / "recording.parquet"], sites.ids)))
    after = frames["server_time"] > sky.epoch + FAULT_S + DELAY_S
    frames["signal"][after & (frames["receiver"] < SLOW)] //= 3
    pipeline, waits = Pipeline(Model.blank(sites)), np.full((2, SLOW), np.inf)
    for outcome in pipeline.run([frames]):
        model, since_s = pipeline.model, outcome.issued - sky.epoch - FAULT_S
        out = np.array([model.clocks["island"] == 0, model.radios["state"] > RadioState.TRUSTED])
        if -5 < since_s < 15:
            waits = np.minimum(waits, np.where(out[:, :SLOW], since_s, np.inf))
    return waits


def test_a_slow_feed_is_quarantined_soon_after_its_copies_come(tmp_path):
    waits = waits_s(tmp_path, 1) - DELAY_S
    assert waits.min() > 0 and waits.max() < 2.5


@pytest.mark.xfail(reason="quarantine-slow-or-blind", strict=True, raises=AssertionError)
def test_that_takes_at_most_two_seconds(tmp_path):
    assert waits_s(tmp_path, 1).max() - DELAY_S <= 2
