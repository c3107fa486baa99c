"""Moving replicas between machines, changing their number, and taking a server out of the cluster.

JetStream adds the new replica before it drops the old one. But it does not know of damage, and is
content once a majority has caught up. So a lane changes by one replica at a time, only when those
that stay and run have been read in full, and the log's next only when the new one has. Its
other lane works on meanwhile. Another log waits for that too, unless there was little to copy.
"""

import asyncio
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Mapping
from contextlib import suppress
from typing import Final, NamedTuple, TypeAlias

import msgspec
import structlog

from skywatch.base.spreading import majority
from skywatch.storage.log.access import SYSTEM, machine_of
from skywatch.storage.log.jetstream.connection import BROKEN, cancellable, connection
from skywatch.storage.log.jetstream.groups import Group
from skywatch.storage.log.jetstream.health import lane_groups
from skywatch.storage.log.jetstream.lanes import NatsLane, call
from skywatch.storage.log.jetstream.links import Links
from skywatch.storage.log.jetstream.placement import group_of
from skywatch.storage.log.jetstream.system import raft_states
from skywatch.storage.log.server.disk import META
from skywatch.storage.log.server.files import peer_id
from skywatch.storage.log.server.scrub import is_whole, whole_elsewhere

_LOOK_S: Final = 0.25
_ANSWER_S: Final = 2.0
_SMALL_BYTES: Final = 4 << 20
"""A new replica serves no reads for its first 2 s, by when so much has long been copied."""
_REGISTRY: Final = "registry_ledger"

_log = structlog.get_logger()

Pause: TypeAlias = Callable[[], Awaitable[None]]
Holders: TypeAlias = Mapping[str, Collection[str]]  # the machines that hold each lane
Places: TypeAlias = Mapping[str, str]  # by machine


class Move(NamedTuple):
    lane: str
    source: str
    target: str

    def result(self, holders: Holders) -> set[str]:
        return {*holders[self.lane], self.target} - {self.source}


class Resize(NamedTuple):
    lane: str
    size: int
    to: int


async def settle(
    links: Links,
    outgoing: Collection[str] = (),
    evenly: bool = False,
    pause: Pause | None = None,
    size: int = 0,
) -> set[str] | None:
    """Make every change that can be made now: off `outgoing` machines, into more data centres,
    and to `size` replicas, which by default is as many as a new lane gets.

    Returns the machines that then hold replicas, or None if that is unknown or more is to come.
    A lane that cannot move holds up only its own machines.
    """
    stuck, size = set[str](), size or links.access.replicas
    checks: dict[str, asyncio.Task[None]] = {}  # of new replicas, by log
    async with asyncio.TaskGroup() as tasks:
        while (groups := await lane_groups(links)) is not None:
            led = {lane: group for lane, group in groups.items() if group}
            if under_way := [lane for lane, group in led.items() if group.is_moving]:
                all_answer = all(link.linked for link in links.all.values())
                for lane in under_way:  # one to a dead or a full server would never end
                    if not (all_answer and {*led[lane].behind}.isdisjoint(outgoing)):
                        await call(links, f"STREAM.CANCEL_MOVE.{lane}")
                return None
            checks = {log: check for log, check in checks.items() if not check.done()}
            waiting = stuck | {lane for lane in led if _log_of(lane) in checks}
            change = _next_change(links, led, outgoing, evenly, size, waiting)
            if checks and not change:
                await asyncio.wait(checks.values(), return_when=asyncio.FIRST_COMPLETED)
            elif not change:
                return await _holding(links, groups, outgoing, evenly, size)
            else:
                if pause:
                    await pause()
                group = led[change.lane]
                held = _holders(links, group.members)
                if (added := await _make(links, change, held, outgoing)) is None:
                    stuck.add(change.lane)
                    continue
                checks[_log_of(change.lane)] = tasks.create_task(_check(links, change.lane, added))
                if group.stored_bytes > _SMALL_BYTES:
                    await checks[_log_of(change.lane)]
    return None


