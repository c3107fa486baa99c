"""A backlog with no counter that fills a gap in a frozen aircraft's repeats judges others twice.

One of each receiver's two connections stalls for 30 s, and meanwhile the other is down for 5 s.
Control: the other stays up.
"""

from pathlib import Path

import harness
from harness import Line, Sky


def trial(folder: Path, control: bool) -> list[str]:
    other = [Line(1)] if control else [Line(1, until=25), Line(1, since=30)]
    lines = [Line(0, stalls=[(15, 45)]), *other]
    sky = Sky(harness.ring(3, lambda _: lines, clocked=False), seconds=52)
    sky.fly().freeze(8)
    sky.crowd(4)
    record = harness.record(sky, folder)
    return record.broken("R4", "V1", "V8")


harness.main(trial)
