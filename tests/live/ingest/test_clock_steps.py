import asyncio

import numpy as np
import pytest

from skywatch.core.intake.records import CLOCKED
from tests.core.intake.streams import beast, counter, position
from tests.live.ingest.rig import Rig, until
from tests.live.ingest.virtual_time import now, virtual


@pytest.mark.parametrize("behind_s", [1, 8])
@virtual
async def test_frames_have_no_false_lag_once_a_clock_that_stood_still_is_mended(behind_s):
    async with Rig() as rig:
        (_, writer), serials = await rig.connect("r0"), iter(range(1000))

        async def feed(seconds, missed_s):
            for _ in range(20 * seconds):
                serial, clock = next(serials), counter(np.array(now() + missed_s))
                writer.write(beast(position(0x400000 + serial % 8, serial), int(clock)))
                await asyncio.sleep(0.05)

        await feed(12, 0)
        await feed(2, behind_s)
        rig.clock_error_s = behind_s
        await feed(3, behind_s)
        await until(lambda: len(rig.serials(0)) == 340)
        last = rig.receptions()[-20:]
        assert all(last["flags"] & CLOCKED) and last["lag_s"].max() < 0.3
        writer.close()


@virtual
async def test_nor_once_cluster_time_has_leapt_from_a_time_that_was_always_slow():
    async with Rig() as rig:
        _, writer = await rig.connect("r0")
        for serial in range(300):
            if serial == 240:
                rig.clock_error_s, rig.leapt_at = 15, now() + 15
            writer.write(
                beast(position(0x400000 + serial % 8, serial), int(counter(np.array(now()))))
            )
            await asyncio.sleep(0.05)
        await until(lambda: len(rig.serials(0)) == 300)
        last = rig.receptions()[-50:]
        assert all(last["flags"] & CLOCKED) and last["lag_s"].max() < 0.3
        writer.close()
