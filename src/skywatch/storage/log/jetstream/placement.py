"""Keeping a log's lane leaders apart from each other, and off any slow machine.

Then no one machine's death leaves the log waiting for an election. A writer that has a standby
keeps both leaders off its own machine, since a takeover needs both lanes. Any other keeps one
there, which saves each entry a trip across the network. With data centres, read those for machines.
There a takeover's wait for an election is worse than an idle lane on a slow machine, which stays.

While only a bare majority of replicas is left, one more death would stop both lanes wherever they
were led. So both are then led from beside the writer, and each entry crosses a long link once.
The writer then keeps to its first lane, and changes to the second while the returned servers copy.
So that one is soon whole, and they hold no new records in memory until the first one is.
Safety never depends on this.
"""

import asyncio
import math
from collections.abc import Collection, Mapping, Sequence
from itertools import product
from operator import attrgetter
from typing import Final

from skywatch.base.spreading import majority
from skywatch.storage.log.bus import Bus
from skywatch.storage.log.jetstream.groups import Group
from skywatch.storage.log.jetstream.keepers import COPYING, ask_keeper, is_fit_to_lead
from skywatch.storage.log.jetstream.lanes import NatsLane, call
from skywatch.storage.log.jetstream.links import Links
from skywatch.storage.log.lane import Lane
from skywatch.storage.log.writer import Writer

_SECOND_LOOK_S: Final = 0.15
_ASKS: Final = 20
_REST_S: Final = 8.0  # between moves of a lane; a change of leader stalls a replica's copy for 5 s
_TURN_S: Final = 60.0  # between rests of the lane in use, which must leap while a server is gone
_BRIEF_REST_S: Final = 1.5  # while the third replica is away, and so copies nothing
_name_of = attrgetter("name")


async def group_of(links: Links, lane: str) -> Group | None:
    """None if the lane has no leader.

    A server reports the lag of a copy that stalled for ever, if another leader then finished it.
    So a replica that has the leader's last record is current, whatever is said of it.
    """
    first = await _ask_leader(links, lane)
    if not (first and first.behind):
        return first
    await asyncio.sleep(_SECOND_LOOK_S)  # it is often only for a moment
    if (group := await _ask_leader(links, lane)) and first.end:
        for name in group.lagging:
            is_linked = name in links.all and links.all[name].linked
            if is_linked and await NatsLane(links, lane).fetch(name, first.end, 1):
                group.behind.remove(name)
                group.current.append(name)
    return group


async def _ask_leader(links: Links, lane: str) -> Group | None:
    """For 10 s a new lane's first leader answers even as a follower, which hears from no other.

    Only the quickest answer is passed on, so ask again through the leader's own server.
    """
    leader = ""
    for _ in range(_ASKS):
        group = Group.of(await call(links, f"STREAM.INFO.{lane}", via=leader))
        if group is None or group.members.count(group.leader) == 1:
            return group
        leader = group.leader
    return None


async def hand_over(links: Links, lane: str, target: str) -> None:
    name = links.all[target].server.name if target in links.all else target
    await call(links, f"STREAM.LEADER.STEPDOWN.{lane}", {"placement": {"preferred": name}})


def next_move(
    groups: Sequence[Group],
    machine: str,
    has_standby: bool = True,
    slow: Collection[str] = (),
    domains: Mapping[str, str] | None = None,
) -> tuple[int, str] | None:
    """Which lane to move, and where, for a writer on `machine`. None if no move would help."""

    def domain(name: str) -> str:
        return (domains or {}).get(name, name)

    def cost(leaders: tuple[str, ...]) -> tuple[int, ...]:
        # Leaders together stall the log if that machine dies. One beside the writer stalls only a
        # takeover, and with two machines left, one more death ends the majority anyway.
        moves = sum(new != group.leader for new, group in zip(leaders, groups, strict=True))
        places = [*map(domain, leaders)]
        beside = places.count(domain(machine))
        if not has_standby:
            beside = (not beside) + (machine not in leaders)
        ailing = sum(leader in slow for leader in leaders)
        kept = sum(new == g.leader and new in slow for new, g in zip(leaders, groups, strict=True))
        spared = min(kept, 1) if has_standby and domain(machine) != machine else 0
        return ailing - spared, -len(set(places)), beside, ailing, moves

    best = min(product(*([group.leader, *group.current] for group in groups)), key=cost)
    return _towards(best, groups)


