"""A feed that carries two radios brings many messages twice."""

from collections import Counter

import numpy as np
import pytest

from tests.core.learning.clockless import record, score


def numbered_and_sent(merged):
    world = {"merged": merged, "duration_s": 50}
    run = score(**world)
    numbered = run.verdicts["body"][(run.verdicts["revision"] == 0) & (run.verdicts["seq"] > 0)]
    assert len(numbered) > 10_000 and not run.alerted
    sent = np.concatenate([second.messages for second in record(**world)[1]])
    return Counter(numbered.tolist()), sent


def test_with_no_counters_no_message_takes_a_second_seq():
    numbered, sent = numbered_and_sent(merged=0.0)
    assert numbered <= Counter(sent["body"].tolist())


def test_a_second_radios_copy_seldom_adds_a_verdict_and_nothing_else_does():
    """With no counter, one radio that had heard a repeat would send the same."""
    numbered, sent = numbered_and_sent(merged=0.1)
    spare = numbered - Counter(sent["body"].tolist())
    assert spare <= Counter(np.repeat(sent["body"], sent["forged"]).tolist())
    assert spare.total() < 0.0001 * numbered.total()


@pytest.mark.xfail(reason="merged-feed-second-seq", strict=True, raises=AssertionError)
def test_a_second_radios_copy_takes_no_second_seq():
    numbered, sent = numbered_and_sent(merged=0.1)
    assert (numbered - Counter(sent["body"].tolist())).total() == 0
