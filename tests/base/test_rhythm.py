import asyncio
from itertools import pairwise

import pytest

from skywatch.base.rhythm import sleep_in_step
from tests.storage.log.fake import now, simulate


@pytest.mark.parametrize("start_s", [0.0, 0.03, 0.099, 0.1, 0.17])
@pytest.mark.parametrize("work_s", [0.0, 0.004])
def test_a_loop_soon_wakes_on_the_beat_and_no_sleep_is_a_tenth_off(start_s, work_s):
    async def scenario(_world):
        await asyncio.sleep(start_s)
        woken = [now()]
        for _ in range(20):
            await asyncio.sleep(work_s)
            await sleep_in_step(0.2)
            woken.append(now())
        assert all(abs(b - a - work_s - 0.2) < 0.0201 for a, b in pairwise(woken))
        assert all(abs(at - 0.2 * round(at / 0.2)) < 1e-6 for at in woken[10:])

    simulate(scenario, 0)
