"""When a restarted server may join each Raft group. Pure logic; `reports` gathers the facts.

With no `proof`, an old copy of a disk looks just like a crash. Raft loses an acknowledged write if
such a replica and another that never had the write form a majority. So the servers compare their
Raft logs, and those that are behind the furthest join one at a time, each after the one before has
caught up. Then every majority has a member with the furthest log, and Raft does the rest.

A group's members change when a replica moves, and each replica counts votes by its own log. So
those that are behind must be no majority by any of their logs, nor by the furthest.

After a crash under load, each server may be the furthest in one group and the last in another. So
a server that others wait for starts at once, with the groups withheld in which it must wait itself.

A server that does not answer may have the furthest log. So a group is withheld too, unless every
majority of its voters has a replica that has been seen. The other groups need not wait for that.

Amid a move, or with two replicas empty, the furthest log may need two that could elect each other.
Then all that are behind join only to vote and follow, and stand for election once caught up.
"""

from collections.abc import Collection, Mapping, Set
from types import MappingProxyType
from typing import Final, NamedTuple

from skywatch.base.spreading import majority
from skywatch.storage.log.server.disk import META, Positions, Voters
from skywatch.storage.log.server.files import Position

FEWEST: Final = 3
"""Of a lane's replicas. It has five in a large cluster, and one more during a move."""
_OPENING_ENTRIES: Final = 1
"""A group's first entry only names its leader. Its empty replicas elect none until all are in."""
CANDIDACY: Final = "V."
"""Before a group's name, it withholds only a server's requests for votes. An earlier release takes
such a server to be wholly in the group, which is safe."""
_LAST: Final = "-last"  # ends the id of a start, since an earlier release reads no further field


class Report(NamedTuple):
    start: str  # differs each time that the server starts
    positions: Positions
    withheld: frozenset[str] | None = None  # the groups that it is kept out of; None for all
    running: bool = False  # or else still at the gate
    id: str = ""  # among the voters
    voters: Voters = MappingProxyType({})
    lanes: frozenset[str] = frozenset()  # those that its groups belong to

    def is_in(self, group: str) -> bool:
        return self.withheld is not None and group not in self.withheld

    def going_last(self) -> "Report":
        """Returns it with a promise to go after all others with a log, as a full disk must."""
        return self._replace(start=self.start.removesuffix(_LAST) + _LAST)

    @property
    def goes_last(self) -> bool:
        return self.start.endswith(_LAST)

    def only_votes_in(self, group: str) -> bool:
        return self.is_in(group) and not self.is_in(CANDIDACY + group)


Reports = Mapping[str, Report | None]  # by machine; None if it cannot be reached


class Ruling(NamedTuple):
    obstacle: str | None  # what must happen before the server joins every group
    withheld: frozenset[str] | None  # those that it may not join yet; None if it may join none
    is_needed: bool = False  # by the groups that it may join
    unseen: frozenset[str] = frozenset()  # those that wait for a server that does not answer
    candidacies: frozenset[str] = frozenset()  # withheld in place of their groups
    awaited: frozenset[str] = frozenset()  # those that it may join, and in which others wait

    @property
    def may_start(self) -> bool:
        return self.withheld is not None and (self.is_needed or not self.withheld)

    def frees(self, groups: frozenset[str]) -> bool:
        return self.withheld is not None and self.withheld.isdisjoint(groups)

    def keeps(self, groups: frozenset[str]) -> frozenset[str]:
        """Which of these stay withheld. Freeing cuts a server off, so all that can go together.

        But two servers could then wait for each other, so one that is awaited frees what it can.
        """
        if self.withheld is not None and self.awaited & groups:
            return groups & self.withheld | self.candidacies
        lasting = groups & self.unseen | self.candidacies
        return lasting if self.frees(groups - lasting) else groups