def _next_change(
    links: Links,
    led: Mapping[str, Group],
    outgoing: Collection[str],
    evenly: bool,
    size: int,
    waiting: Collection[str],
) -> Move | Resize | None:
    holders = {lane: _holders(links, group.members) for lane, group in led.items()}
    sizes, places = {lane: group.size for lane, group in led.items()}, links.access.places
    targets = [name for name in places if links.all[name].linked and name not in outgoing]
    move = move_off(outgoing, holders, places, targets, waiting, sizes)
    if not move and len(targets) == len(places):
        move = next_move(holders, places, evenly and {*sizes.values()} <= {size}, waiting)
    return move or next_resize(sizes, size, holders, targets, waiting)


async def _holding(
    links: Links,
    groups: Mapping[str, Group | None],
    outgoing: Collection[str],
    evenly: bool,
    size: int,
) -> set[str] | None:
    """What `settle` returns, once it can make no change."""
    led = {lane: group for lane, group in groups.items() if group}
    unled = [await _holders_unled(links, lane) for lane in groups.keys() - led.keys()]
    holders = {lane: _holders(links, group.members) for lane, group in led.items()}
    if not all(unled) or any(group.size > size for group in led.values()):
        return None
    if not outgoing:
        all_answer = all(link.linked for link in links.all.values())
        is_uneven = bool(next_move(holders, links.access.places, evenly)) if all_answer else evenly
        if unled or is_uneven or any(group.size < size for group in led.values()):
            return None
    return set().union(*holders.values(), *unled)


def move_off(
    sources: Collection[str],
    holders: Holders,
    places: Places,
    targets: Collection[str],
    stuck: Collection[str] = (),
    sizes: Mapping[str, int] | None = None,
) -> Move | None:
    """To the emptiest target that keeps the lane as widely spread as it can be.

    A lane that was made just as one of its machines was dropped only needs its last replica.
    """
    counts = Counter(machine for held in holders.values() for machine in held)
    short = {lane for lane, size in (sizes or {}).items() if len(holders[lane]) < size}
    moves = (
        Move(lane, source, target)
        for lane, held in holders.items()
        for source in ([""] if lane in short else sorted({*held} & {*sources}))
        for target in targets
        if target not in held and lane not in stuck
    )

    def merits(move: Move) -> tuple[bool, int, int]:
        is_ready = move.result(holders) <= {*targets}
        return is_ready, _widening(move, holders, places), -counts[move.target]

    return max(moves, key=merits, default=None)


def next_resize(
    sizes: Mapping[str, int],
    wanted: int,
    holders: Holders,
    targets: Collection[str],
    stuck: Collection[str] = (),
) -> Resize | None:
    """One replica more or fewer, for a lane that has another number than is wanted.

    Readers count the registry's majority by the larger number meanwhile. So it is the first to
    grow, and the last to shrink.
    """
    steps = [
        Resize(lane, size, size + (1 if size < wanted else -1))
        for lane, size in sorted(sizes.items())
        if lane not in stuck
        and (size > wanted or (size < wanted and {*targets} - {*holders[lane]}))
    ]
    return min(steps, key=lambda it: (it.lane == _REGISTRY) * (it.size - it.to), default=None)


def next_move(
    holders: Holders, places: Places, evenly: bool = True, stuck: Collection[str] = ()
) -> Move | None:
    """One that spreads a lane more widely, or else evens out two machines and spreads none less."""
    counts = Counter(machine for held in holders.values() for machine in held)
    # Some kinds of log are busy and others idle, so each kind is spread as well.
    kinds = Counter((_kind(lane), machine) for lane, held in holders.items() for machine in held)

    def gain(move: Move) -> tuple[int, int, int]:
        kind, source, target = _kind(move.lane), move.source, move.target
        evening = counts[source] - counts[target], kinds[kind, source] - kinds[kind, target]
        return _widening(move, holders, places), *evening

    moves = (
        Move(lane, source, target)
        for lane, held in holders.items()
        for source in sorted(held)
        for target in places
        if target not in held and lane not in stuck
    )
    best = max(moves, key=gain, default=None)
    return best if best and gain(best) >= ((0, 2) if evenly else (1,)) else None


