"""A second look reads a few receivers' copies, and need not hold the others'."""

import asyncio

import numpy as np

from skywatch.core.intake.records import joined
from skywatch.history.archive import export


def test_the_archive_gives_all_of_those_receivers_copies_and_no_others(run):
    async def story(rig):
        await asyncio.sleep(140)
        rig.pipeline.kill()
        last = (await export.extent_of(rig.store, rig.layout)).archived.ends["receptions-0"] // 2

        async def read(receivers):
            log = await rig.history().log("receptions-0")
            return joined([each async for each in log.batches(1, last, None, receivers)]).receptions

        whole = await read(None)
        some = np.unique(whole["receiver"])[::2]
        own = whole[np.isin(whole["receiver"], some)]
        assert 0 < len(own) < len(whole)
        assert (await read(frozenset(some.tolist()))).tolist() == own.tolist()

    run(story)
