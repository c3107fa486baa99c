"""Counts a look's work, and checks that proving many at once changes nobody's result.

SKYWATCH_SEEDS=1000:1100 runs other skies.
"""

import os
from random import Random
from unittest.mock import Mock

import numpy as np
import pytest

from skywatch.core.intake.records import BACKLOG
from skywatch.core.second_look import look
from skywatch.core.second_look.case import decode_case, encode_case, hear
from skywatch.core.second_look.reordering import in_order_of_sending
from skywatch.offline.looking_back import _Recent
from tests.core.engine.stage import HEAD, T0, Stage, cruise
from tests.core.engine.test_late import ASIDE, hold

SEEDS = range(*map(int, os.environ.get("SKYWATCH_SEEDS", "0:3").split(":")))


@pytest.mark.parametrize("others", [0, 12])
def test_a_look_reads_twice_and_judges_only_what_its_own_hearers_heard(others, monkeypatch):
    stage, read, readings = Stage(16), _Recent.read, []
    monkeypatch.setattr(_Recent, "read", lambda *given: readings.append(1) or read(*given))
    monkeypatch.setattr(look, "in_order_of_sending", ordering := Mock(wraps=in_order_of_sending))
    stage.fly(0, 30, by=range(4)).fly(50, 70, by=range(4))
    for head in range(HEAD + 1, HEAD + 1 + others):
        stage.fly(0, 70, by=range(4, 16), head=head)
    hold(stage, 30, 50, 60, ASIDE, by=range(4)).run()
    assert "afterwards" in stage.incidents[0].evidence
    (((pieces,), _),) = ordering.call_args_list
    assert len(readings) == 2 and sum(map(len, pieces)) <= 4 * 2 * 56


@pytest.mark.parametrize("seed", SEEDS)
def test_each_of_many_accused_is_given_what_it_would_be_alone(seed, monkeypatch):
    monkeypatch.setattr(look, "hear", hearings := Mock(wraps=hear))
    stage, random, starts = Stage(), Random(seed), {}
    for head in range(HEAD, HEAD + 6):
        first = random.randint(35, 45)
        starts[head & 0xFFFFFF] = own = first, first + random.randint(60, 75)
        km, east_km = random.choice([20, 150, -60]), random.uniform(-20, 20)
        for t in np.arange(0, 200, 0.5):
            is_hidden = any(-3 <= t - start < 18 for start in own)
            claim = cruise(t / 2, east_km, km * any(0 <= t - start < 15 for start in own))
            how = {"late_s": 150 - t, "flags": BACKLOG} if is_hidden else {}
            stage.send(t, claim, cruise(t / 2, east_km), head=head, **how)
    stage.run()
    for aircraft, own in starts.items():
        opened = (
            c for c in stage.incidents if (int(c.aircraft, 16), c.state) == (aircraft, "opened")
        )
        assert [each.spoofed_from - T0 for each in opened] == pytest.approx(own, abs=5)
    ((case, *rest), _), *_ = hearings.call_args_list
    together = hear(case, *rest)
    assert together.keys() == starts.keys()
    for aircraft, heard in together.items():
        (alone,) = hear(decode_case(encode_case(case.against([aircraft]))), *rest).values()
        assert alone.episodes == heard.episodes
