import asyncio
from types import SimpleNamespace

import pytest

from skywatch.live.gateway import census
from tests.storage.log.fake import MACHINES, simulate


@pytest.mark.parametrize("count_s", [0.1, 5.0])
def test_one_gateway_counts_for_all_and_the_next_stands_in_while_it_is_away(monkeypatch, count_s):
    counters, shown = [], []

    async def describe_all(name, _bus, _calibration):
        counters.append(name)
        await asyncio.sleep(count_s)
        return {"only": {"state": "calibrated", "used": "yes"}}

    monkeypatch.setattr(census, "describe_all", describe_all)
    monkeypatch.setattr(census, "_show", lambda told: told.counts and shown.append(told.counts))
    layout = SimpleNamespace(with_role=lambda _: [SimpleNamespace(name=m) for m in MACHINES])

    async def scenario(world):
        def start(name):
            store = world.store(name)
            node = SimpleNamespace(name=name, store=store, registry=name, newest_layout=layout)
            return asyncio.create_task(census.count_receivers(node))

        async def counters_in(seconds):
            counters.clear()
            await asyncio.sleep(seconds)
            return [*counters]

        tasks = [*map(start, MACHINES)]
        assert await counters_in(115) == ["a"] * 3
        assert shown == [[("calibrated", "yes", 1)]] * 3 * len(MACHINES)
        tasks[0].cancel()
        assert {*await counters_in(115)} == {"b"}
        tasks[0] = start("a")
        await asyncio.sleep(70)
        assert {*await counters_in(115)} == {"a"}
        for task in tasks:
            task.cancel()

    simulate(scenario, seed=0)


def test_a_count_that_fails_is_taken_again_and_ends_no_gateway(monkeypatch):
    tries = []

    async def describe_all(*_):
        tries.append(1)
        raise ValueError("planted")

    monkeypatch.setattr(census, "describe_all", describe_all)

    async def scenario(world):
        layout = SimpleNamespace(with_role=lambda _: [])
        node = SimpleNamespace(name="a", store=world.store("a"), registry="", newest_layout=layout)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(census.count_receivers(node), 70)

    simulate(scenario, seed=0)
    assert len(tries) == 2