def _towards(leaders: Sequence[str], groups: Sequence[Group]) -> tuple[int, str] | None:
    """The lane in use moves last, so that the writer changes to one that is already in place."""
    moves = ((lane, new) for lane, new in enumerate(leaders) if new != groups[lane].leader)
    return max(moves, default=None)


class Placer:
    def __init__(self, links: Links, bus: Bus) -> None:
        self.placed: set[Writer] = set()  # as of the last look
        self._links = links
        self._bus = bus
        self._moved_at: dict[Lane, float] = {}

    async def improve(self, writers: list[Writer], machine: str) -> None:
        """Move at most one leader for each, so that its other lane keeps working."""
        placed = set[Writer]()
        for writer in writers:
            lanes = list(writer.lanes)
            groups = [group for lane in lanes if (group := await self._look_at(lane))]
            if len(groups) < len(lanes):
                continue
            if all(map(self._has_a_bare_majority, groups)):
                could_elect = all(map(self._could_elect, groups))
                is_placed = could_elect and await self._bring_near(writer, lanes, groups)
            elif await self._awaits_a_copy(groups):
                is_placed = False
                writer.prefer(max(lanes, key=_name_of))
            else:
                is_placed = await self._keep_apart(writer, lanes, groups, machine)
            placed |= {writer} if is_placed else set()
        self.placed = placed

    async def _keep_apart(
        self, writer: Writer, lanes: list[Lane], groups: list[Group], machine: str
    ) -> bool:
        home = machine if writer.has_standby else self._links.access.home_of(machine)
        wish = home, writer.has_standby, self._links.slow, self._links.domains
        if move := next_move(groups, *wish):
            if self._is_rested(lanes[move[0]]):
                await self._move(writer, lanes[move[0]], groups[move[0]].leader, move[1])
            return False
        if next_move([self._once_caught_up(group) for group in groups], *wish):
            return False
        local = groups[-1].leader == home and not writer.has_standby
        used, idle = (self._drawbacks(group.leader)[:2] for group in groups)
        nearer = idle < used
        away = filter(self._is_in_a_datacenter, self._links.all.keys() & groups[0].behind)
        must_leap = any(self._links.all[name].is_gone for name in away)
        rest_s = _REST_S if local or nearer else _TURN_S
        is_due = (local or nearer or must_leap) and all(self._is_rested(it, rest_s) for it in lanes)
        if is_due or idle[0] < used[0]:
            self._change_to(writer, lanes[-1])
        return True

    async def _bring_near(self, writer: Writer, lanes: list[Lane], groups: list[Group]) -> bool:
        """At first the writer then uses the lanes in turn, since only an idle one leaps."""
        nearest = [min([group.leader, *group.current], key=self._drawbacks) for group in groups]
        if move := _towards(nearest, groups):
            if self._is_rested(lanes[move[0]], _BRIEF_REST_S):
                await self._move(writer, lanes[move[0]], groups[move[0]].leader, move[1])
        elif all(map(self._is_rested, lanes)):
            has_leapt = asyncio.get_running_loop().time() > self._links.changed_at + _TURN_S
            self._change_to(writer, min(lanes, key=_name_of) if has_leapt else lanes[-1])
        return not move

    def _drawbacks(self, name: str) -> tuple[bool, float, int]:
        return name in self._links.slow, self._distance_s(name), self._turn(name)

    def _could_elect(self, group: Group) -> bool:
        """If not, its leader had better stay: it resumes as soon as one more replica is back."""
        away = [m for m in group.members if m in self._links.all and not self._links.all[m].linked]
        return len(group.members) - len(away) >= majority(len(group.members))

    def _has_a_bare_majority(self, group: Group) -> bool:
        spread = filter(self._is_in_a_datacenter, group.behind)
        away = [
            each for each in spread if each in self._links.all and not self._links.all[each].linked
        ]
        return len(group.members) - len(away) <= majority(len(group.members)) and bool(away)

    async def _awaits_a_copy(self, groups: list[Group]) -> bool:
        """Leaders that were brought near stay, or a returned replica's copy would start again."""
        domains, leaders = self._links.domains, [group.leader for group in groups]
        are_together = len({domains.get(each) for each in leaders}) == 1
        is_slow = not self._links.slow.isdisjoint(leaders)
        if is_slow or not (are_together and self._is_in_a_datacenter(leaders[0])):
            return False
        said = [await ask_keeper(self._bus, each) for each in groups[0].current]
        linked = {name for name, link in self._links.all.items() if link.linked}
        is_coming = any(linked.intersection(group.behind) for group in groups)
        return is_coming or any(COPYING in each for each in said)

    def _is_in_a_datacenter(self, machine: str) -> bool:
        return self._links.domains.get(machine, machine) != machine

    def _change_to(self, writer: Writer, lane: Lane) -> None:
        self._moved_at[lane] = asyncio.get_running_loop().time()
        writer.prefer(lane)

    async def _look_at(self, lane: Lane) -> Group | None:
        """With the furthest follower first, which leaves the nearest for the lane not in use."""
        group = await group_of(self._links, lane.name)
        lane.leader = group.leader if group else ""
        if group:
            group.current.sort(key=lambda name: (-self._distance_s(name), self._turn(name)))
        return group

    def _turn(self, machine: str) -> int:
        """Each machine has its own order of the servers that are equally near, its home first.

        That evens out the leaders, each of whose servers copies only so fast to one that returns.
        """
        return [*self._links.all, machine].index(machine)

    def _distance_s(self, machine: str) -> float:
        return link.distance_s if (link := self._links.all.get(machine)) else math.inf

    def _is_rested(self, lane: Lane, rest_s: float = _REST_S) -> bool:
        return asyncio.get_running_loop().time() >= self._moved_at.get(lane, -math.inf) + rest_s

    def _once_caught_up(self, group: Group) -> Group:
        """A writer is not placed while it only waits for a replica to move a leader to."""
        coming = [name for name, link in self._links.all.items() if link.linked]
        return group._replace(current=group.current + [m for m in group.behind if m in coming])

    async def _move(self, writer: Writer, lane: Lane, source: str, target: str) -> None:
        if not await _can_lead(self._links, self._bus, lane, source, target):
            return
        if (await lane.tail()).record.epoch > writer.epoch:
            writer.fenced = True  # an idle writer would not find out, and undo its heir's moves
            return
        self._moved_at[lane] = asyncio.get_running_loop().time()
        writer.prefer(next(other for other in writer.lanes if other is not lane))
        await hand_over(self._links, lane.name, target)
        lane.leader = target


