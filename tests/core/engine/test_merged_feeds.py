"""A feed that carries two radios brings many messages twice."""

from collections import Counter

import numpy as np

from tests.core.learning.clockless import record, score


def numbered_and_sent(merged):
    world = {"merged": merged, "duration_s": 50}
    run = score(**world)
    numbered = run.verdicts["body"][(run.verdicts["revision"] == 0) & ~run.verdicts["late"]]
    sent = np.concatenate([second.messages for second in record(**world)[1]])
    assert len(numbered) > 10_000 and not run.alerted
    judged = Counter(run.verdicts["body"][run.verdicts["revision"] == 0].tolist())
    spare = judged - Counter(sent["body"].tolist())
    assert spare <= Counter(np.repeat(sent["body"], sent["forged"]).tolist())
    assert spare.total() < 0.0001 * judged.total()
    return Counter(numbered.tolist()), sent


def test_with_no_counters_no_message_takes_a_second_seq():
    numbered, sent = numbered_and_sent(merged=0.0)
    assert numbered <= Counter(sent["body"].tolist())


def test_a_second_radios_copy_takes_no_second_seq():
    """With no counter, one radio that had heard a repeat would send the same, so it is late."""
    numbered, sent = numbered_and_sent(merged=0.1)
    assert numbered <= Counter(sent["body"].tolist())