def _widening(move: Move, holders: Holders, places: Places) -> int:
    """How many more places the lane would be in."""
    before, after = holders[move.lane], move.result(holders)
    return len({places[each] for each in after}) - len({places[each] for each in before})


async def strangers(links: Links) -> set[str]:
    """The ids in the group of all servers that are of no machine in the cluster."""
    with suppress(*BROKEN):
        for link in links.usable()[:1]:
            async with connection(links.access, link.server, SYSTEM) as client:
                states, _ = await raft_states(client, link.server.name)
            known = {peer_id(server.name) for server in links.access.servers}
            return states[META].peers.keys() - known if META in states else set()
    return set()


async def expel(links: Links, ids: Collection[str]) -> None:
    """Ask for vacated servers to leave that group, so that no majority counts them."""
    with suppress(*BROKEN):
        for link in links.usable()[:1] if ids else ():
            async with connection(links.access, link.server, SYSTEM) as client:
                for each in ids:
                    request = msgspec.json.encode({"peer_id": each})
                    with cancellable():
                        await client.request("$JS.API.SERVER.REMOVE", request, _ANSWER_S)


async def _make(
    links: Links, change: Move | Resize, held: Collection[str], outgoing: Collection[str]
) -> set[str] | None:
    """The machines that have gained a replica.

    None if one that it needs is not well. The change may then still be under way. It needs no
    `outgoing` machine, which may answer and yet be full, unless for a majority.
    """
    lane, alive = NatsLane(links, change.lane), {m for m, link in links.all.items() if link.linked}
    source = change.source if isinstance(change, Move) else ""
    stayers = alive.intersection(held) - {source}
    needed = stayers | {change.target} if isinstance(change, Move) else alive

    async def copy() -> set[str] | None:
        await lane.fence()  # an empty replica could not be told from one that does not answer
        whole = await whole_elsewhere(lane, source)
        if len(stayers & {*whole}) < majority(len(held)) or stayers - {*whole, *outgoing}:
            return None
        if isinstance(change, Move):
            _log.info("moving a replica", **change._asdict())
            await lane.move_to(change.result({change.lane: held}))
        else:
            _log.info("changing a lane's number of replicas", **change._asdict())
            await lane.resize(change.size, change.to)
        while not (group := await group_of(links, change.lane)) or group.is_moving:
            await asyncio.sleep(_LOOK_S)
        after = {*_holders(links, group.members)}
        return after.difference(held) if after != {*held} else None  # it may have been cancelled

    copying = asyncio.create_task(copy())
    try:
        while not copying.done() and all(links.all[name].linked for name in needed):
            await asyncio.wait([copying], timeout=_LOOK_S)
        return copying.result() if copying.done() else None
    finally:
        copying.cancel()


async def _check(links: Links, name: str, added: Collection[str]) -> None:
    """Return once each of these replicas has been read in full, or its server is away."""
    for machine in added:
        while links.all[machine].linked and not await is_whole(NatsLane(links, name), machine):
            await asyncio.sleep(_LOOK_S)


async def _holders_unled(links: Links, lane: str) -> list[str]:
    """Of a lane with no leader, as a replica that is left has them. Empty if that is in doubt."""
    answer = await call(links, "STREAM.LIST", {"subject": f"lane.{lane}"}, _ANSWER_S)
    for info in (answer or {}).get("streams") or ():
        cluster = info.get("cluster", {})
        members = [machine_of(peer["name"]) for peer in cluster.get("replicas", ())]
        held = _holders(links, members)
        if len(held) >= info["config"]["num_replicas"] and "desired" not in cluster:
            return held
    return []


def _holders(links: Links, members: Collection[str]) -> list[str]:
    """A leader that started after a machine died knows it only by its id."""
    return [
        machine
        for machine, link in links.all.items()
        if any(peer == machine or peer_id(link.server.name) in peer for peer in members)
    ]


def _log_of(lane: str) -> str:
    return lane.partition("_")[0]


def _kind(lane: str) -> str:
    return _log_of(lane).partition("-")[0]
