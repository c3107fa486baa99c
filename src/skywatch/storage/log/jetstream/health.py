"""Whether storage could take another failure at full speed, and if not, why."""

import asyncio
from itertools import chain
from typing import Final, NamedTuple

from skywatch.storage.log.access import Access, is_spread
from skywatch.storage.log.bus import Bus
from skywatch.storage.log.jetstream.groups import Group, Quorum
from skywatch.storage.log.jetstream.keepers import ask_keeper
from skywatch.storage.log.jetstream.lanes import lane_names
from skywatch.storage.log.jetstream.link import PROBE_S
from skywatch.storage.log.jetstream.links import Links
from skywatch.storage.log.jetstream.placement import group_of

_SETTLE_PROBES: Final = 6  # for a new process to connect
_NOT_SPREAD: Final = "not yet spread over the data centres"


class Health(NamedTuple):
    majority: bool  # every log can be written
    servers: dict[str, str]  # by machine: "up", or what is wrong
    problems: list[str]
    quorums: frozenset[Quorum] = frozenset()  # of the lanes

    @property
    def ok(self) -> bool:
        return not self.problems


async def survey(links: Links, bus: Bus) -> Health:
    async def complaints(machine: str) -> list[str]:
        return [f"storage on {machine}: {problem}" for problem in await ask_keeper(bus, machine)]

    for _ in range(_SETTLE_PROBES):
        if not all(link.linked for link in links.all.values()):
            await asyncio.sleep(PROBE_S)
    keepers = asyncio.gather(*map(complaints, sorted(links.all)))
    health, answers = await asyncio.gather(survey_lanes(links), keepers)
    return health._replace(problems=[*health.problems, *chain(*answers)])


async def survey_lanes(links: Links) -> Health:
    servers = {
        machine: "up" if link.linked else "cut off" if link.responsive else "unreachable"
        for machine, link in sorted(links.all.items())
    }
    problems = [f"storage on {name} is {state}" for name, state in servers.items() if state != "up"]
    groups = await lane_groups(links)
    if groups is None:
        problems.append("the storage servers have no leader")
        return Health(False, servers, problems, frozenset([_unknown(links)]))
    led = {name: group for name, group in groups.items() if group}
    writable = {name.partition("_")[0] for name, group in led.items() if group.quorum.slack >= 0}
    is_writable = all(name.partition("_")[0] in writable for name in groups)
    quorums = frozenset(group.quorum if group else _unknown(links) for group in groups.values())
    return Health(is_writable, servers, problems + _lane_problems(groups, links.access), quorums)


def _unknown(links: Links) -> Quorum:
    """For a lane that cannot be asked. Any server that is left may be one that it needs."""
    linked = frozenset(name for name, link in links.all.items() if link.linked)
    return Quorum(linked, len(linked) + 1)


async def lane_groups(links: Links) -> dict[str, Group | None] | None:
    """Every lane, with None for those that have no leader; or None if the servers have none."""
    if (names := await lane_names(links)) is None:
        return None
    groups = await asyncio.gather(*(group_of(links, name) for name in names))
    return dict(zip(names, groups, strict=True))


def _lane_problems(groups: dict[str, Group | None], access: Access) -> list[str]:
    lanes: dict[str, list[str]] = {}
    for name, group in groups.items():
        if group is None:
            lanes.setdefault("no leader", []).append(name)
            continue
        for machine in group.behind:
            lanes.setdefault(f"the replica on {machine} is behind", []).append(name)
        if len(group.members) < access.replicas:
            lanes.setdefault("too few replicas", []).append(name)
        elif not is_spread(group.members, access.places):
            lanes.setdefault(_NOT_SPREAD, []).append(name)
    return [
        f"{problem}: {names[0]}" + (f" and {len(names) - 1} more" if names[1:] else "")
        for problem, names in lanes.items()
    ]
