"""A feed that carries two radios brings many messages twice."""

from collections import Counter

import numpy as np
import pytest

from tests.core.learning.clockless import record, score


@pytest.mark.parametrize(
    "merged",
    [0.0, pytest.param(0.1, marks=pytest.mark.xfail(reason="merged-feed-second-seq", strict=True))],
)
def test_with_no_counters_no_message_takes_a_second_seq(merged):
    world = {"merged": merged, "duration_s": 50}
    verdicts = score(**world).verdicts
    numbered = verdicts["body"][(verdicts["revision"] == 0) & (verdicts["seq"] > 0)]
    sent = np.concatenate([second.messages["body"] for second in record(**world)[1]])
    assert len(numbered) > 10_000
    assert not Counter(numbered.tolist()) - Counter(sent.tolist())
