"""A thinly heard claim that jumps back along its own path, as when a spoof ahead of it ends."""

import pytest

from tests.core.engine.stage import T0, Stage, cruise, late


@pytest.mark.parametrize("back_s", [20, 80])
def test_lone_messages_get_a_seq_once_two_receivers_have_heard_the_jump(back_s):
    stage = Stage().fly(0, 40)
    for turn in range(30):
        t, hearers = 40 + turn / 2, [0] if turn % 3 else [1, 2]
        stage.send(t, cruise(t - back_s), cruise(t), hearers, odd=turn % 3 > 0)
    assert all(each["time"] < T0 + 40.75 for each in late(stage.run()))  # the jump had no seq yet
