"""When a restarted server may join. Pure logic; `gate` gathers the reports.

Any one disk may be an old copy, and looks just like a crash. Raft loses an acknowledged write if
such a replica and another that never had the write form a majority. So the servers compare their
Raft logs, and those that are behind the furthest join one at a time, each after the one before has
caught up. Then every majority has a member with the furthest log, and Raft does the rest.
"""

from collections.abc import Mapping
from typing import Final, NamedTuple

from skywatch.storage.log.access import REPLICAS
from skywatch.storage.log.server.disk import META, Positions
from skywatch.storage.log.server.files import Position

_OPENING_ENTRIES: Final = 1
"""A group's first entry only names its leader. Its empty replicas elect none until all are in."""


class Report(NamedTuple):
    running: bool  # or else still at the gate
    positions: Positions


class Admission:
    def __init__(self, machine: str) -> None:
        self._me = machine
        self._targets: Positions = {}

    def obstacle(self, reports: Mapping[str, Report | None]) -> str | None:
        """What to wait for, or None to join now. Unreachable servers have the report None."""
        present = {machine: report for machine, report in reports.items() if report}
        absent = sorted(reports.keys() - present.keys())
        holders: dict[str, Positions] = {}
        for machine, report in present.items():
            for group, position in report.positions.items():
                holders.setdefault(group, {})[machine] = position
        # One absent server does not matter if each lane has two replicas on the others.
        pairs = all(len(held.keys() - {self._me}) >= 2 for held in holders.values())
        if absent and not (len(absent) == 1 and len(reports) > REPLICAS and pairs):
            return f"{', '.join(absent)} to answer, to show that this disk is not an old copy"

        # A log that is further than both others was in use up to the end: it is no old copy.
        fresh = {sole for group, held in holders.items() if (sole := _sole_furthest(group, held))}
        if self._me in fresh:
            return None
        before_me = {m for m, report in present.items() if report.running or m in fresh}
        before_me |= {m for m in present if _rank(m, present) > _rank(self._me, present)}
        if not present[self._me].positions:  # JetStream itself keeps empty replicas from outvoting
            before_me -= {m for m, report in present.items() if not report.positions}

        for group, held in holders.items():
            # Whatever this disk has forgotten was written before now, so no need to chase.
            furthest = max(held.values())
            if furthest.entries <= _OPENING_ENTRIES:
                continue
            target = self._targets[group] = min(furthest, self._targets.get(group, furthest))
            everyone = group == META or len(reports) == REPLICAS
            members = set(reports) if everyone else {self._me, *held}
            behind = {m for m in members if held.get(m, Position()) < target}
            others = behind & before_me.union(absent)
            size = len(members) if everyone else REPLICAS
            if self._me in behind and 1 + len(others) > size // 2:
                return f"{', '.join(sorted(others))} to catch up first"
        return None


def _sole_furthest(group: str, held: Positions) -> str | None:
    if group == META or len(held) < REPLICAS:
        return None
    first, second, *_ = sorted(held, key=held.__getitem__, reverse=True)
    return first if held[first] > held[second] else None


def _rank(machine: str, reports: Mapping[str, Report]) -> tuple[int, str]:
    return sum(position.entries for position in reports[machine].positions.values()), machine
