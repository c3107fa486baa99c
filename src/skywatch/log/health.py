"""Whether storage could take another failure at full speed, and if not, why."""

import asyncio
from typing import NamedTuple

from skywatch.log.jetstream import REPLICAS, call
from skywatch.log.links import Links
from skywatch.log.placement import Group

_SETTLE_S = 0.6  # for a new process's links to be probed


class Health(NamedTuple):
    majority: bool  # every log can be written
    servers: dict[str, str]  # by machine: "up", or what is wrong
    problems: list[str]

    @property
    def ok(self) -> bool:
        return not self.problems


async def survey(links: Links) -> Health:
    if not all(link.linked for link in links.all.values()):
        await asyncio.sleep(_SETTLE_S)
    servers = {
        machine: "up" if link.linked else "cut off" if link.responsive else "unreachable"
        for machine, link in sorted(links.all.items())
    }
    problems = [f"storage on {name} is {state}" for name, state in servers.items() if state != "up"]
    listing = await call(links, "STREAM.NAMES", {})
    if not listing or "error" in listing:
        return Health(False, servers, [*problems, "the storage servers have no leader"])
    names = listing["streams"] or []
    infos = await asyncio.gather(*(call(links, f"STREAM.INFO.{name}") for name in names))
    groups = dict(zip(names, map(Group.of, infos), strict=True))
    writable = {name.partition("_")[0] for name, group in groups.items() if group and group.current}
    majority = all(name.partition("_")[0] in writable for name in names)
    return Health(majority, servers, problems + _lane_problems(groups))


def _lane_problems(groups: dict[str, Group | None]) -> list[str]:
    lanes: dict[str, list[str]] = {}
    for name, group in groups.items():
        if group is None:
            lanes.setdefault("no leader", []).append(name)
            continue
        for machine in group.behind:
            lanes.setdefault(f"the replica on {machine} is behind", []).append(name)
        if 1 + len(group.current) + len(group.behind) < REPLICAS:
            lanes.setdefault("too few replicas", []).append(name)
    return [
        f"{problem}: {names[0]}" + (f" and {len(names) - 1} more" if names[1:] else "")
        for problem, names in lanes.items()
    ]
