import asyncio

import pytest

from skywatch.cluster.right_of_way import PATIENCE_S, RightOfWay
from tests.storage.log.fake import now, simulate


@pytest.fixture
def ways(tmp_path):
    """Of three nodes on one machine."""
    (tmp_path / "run").mkdir()
    return [RightOfWay.on_machine(tmp_path) for _ in range(3)]


async def waited_s(giving):
    began = now()
    await giving
    return now() - began


async def claim(way, is_late):
    task = asyncio.create_task(way.claim_while(is_late))
    await asyncio.sleep(0)
    return task


def test_work_waits_until_the_last_late_node_has_caught_up(ways):
    async def scenario(_world):
        began = now()
        assert await waited_s(ways[2].give()) == 0
        claims = [await claim(ways[i], lambda i=i: now() < began + 3 + i) for i in range(2)]
        assert await waited_s(ways[2].give()) == pytest.approx(4, abs=0.25)
        assert await waited_s(ways[2].give()) == 0
        assert not any(task.done() for task in claims)

    simulate(scenario, seed=0)


def test_work_has_half_of_the_time_in_a_delay_without_end(ways):
    async def scenario(_world):
        await claim(ways[0], lambda: True)
        together = asyncio.gather(ways[1].give(), ways[1].give())
        assert await waited_s(together) == pytest.approx(PATIENCE_S, abs=0.25)
        waits_s = 0.0
        for _ in range(100):
            await asyncio.sleep(1)
            waits_s += await waited_s(ways[1].give())
        assert waits_s == pytest.approx(100, abs=1)

    simulate(scenario, seed=0)


def test_a_wait_ends_when_the_work_turns_urgent_or_the_claim_is_cancelled(ways):
    async def scenario(_world):
        began, claiming = now(), await claim(ways[0], lambda: True)
        urgent = ways[1].give(unless=lambda: now() > began + 2)
        assert await waited_s(urgent) == pytest.approx(2, abs=0.25)
        asyncio.get_running_loop().call_later(3, claiming.cancel)
        assert await waited_s(ways[2].give()) == pytest.approx(3, abs=0.25)

    simulate(scenario, seed=0)
