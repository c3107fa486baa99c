"""A frozen aircraft's repeats in a backlog get no verdicts, if its hearers hear no other aircraft.

Three receivers have no counter and one connection each, which stalls for 20 s.
Control: they hear four other aircraft too.
"""

from pathlib import Path

import harness
from harness import Line, Sky


def trial(folder: Path, control: bool) -> list[str]:
    sky = Sky(harness.ring(3, lambda _: [Line(0, stalls=[(15, 35)])], clocked=False), seconds=42)
    sky.fly().freeze(8)
    sky.crowd(4 * control)
    return harness.record(sky, folder).broken("V1")


harness.main(trial)
