"""An operator's export goes by the region that it had when each row was issued."""

from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pytest
import shapely
from msgspec.structs import replace

from skywatch.base.packing import pack, unpack
from skywatch.cluster.backups.folder import SavedLogs
from skywatch.cluster.backups.restore import WAITING, load_if_waiting
from skywatch.cluster.config import Config
from skywatch.cluster.logs import REGISTRY
from skywatch.cluster.planning.plan import plan
from skywatch.cluster.registry import FORMAT, Change, Operator, Webhook, pack_region
from skywatch.core.engine.tables import verdict_table
from skywatch.formats.tick import Terms
from skywatch.live.delivery.regions import Regions
from skywatch.live.gateway.past_regions import PastRegions
from tests.cluster.test_plan import machines
from tests.live.delivery.outcomes import WEST, outcome, verdict
from tests.storage.log.fake import simulate


def operator(name, west):
    return Operator(name, pack_region(shapely.box(west, 0, west + 1, 1).__geo_interface__))


OTHER, BEFORE, AFTER = operator("other", 0), operator("us", 0), operator("us", 5)


async def exported(changes, routed_under, past=None):
    """Each tick has a row at longitude 0.5, and one at 5.5."""
    past, ticks = past or PastRegions("us"), range(1, len(routed_under) + 1)
    for change in changes:
        past.note(change)

    async def summaries(first, last):
        for operators in routed_under[first - 1 : last]:
            terms = operators and Terms({}, 1, Regions(operators).digest)
            yield SimpleNamespace(progress=SimpleNamespace(terms=terms))

    rows = [{"tick": tick, "lat": 0.5, "lon": lon} for tick in ticks for lon in (0.5, 5.5)]
    table = await past.own(SimpleNamespace(summaries=summaries), pa.Table.from_pylist(rows))
    return [(row["tick"], row["lon"]) for row in table.to_pylist()]


async def test_it_has_nothing_from_before_it_joined():
    routed = [None, [OTHER], [OTHER, BEFORE], [OTHER, AFTER], [OTHER, BEFORE]]
    changes = [[OTHER], [BEFORE], [AFTER], [BEFORE]]
    assert await exported(changes, routed) == [(3, 0.5), (4, 5.5), (5, 0.5)]


async def test_a_reused_id_has_nothing_from_its_predecessors_region():
    changes = [[BEFORE], [replace(BEFORE, revoked=True)], [AFTER]]
    assert await exported(changes, [[BEFORE], [AFTER]]) == [(2, 5.5)]


async def test_a_revocation_that_is_undone_costs_only_the_time_between():
    changes = [[BEFORE], [OTHER], [replace(BEFORE, revoked=True)], [BEFORE]]
    assert await exported(changes, [[BEFORE], [OTHER], [OTHER, BEFORE]]) == [(1, 0.5), (3, 0.5)]


async def test_ticks_that_name_no_regions_go_by_the_first():
    assert await exported([[BEFORE], [AFTER]], [None, [AFTER]]) == [(1, 0.5), (2, 5.5)]


@pytest.mark.parametrize("restores", [1, 2])
def test_a_restore_remembers_the_regions_from_before_its_backup(tmp_path, restores):
    hooked = replace(BEFORE, webhooks=(Webhook("https://example.org", "an old secret"),))
    first = Change(layout=plan(machines(3), 10), operators=[OTHER])
    changes = first, Change(operators=[hooked]), Change(operators=[AFTER])
    entries = [pack(FORMAT, each) for each in changes]

    async def restore(world):
        with SavedLogs.writing(tmp_path / WAITING, "old") as saved:
            saved.add_log(REGISTRY, True)
            for number, entry in enumerate(entries, 1):
                saved.add(REGISTRY, number, entry)
        config = Config(folder=tmp_path, layout=plan(machines(3), 10), password="")
        await load_if_waiting(config, store := world.store("a"))
        entries[:] = [(await (await store.ledger(REGISTRY)).get(1)).data]
        past, routed = await PastRegions.read(store, "us", 1), [[OTHER, BEFORE], [OTHER, AFTER]]
        assert await exported([], [[OTHER], *routed], past) == [(2, 0.5), (3, 5.5)]

    for seed in range(restores):
        simulate(restore, seed)
    assert "old secret" not in str(unpack(FORMAT, entries[0], Change))


def test_a_ticks_rows_are_picked_as_their_table_would_be_even_on_a_border():
    past, random = PastRegions("us"), np.random.default_rng(0)
    past.note([BEFORE])
    past.note([AFTER])
    decided = outcome([verdict(n, WEST) for n in range(2000)])
    for name, borders in {"lat": [0, 1], "lon": [0, 1, 5, 6]}.items():
        for column in (name, f"true_{name}"):
            off = random.normal(size=2000) * 10.0 ** random.integers(-8, 0, 2000)
            decided.verdicts[column] = random.choice([*borders, np.nan], 2000) + off
    picked = past.may_have(decided.verdicts)
    assert np.array_equal(picked, past.ever_had(verdict_table(decided)))
    assert 200 < picked.sum() < 1800
