from dataclasses import replace

import pytest

from tests.faults.promises import PROMISES
from tests.faults.rehearsal import MISHAPS, breaches, rehearse
from tests.faults.rig import WORLDS

WORLD = replace(WORLDS["medium"], receivers=90, aircraft=240, jamming=None, other_frames=6)


@pytest.mark.parametrize(("clocks", "most_wrong"), [("real", 0.0002), ("useless", 0.002)])
@pytest.mark.parametrize(
    "mishap",
    ["freeze-all", "join-frozen", "long-freeze", "stall", "cut-off", "slow-commit", "slow-thaw"],
)
def test_a_backlog_takes_its_place_or_no_seq(mishap, clocks, most_wrong):
    db = rehearse(replace(WORLD, clocks=clocks), MISHAPS[mishap])
    messages, wrong = len(db.table("messages")), breaches(db)
    assert max(wrong.values()) <= most_wrong * messages, wrong
    assert len(db.table("verdicts")) > 0.9 * messages
    assert not len(db.sql(PROMISES["no false clean"]))
