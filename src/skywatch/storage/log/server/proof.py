"""Whether a folder is still the one that a server last voted with. Pure logic; `witness` looks.

A server that comes back with all that it had has only been paused, and Raft is safe against that.
So it keeps its place in every group, whoever else is down, and the others count it as joined.

A disk cannot show this about itself, since a copy would carry the same claim. So the proof is held
in memory, which no copy of the disk has, and each look at the folder carries it forward:

- While the server lives, its Raft logs may only grow.
- The first look after its death must find them no shorter, and not cut amid an entry. Neither they
  nor its lanes' records may have been written since it can have lived.
- From then on none of those may change at all.

A group that fails is withheld, and waits for the gate as it would with no proof.
"""

from collections.abc import Iterable
from typing import Final

from msgspec import Struct
from msgspec.structs import replace

from skywatch.storage.log.server.disk import META, RECORDS, Positions
from skywatch.storage.log.server.files import Position, Tail

LOOK_S: Final = 0.5
WATCHED_S: Final = 2.0
"""With looks further apart, a server may have died unseen, and its volume been rolled back."""
LET_GO_S: Final = 600.0
"""For so long a folder may lie unwatched. After more, a copy may have served on another host for
longer than the other servers remember."""


class Look(Struct, frozen=True, kw_only=True):
    label: tuple[int, int]  # of a file that each start writes; no copy of that file has the same
    mount: int | None  # differs each time that the file system is mounted; None if that is unknown
    uptime_s: float
    wall_ns: int
    is_alive: bool  # the server was, until after the logs had been read
    tails: dict[str, Tail]  # as `Disk.tails` names them


class Proof(Struct, frozen=True, kw_only=True):
    lineage: int  # when the gate last let this server in without a proof, in Unix nanoseconds
    process: str
    withheld: frozenset[str]  # the groups that it had not joined, or whose logs are in doubt
    last: Look
    was_let_go: bool = False  # so the other servers must say that no copy has started since
    holders: frozenset[str] = frozenset()  # the machines that it was left with at an orderly stop

    def after(self, look: Look) -> "Proof | None":
        """Returns the proof as of a later look, or None if this may be another disk."""
        last = self.last
        if look.label != last.label or look.mount != last.mount:
            return None
        if look.is_alive and last.is_alive:
            reached = {g: tail for g, tail in look.tails.items() if self._reaches(g, tail.end)}
            return replace(self, last=replace(look, tails=last.tails | reached))
        unwatched_s = look.uptime_s - last.uptime_s
        if not 0 <= unwatched_s <= (WATCHED_S if look.mount is None else LET_GO_S):
            return None
        stores = last.tails.keys() | look.tails.keys()
        changed = (name for name in stores if not self._is_kept(name, look.tails.get(name)))
        return replace(
            self,
            withheld=self.withheld | {name.removesuffix(RECORDS) for name in changed},
            last=replace(look, is_alive=False),
            was_let_go=self.was_let_go or unwatched_s > WATCHED_S,
        )

    def at_start(self, readable: Positions, unfit: Iterable[str] = ()) -> "Proof | None":
        """Returns the proof with its damaged groups withheld, or None if no group can be joined.

        `readable` is how far the server will be able to read each log, by its checksums.
        The groups that are `unfit` have a whole log, but would pass on the gaps in their records.
        """
        damaged = (g for g in self.last.tails if not self._reaches(g, readable.get(g, Position())))
        withheld = self.withheld.union(damaged, unfit)
        return None if META in withheld or self.last.is_alive else replace(self, withheld=withheld)

    def _reaches(self, group: str, end: Position) -> bool:
        return group not in self.last.tails or end >= self.last.tails[group].end

    def _is_kept(self, group: str, tail: Tail | None) -> bool:
        if tail == self.last.tails.get(group):
            return not (tail and tail.is_torn)
        if not tail or not self.last.is_alive:
            return False
        is_its_own = tail.changed_ns <= self.last.wall_ns + WATCHED_S * 1e9
        return is_its_own and not tail.is_torn and self._reaches(group, tail.end)
