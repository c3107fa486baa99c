"""When a restarted server may join each Raft group. Pure logic; `reports` gathers the facts.

Any one disk may be an old copy, and looks just like a crash. Raft loses an acknowledged write if
such a replica and another that never had the write form a majority. So the servers compare their
Raft logs, and those that are behind the furthest join one at a time, each after the one before has
caught up. Then every majority has a member with the furthest log, and Raft does the rest.

After a crash under load, each server may be the furthest in one group and the last in another. So
a server that others wait for starts at once, with the groups withheld in which it must wait itself.
"""

from collections.abc import Iterator, Mapping
from typing import Final, NamedTuple

from skywatch.storage.log.access import REPLICAS
from skywatch.storage.log.server.disk import META, Positions
from skywatch.storage.log.server.files import Position

_OPENING_ENTRIES: Final = 1
"""A group's first entry only names its leader. Its empty replicas elect none until all are in."""


class Report(NamedTuple):
    start: str  # differs each time that the server starts
    positions: Positions
    withheld: frozenset[str] | None = None  # the groups that it is kept out of; None for all
    running: bool = False  # or else still at the gate

    def is_in(self, group: str) -> bool:
        return self.withheld is not None and group not in self.withheld


Reports = Mapping[str, Report | None]  # by machine; None if it cannot be reached


class Turn(NamedTuple):
    obstacle: str | None  # what must happen before the server joins every group
    withheld: frozenset[str] | None  # those that it may not join yet; None if it may join none
    is_awaited: bool = False

    @property
    def may_start(self) -> bool:
        return self.withheld is not None and (self.is_awaited or not self.withheld)

    def frees(self, groups: frozenset[str]) -> bool:
        return self.withheld is not None and self.withheld.isdisjoint(groups)


class Admission:
    def __init__(self, machine: str) -> None:
        self._me = machine
        self._targets: Positions = {}
        self._starts: dict[str, str] = {}

    def turn(self, reports: Reports) -> Turn:
        starts = {machine: report.start for machine, report in reports.items() if report}
        if starts != self._starts:  # a disk may have forgotten what was written since
            self._starts, self._targets = starts, {}
        absent = sorted(machine for machine, report in reports.items() if not report)
        holders: dict[str, Positions] = {}
        for machine, report in reports.items():
            for group, position in report.positions.items() if report else ():
                holders.setdefault(group, {})[machine] = position
        # One absent server does not matter if each lane has two replicas on the others.
        pairs = all(len(held.keys() - {self._me}) >= 2 for held in holders.values())
        if absent and not (len(absent) == 1 and len(reports) > REPLICAS and pairs):
            silent = ", ".join(absent)
            return Turn(f"{silent} to answer, to show that this disk is not an old copy", None)

        queues = {group: dict(self._queue(group, held, reports)) for group, held in holders.items()}
        mine = {group: queue[self._me] for group, queue in queues.items() if self._me in queue}
        ahead = ", ".join(sorted(set().union(*mine.values())))
        return Turn(
            f"{ahead} to catch up first" if mine else None,
            None if META in mine else frozenset(mine),
            is_awaited=any(queue and self._me not in queue for queue in queues.values()),
        )

    def _queue(
        self, group: str, held: Positions, reports: Reports
    ) -> Iterator[tuple[str, set[str]]]:
        """Each server that must wait to join the group, and those that it waits for."""
        furthest = max(held.values())
        if furthest.entries <= _OPENING_ENTRIES:
            return
        # Whatever a disk has forgotten was written before now, so no need to chase.
        target = self._targets[group] = min(furthest, self._targets.get(group, furthest))
        everyone = group == META or len(reports) == REPLICAS
        members = reports.keys() if everyone else held.keys()
        # A replica's rank stands still until it is in, so all servers agree on the order.
        ranks = {machine: (held.get(machine, Position()), machine) for machine in reports}
        behind = {m: reports[m] for m in members if ranks[m][0] < target}
        # Where a replica is missing, any server that has none may be the one that lost it.
        for machine in reports if len(members) < REPLICAS else members:
            report = reports[machine]
            if report and ranks[machine][0] < target and not report.is_in(group):
                ahead = {
                    other
                    for other, theirs in behind.items()
                    if not theirs or theirs.is_in(group) or ranks[other] > ranks[machine]
                    # JetStream itself keeps empty servers from outvoting.
                    if report.positions or not theirs or theirs.positions
                }
                if 1 + len(ahead) > max(len(members), REPLICAS) // 2:
                    yield machine, ahead