class _Turns(NamedTuple):
    """Of one group."""

    waiting: dict[str, set[str]]  # each server that must, and those that it waits for
    voting: set[str]  # those that may join, but not stand


class Admission:
    def __init__(self, machine: str, replicas: int = FEWEST, half: Set[str] = frozenset()) -> None:
        """`half` has the names and ids of its data centre's servers, if they are two of four."""
        self._me, self._replicas, self._half = machine, replicas, half
        self._targets: Positions = {}
        self._starts: dict[str, str] = {}

    def rule(self, reports: Reports, lanes: Collection[str] | None = None) -> Ruling:
        """`lanes` are all that exist, if the running servers have a leader who can list them."""
        starts = {machine: report.start for machine, report in reports.items() if report}
        if starts != self._starts:  # a disk may have forgotten what was written since
            self._starts, self._targets = starts, {}
        absent = sorted(machine for machine, report in reports.items() if not report)
        holders: dict[str, Positions] = {}
        for machine, report in reports.items():
            for group, position in report.positions.items() if report else ():
                holders.setdefault(group, {})[machine] = position
        named = {group for report in reports.values() if report for group in report.voters}
        unseen = {
            group
            for group in (named | holders.keys() if absent else ())
            if not self._is_vouched_for(group, holders.get(group, {}), reports)
        }
        silence = f"{', '.join(absent)} to answer, to show that this disk is not an old copy"
        if META in unseen or _may_hide_a_group(reports, lanes):
            return Ruling(silence, None)

        seen = holders.keys() - unseen
        turns = {group: self._turns(group, holders[group], reports) for group in seen}
        queues = {group: turn.waiting for group, turn in turns.items()}
        own = reports[self._me]
        voting = {group for group, turn in turns.items() if self._me in turn.voting}
        voting |= {group for group in unseen if own and own.only_votes_in(group)}
        candidacies = frozenset(CANDIDACY + group for group in voting)
        mine = {group: queue[self._me] for group, queue in queues.items() if self._me in queue}
        ahead = ", ".join(sorted(reports.keys() & set().union(*mine.values()) or absent))
        awaited = {group for group, queue in queues.items() if queue and self._me not in queue}
        remaining = silence if unseen else "the furthest replica to lead" if voting else None
        return Ruling(
            f"{ahead} to catch up first" if mine else remaining,
            None if META in mine else frozenset({*mine, *unseen, *candidacies}),
            is_needed=bool(awaited or absent) or any(turn.voting for turn in turns.values()),
            unseen=frozenset(unseen),
            candidacies=candidacies,
            awaited=frozenset(awaited),
        )

    def _is_vouched_for(self, group: str, held: Positions, reports: Reports) -> bool:
        """Whether every majority has a replica that has answered, and is on no old disk.

        With five replicas, one other server that has yet to join may be on an old disk too.
        """
        others = held.keys() - {self._me}
        outside = {name for name in others if (its := reports[name]) and not its.is_in(group)}

        def is_covered(voters: set[str]) -> bool:
            size = self._replicas if group == META else len(voters)
            is_any_silent = not all(map(reports.get, voters))
            also_old = min(len(voters & outside), (size - FEWEST) // 2) if is_any_silent else 0
            # An even number of members may have become one more or one fewer since.
            # The group of all servers does so only after the layout, which `half` goes by.
            is_settled = group == META and voters - others <= self._half
            spare = majority(len(voters) - (not is_settled)) - 1
            return len(voters - others) + also_old <= spare

        by_each_log = [*filter(None, (_voters(group, machine, reports) for machine in held))]
        fewest = FEWEST - 1 if by_each_log else majority(self._replicas)
        return len(others) >= fewest and all(map(is_covered, by_each_log))

    def _turns(self, group: str, held: Positions, reports: Reports) -> _Turns:
        voters = {machine: _voters(group, machine, reports) for machine in held}
        first = max(held, key=held.__getitem__)
        furthest, latest, waiting = held[first], voters[first], dict[str, set[str]]()
        if furthest.entries <= _OPENING_ENTRIES:
            return _Turns(waiting, set())
        # Whatever a disk has forgotten was written before now, so no need to chase.
        target = self._targets[group] = min(furthest, self._targets.get(group, furthest))
        everyone = group == META or len(reports) == FEWEST
        members = reports.keys() if everyone else held.keys() & (latest or held)
        size = max(len(members), FEWEST if everyone else (len(latest) - 1) | 1, FEWEST)
        if size > FEWEST and not everyone:  # empty and silent members can be two of three votes
            reports = dict.fromkeys(latest) | dict(reports)
            members = latest or members
        ends = {machine: held.get(machine, Position()) for machine in reports}

        def could_elect(newest: str, joined: set[str]) -> bool:
            """Whether `newest` would complete a majority of those that have joined."""
            ballots = [(joined & latest, len(latest))]
            if newest in members or newest not in held:
                ballots.append((joined & {*members, newest}, size))
            for candidate in joined & held.keys():
                votes = {machine for machine in joined if ends[machine] <= ends[candidate]}
                ballots.append((votes & voters[candidate], len(voters[candidate])))
            return any(newest in votes and len(votes) >= majority(of) for votes, of in ballots)

        replicas = held.keys() | members
        behind = {m: reports[m] for m in replicas if ends[m] < target}
        joined = {m: theirs for m, theirs in behind.items() if not theirs or theirs.is_in(group)}
        # Where a replica is missing, any server that has none may be the one that lost it.
        queue = reports if len(members) < size else replicas
        # A replica's end stands still until it is in, so all servers agree on the order.
        last = {m for m, theirs in reports.items() if theirs and theirs.goes_last}
        turns = {m: (m in held, m not in last, ends[m], m) for m in queue}
        for machine in sorted(queue, key=turns.__getitem__, reverse=True):
            report = reports[machine]
            if report and ends[machine] < target and not report.is_in(group):
                if could_elect(machine, {machine, *joined}):
                    waiting[machine] = {*joined}
                elif machine in replicas:
                    joined[machine] = report

        voting = {m for m, theirs in behind.items() if theirs and theirs.only_votes_in(group)}
        inside = {m for m, theirs in behind.items() if not theirs or theirs.is_in(group)}
        electable = (
            len((voters[m] & held.keys()) - waiting.keys()) >= majority(len(voters[m]))
            for m in held.keys() - behind.keys()
            if m in voters[m]
        )
        is_moving = group != META and len(latest) > FEWEST and len(latest) % 2 == 0
        do_all_answer = all(reports.values()) or all(map(reports.get, latest))
        may_stick = (is_moving or waiting) and latest and do_all_answer
        if not (voting or (may_stick and not any(electable))):
            return _Turns(waiting, voting)
        if inside != voting:  # one of them could stand, until its `standstill` ends that
            return _Turns(waiting, behind.keys() - (inside - voting) - waiting.keys())
        if absent := {m for m, theirs in reports.items() if not theirs}:  # which might stand
            return _Turns(dict.fromkeys(behind.keys() - voting, absent), voting)
        return _Turns({}, {*behind})


def _may_hide_a_group(reports: Reports, lanes: Collection[str] | None) -> bool:
    """Whether absent servers could have the only replicas of a group that a disk has forgotten."""
    present = [report for report in reports.values() if report]
    absent = len(reports) - len(present)
    if absent >= FEWEST - 1:
        return lanes is None or not {lane for each in present for lane in each.lanes} >= {*lanes}
    return bool(absent) and len(reports) == FEWEST


def _voters(group: str, machine: str, reports: Reports) -> set[str]:
    """The group's members by this machine's log. One that has not answered keeps its id."""
    report, names = reports[machine], {its.id: name for name, its in reports.items() if its}
    return {names.get(voter, voter) for voter in report.voters.get(group, ())} if report else set()
