"""An incident whose spoof ended just before an upgrade is never cleared, and its aircraft is never
`clean` again, unless the crowd can rule out 680 m there.

Twelve aircraft are 42 km out for 15 s. The cluster is stopped 10 s later, and started on this release.
It began on 4e097ac, which is taken from git unless SKYWATCH_OLD_PYTHON names an installed one.
Control: it began on this release, and has the same stop.
"""

import os
import subprocess
import sys
from pathlib import Path

import harness
import numpy as np
from harness import Fault, Line, Sky

RELEASE, CURRENT = "4e097ac", harness.SKYWATCH


def released(folder: Path) -> str:
    """A command that runs the release."""
    if python := os.environ.get("SKYWATCH_OLD_PYTHON"):
        return str(Path(python).with_name("skywatch"))
    (source := folder / "released").mkdir()
    repository = Path(__file__).parents[3]
    archive = subprocess.check_output(["git", "archive", f"{RELEASE}:src"], cwd=repository)
    subprocess.run(["tar", "-x", "-C", source], input=archive, check=True)
    command = source / "run"
    command.write_text(
        f'#!/bin/sh\nPYTHONPATH="{source}" exec "{sys.executable}" -m skywatch "$@"\n'
    )
    command.chmod(0o755)
    return str(command)


class Upgraded(harness.Cluster):
    def harm(self, fault: Fault) -> list[str]:
        self.close()
        self.processes.clear()
        harness.SKYWATCH = CURRENT
        self.launch()
        if not self.wait_until_well(60):
            raise harness.SetupError("this release did not start in time: is it compiled?")
        return [node["name"] for node in self.nodes]


def trial(folder: Path, control: bool) -> list[str]:
    if not control:
        harness.SKYWATCH = released(folder)
    sky = Sky(harness.ring(8, lambda row: [Line(row), Line(row + 1)]), seconds=145)
    sky.crowd(25)
    spoofed = [
        sky.fly((170 * np.cos(angle), 170 * np.sin(angle)), heading=-angle)
        for angle in np.arange(12) * np.pi / 6
    ]
    for flight in spoofed:
        flight.claim[flight.during(30, 45)] += 30
    record = harness.record(sky, folder, [Fault("upgrade", "", 55, 0)], cluster=Upgraded)
    aircraft = record.rows("""
        select aircraft, max(resolution_km) filter (sent between 20 and 30) as resolution_km,
          count(*) filter (sent > 100 and verdict = 'clean') as clean,
          count(*) filter (sent > 100) as verdicts, last(incident order by seq) as incident
        from numbered group by 1
        having bool_or(incident is not null and verdict = 'clean' and sent < 55) order by 1""")
    if not aircraft:
        raise harness.SetupError("no incident was being cleared at the stop")
    print(len(aircraft), "incidents were being cleared at the stop")
    return [
        "{incident} is open 100 s after its spoof, and {clean} of the last {verdicts} verdicts are "
        "clean. Before, it was clean to {resolution_km} km".format(**each)
        for each in aircraft
        if each["incident"]
    ]


harness.main(trial)
