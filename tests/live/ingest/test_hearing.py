"""Which receivers an ingest node offers to the map of coverage."""

import asyncio

import numpy as np

from skywatch.live.ingest.peers import reports as peers
from tests.core.intake.streams import beast, position, with_parity
from tests.core.intake.test_fixes import NO_FIX
from tests.live.ingest.rig import Rig


async def test_positions_and_jammed_aircraft_show_an_antenna_and_noise_does_not():
    async with Rig() as rig:
        writers = [(await rig.connect(f"r{row}"))[1] for row in range(3)]
        sending, hearing = set(), set()
        async with rig.nodes[0].store.bus.subscribe(peers.SUBJECT) as inbox, asyncio.timeout(60):
            for serial in range(1, 600):
                noise = with_parity(b"\x5d" + (7919 * serial).to_bytes(3))
                frames = position(0x4CA123, serial), NO_FIX, noise
                for writer, frame in zip(writers, frames, strict=True):
                    writer.write(beast(frame))
                await asyncio.sleep(0.5)
                for report in (peers.decode_report(each.data) for each in inbox.drain()):
                    sending.update(np.flatnonzero(np.unpackbits(report.connected)))
                    hearing.update(np.flatnonzero(np.unpackbits(report.hearing)))
                if serial > 10 and len(sending) == 3:
                    break
    assert hearing == {0, 1}