async def abdicate(
    links: Links,
    bus: Bus,
    machine: str,
    leaders: Mapping[str, str | None],
    *,
    is_urgent: bool = True,
) -> bool:
    """Give up one lane of each log that this machine leads. Returns whether any had an heir.

    The nearest takes it. In the same data centre, that keeps the writer's placing.
    Unless it `is_urgent`, only the writer moves a log's lane to another.
    """

    async def give_up(name: str) -> bool:
        log, lane = name.partition("_")[0], NatsLane(links, name)
        twins = {leader for other, leader in leaders.items() if other.startswith(f"{log}_")}
        group = await group_of(links, name)
        well, own = links.all.keys() - links.slow, links.domains.get(machine, machine)
        if not (is_urgent or own == machine or name.endswith("_ledger")):
            well = {each for each in well if links.domains.get(each) == own}
        heirs = well & {*group.current} if group and group.leader == machine else set()
        for heir in sorted(heirs, key=lambda m: (m in twins, links.all[m].distance_s, m)):
            if await _can_lead(links, bus, lane, machine, heir):
                await hand_over(links, name, heir)
                return True
        return False

    led = {name.partition("_")[0]: name for name, leader in leaders.items() if leader == machine}
    return any(await asyncio.gather(*map(give_up, led.values())))


async def _can_lead(links: Links, bus: Bus, lane: Lane, source: str, target: str) -> bool:
    """A replica counts as current while it still copies records, but would refuse to lead."""
    steady = {name for name, link in links.all.items() if link.steady}
    if target not in steady or source not in steady | links.slow:
        return False
    if not await is_fit_to_lead(bus, target, lane.name):
        return False
    head = await lane.fetch(source, None, 1)
    await asyncio.sleep(_SECOND_LOOK_S)
    return head == [] or bool(head and await lane.fetch(target, head[0][0], 1))
