"""A lane's own members, by which its majority is counted."""

from typing import Any, Final, NamedTuple, Self

from skywatch.base.spreading import majority
from skywatch.storage.log.access import machine_of

_BEHIND_RECORDS: Final = 10  # a replica of a busy lane is always a record or two behind
_SILENT_NS: Final = 2_500_000_000  # a replica answers a heartbeat every second


class Quorum(NamedTuple):
    machines: frozenset[str]  # that can do a job now
    fewest: int  # that it takes

    @property
    def slack(self) -> int:
        return len(self.machines) - self.fewest


class Group(NamedTuple):
    """A lane's replicas, as its leader sees them."""

    leader: str
    current: list[str]  # the followers that have caught up
    behind: list[str]
    is_moving: bool = False  # to other machines, or to another size
    size: int = 0  # how many members it is meant to have
    stored_bytes: int = 0
    end: int = 0  # the leader's last position
    lagging: tuple[str, ...] = ()  # those that are behind, though they answer

    @property
    def members(self) -> list[str]:
        return [self.leader, *self.current, *self.behind]

    @property
    def quorum(self) -> Quorum:
        return Quorum(frozenset([self.leader, *self.current]), majority(len(self.members)))

    @classmethod
    def of(cls, info: dict[str, Any] | None) -> Self | None:
        cluster, config, state = ((info or {}).get(it, {}) for it in ("cluster", "config", "state"))
        if not cluster.get("leader"):
            return None
        sizes = config.get("num_replicas", 0), state.get("bytes", 0), state.get("last_seq", 0)
        group = cls(machine_of(cluster["leader"]), [], [], "desired" in cluster, *sizes)
        for peer in cluster.get("replicas", []):
            # A silence of 0 means either never heard or heard this very moment.
            silent_ns, lag = peer.get("active", 0), peer.get("lag", 0)
            heard = silent_ns < _SILENT_NS and not peer.get("offline")
            close = peer.get("current") or (silent_ns and 0 < lag <= _BEHIND_RECORDS)
            name = machine_of(peer["name"])
            (group.current if heard and close else group.behind).append(name)
            if heard and silent_ns and lag and not close:
                group = group._replace(lagging=(*group.lagging, name))
        return group
