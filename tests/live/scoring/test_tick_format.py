"""A tick reads back as it was decided, in either edition, and any difference is noticed."""

import functools

import numpy as np
import pytest
import zstandard
from msgspec.structs import replace

from skywatch.base import edition
from skywatch.base.packing import digest, unpack
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.outcome import Outcome, with_verdicts
from skywatch.core.intake.records import empty_batch, joined
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.formats.routes import Routes
from skywatch.formats.tick import Bookmark, Progress, SavedTick, decode_tick, encode_tick
from skywatch.live.delivery.regions import Regions
from skywatch.live.scoring.agreement import agree
from skywatch.testbed.simulator.simulation import START
from tests.live.scoring.world import sky


@functools.cache
def decided(teaches=True):
    simulation, (batches, _) = sky()
    engine, model = Engine(), Model.blank(make_sites(*simulation.listed))
    engine.teaches = teaches
    _, training = engine.tick(joined(batches[:100]), model, START + 10, START + 10)
    return engine.tick(empty_batch(), model, START + 20, START + 20)[0], training


def encoded(outcome):
    progress = Progress(START, START, {}, 1, Bookmark(0, 0))
    return encode_tick(SavedTick(progress, outcome, Regions([]).route(outcome)))


@pytest.mark.parametrize("in_force", [2, 3])
@pytest.mark.parametrize("verdicts", [0, 1, 100])
def test_a_tick_reads_back_as_it_was_decided(monkeypatch, in_force, verdicts):
    monkeypatch.setattr(edition, "in_force", in_force)
    outcome = with_verdicts(decided()[0], np.arange(verdicts))
    assert digest(decode_tick(encoded(outcome)).outcome) == digest(outcome)


def test_the_last_release_can_read_ticks_until_the_upgrade_is_finished(monkeypatch):
    monkeypatch.setattr(edition, "in_force", 2)
    _, decisions = unpack("tick/3", encoded(outcome := decided()[0]), tuple[Progress, bytes])
    read, _ = unpack("decisions/1", zstandard.decompress(decisions), tuple[Outcome, Routes])
    assert digest([read.verdicts, read.receptions]) == digest(
        [outcome.verdicts, outcome.receptions]
    )


def test_an_engine_that_takes_no_samples_decides_the_same():
    (outcome, training), (other, none) = decided(), decided(teaches=False)
    assert len(training.copies) and not len(none.copies)
    assert agree(outcome, other)


def test_one_wrong_id_is_a_disagreement_but_another_order_of_aircraft_is_none():
    outcome = decided()[0]
    backwards = np.argsort(-outcome.verdicts["head"].astype(int), kind="stable")
    assert agree(outcome, with_verdicts(outcome, backwards))
    receptions = outcome.receptions.copy()
    receptions[-1] += 1
    assert not agree(outcome, replace(outcome, receptions=receptions))
