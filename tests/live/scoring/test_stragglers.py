import asyncio
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace
from prometheus_client import REGISTRY
from structlog.testing import capture_logs

from skywatch.core.intake.records import RECEPTION, empty_batch
from skywatch.live.scoring.pacer import Slice, TickInput
from skywatch.live.scoring.stragglers import STAGES, Stragglers
from tests.live.delivery.outcomes import WEST, outcome, verdict
from tests.live.scoring.world import Cluster
from tests.storage.log.fake import now, simulate

ALL = (*STAGES, "takeover")


def grown(scenario):
    """The count and the seconds that it adds to each stage."""

    def read():
        names = [f"skywatch_slow_verdict_seconds_{each}" for each in ("count", "sum")]
        return np.array(
            [[REGISTRY.get_sample_value(n, {"stage": s}) or 0 for s in ALL] for n in names]
        )

    before = read()
    simulate(scenario, 0)
    return (dict(zip(ALL, each, strict=True)) for each in read() - before)


def entry(first_id, read, through, arrived):
    receptions = np.zeros(len(read), RECEPTION)
    receptions["id"], receptions["server_time"] = first_id + np.arange(len(read)), read
    return Slice(1, through, through, empty_batch()._replace(receptions=receptions), False, arrived)


def test_a_slow_verdict_is_traced_to_the_entry_of_its_first_copy():
    async def scenario(_world):
        stragglers = Stragglers(now)
        entries = [entry(900, [2, 3], 6, 10), entry(10, [5], 6, 7)]
        await asyncio.sleep(15)
        stragglers.trace(TickInput(6, {}, entries, 0), outcome(issued=15), 15)
        judged = outcome([verdict(address, WEST) for address in (1, 2, 3)], issued=21)
        judged.verdicts[["time", "used"]] = [(35, 2), (1, 2), (30, 1)]
        await asyncio.sleep(21)
        judged = replace(judged, receptions=np.array([10, 900, 901, 10, 11]))
        stragglers.trace(TickInput(7, {}, [], 0), judged, 28)

    with capture_logs() as lines:
        counts, seconds = grown(scenario)
    assert counts == dict.fromkeys(ALL, 1)
    assert [*seconds.values()] == pytest.approx([2, 3, 4, 5, 6, 7, 8, 6])
    assert [(line["slowest"][:6], line["queue"]) for line in lines] == [("000002", 5)]


def test_slow_reception_logs_are_blamed():
    async def scenario(world):
        cluster = Cluster(world, 1)
        await asyncio.sleep(10)
        cluster.slow_until_s.update({0: 20.0, 1: 20.0})
        await asyncio.sleep(15)

    counts, seconds = grown(scenario)
    assert counts["log"] > 100 and not counts["takeover"]
    assert seconds["log"] > 0.7 * sum(seconds.values())


def test_a_sample_of_prompt_verdicts_is_traced_too():
    def read(name):
        samples = (sample for family in REGISTRY.collect() for sample in family.samples)
        return Counter({tuple(s.labels.values()): s.value for s in samples if s.name == name})

    async def scenario(world):
        Cluster(world, 1)
        await asyncio.sleep(60)

    names = "skywatch_sampled_verdicts_total", "skywatch_sampled_verdict_seconds_total"
    before = [*map(read, names)]
    simulate(scenario, 0)
    counts, seconds = (read(name) - was for name, was in zip(names, before, strict=True))
    assert counts.total() > 5
    for (within,), count in counts.items():
        assert 0 < sum(seconds[stage, within] for stage in STAGES) / count <= float(within) + 0.05
