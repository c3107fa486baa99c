"""`export` drops a frozen aircraft's receptions from a receiver whose counter is stuck.

The aircraft is frozen when that receiver connects. There is no fault.
Control: the receiver's counter is 0, which means that it has none.
"""

from pathlib import Path
from typing import Any

import harness
import pyarrow as pa
from harness import Line, Receiver, Sky

STUCK = 12_345_678


class StuckSky(Sky):
    def _stream(self, row: int, *rest: Any) -> Any:
        stream, copies = super()._stream(row, *rest)
        if not self.receivers[row].clocked:
            stream.data = stream.data.replace(b"\x1a3" + bytes(6), b"\x1a3" + STUCK.to_bytes(6))
            clocks = pa.repeat(STUCK, len(copies))
            copies = copies.set_column(copies.column_names.index("clock"), "clock", clocks)
        return stream, copies


def trial(folder: Path, control: bool) -> list[str]:
    odd = Receiver(5, 5, [Line(0, since=10)], clocked=False, flush_s=0.5, delay_s=0.3)
    sky = (Sky if control else StuckSky)([*harness.ring(5, lambda row: [Line(row)]), odd], 45)
    for _ in range(4):
        sky.fly(sky.rng.uniform(-50, 50, 2)).freeze(5)
    sky.crowd(4)
    record = harness.record(sky, folder)
    given = record.one("select count(*) from written where receiver = 'r5'")
    exported = record.one("select count(*) from exported where receiver = 'r5'")
    print(f"it sent {given} receptions, and {exported} are exported")
    return record.broken("R5", "S10")


harness.main(trial)
