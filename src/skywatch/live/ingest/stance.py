"""Decides, once a tick, whether an ingest node takes feeders, what it reports, and when it ends.

`step` is pure: it has no socket and no clock. Time is counted in ticks, since a frozen node cannot
blame its log for the time that it lost. These hold, and tests/live/ingest/test_stance.py tries them
on clusters with random faults:

- A receiver's only plain connection is sent away only by a node that is full or stopping, since it
  drops what it hears while it dials.
- A full node has no feeders after `PARTING_TICKS`, since a crash would lose what they send.
- While every node is behind, each that has room and reaches its peers takes feeders.
- Soon after the last fault, every node takes feeders and sends none away.
"""

from enum import Enum, auto
from typing import Final, NamedTuple

from skywatch.live.ingest.ending import Ending, Phase, Remains, advance
from skywatch.live.ingest.for_scorers.patience import SLOW_SPENDING, patience_after

TICK_S: Final = 0.2
"""Every node's entries end at whole multiples of this."""
SLOW_TICKS: Final = 3
STALLED_TICKS: Final = 10
HOPELESS_TICKS: Final = 25
"""How far behind a node on a healthy machine must be before it refuses feeders."""
STEADY_TICKS: Final = 25
"""A node is prompt once its log has kept up for so long."""
OUTAGE_TICKS: Final = 100
"""A longer lag may be an outage of all. A shorter one may be the election at another's return."""
RESTING_TICKS: Final = 150
"""From when it refused feeders or its machine was slow, until it asks for its share of them.
A slow machine often looks well as soon as its feeders have left."""
PARTING_TICKS: Final = 15
"""For a full node's feeders to hang up."""


class Reach(Enum):
    """How much of the cluster a node is in touch with."""

    MAJORITY = auto()
    NO_MAJORITY = auto()  # the storage servers are dead, so no other node can record either
    DATACENTER = auto()  # it is cut off with all of its data centre
    NOTHING = auto()  # it is cut off, and may be given up for lost

    @property
    def is_cut_off(self) -> bool:
        return self in (Reach.DATACENTER, Reach.NOTHING)


class Doors(Enum):
    """Which of its ports are to be open."""

    BOTH = auto()
    BEAST = auto()  # `skywatch feed` keeps what it hears, so it loses nothing by trying elsewhere
    NEITHER = auto()


class Leavers(Enum):
    """Which connections are to leave."""

    NONE = auto()
    RELAYS = auto()
    SPARE = auto()  # relays, and plain ones whose receivers feed a node that is well
    ALL = auto()
    ALL_AT_ONCE = auto()  # by a reset


class Signs(NamedTuple):
    """What a node observes in one tick. The defaults are those of a lone node that is well."""

    reach: Reach = Reach.MAJORITY
    ticks_behind: int = 0  # of its log
    is_held_back: bool = False  # its log is going through an outage in order
    has_backlog: bool = False
    holds_any: bool = False  # some of what it has read is not recorded
    is_full: bool = False
    disk_refuses: bool = False
    is_behind_its_log: bool = False  # by its clock
    is_slow: bool = False  # its machine is much slower than the others
    is_lent: bool = False  # another node writes its log
    lacks_log: bool = False  # it started with no majority, and has yet to take its log over
    has_thawed: bool = False  # it was frozen since the last tick
    in_datacenter: bool = False  # which the cluster can lose whole
    most_steady_ticks: int = -1  # for which most of its peers have kept up; -1 if they do not
    most_flowing_ticks: int = 0  # for which most of them have had no outage
    any_peer_keeps_up: bool = False
    remains: Remains = Remains()


class Stance(NamedTuple):
    """All that a node remembers. Each number is the last tick at which that was so."""

    tick: int = 0
    doors: Doors = Doors.NEITHER
    lagged: int = -STEADY_TICKS
    kept_up: int = 0
    had_outage: int = 0
    thawed: int = 0
    had_no_majority: int = 0
    had_room: int = 0
    was_unfit: int = -RESTING_TICKS  # it began to refuse feeders, or its machine was slow
    was_awaited: int = -STEADY_TICKS  # by shards, in its last stall
    ending: Ending = Ending()

    @property
    def is_stopping(self) -> bool:
        return self.ending.phase is not Phase.SERVING

    @property
    def is_prompt(self) -> bool:
        return self.tick - self.lagged >= STEADY_TICKS

    @property
    def full_ticks(self) -> int:
        return self.tick - self.had_room


class Health(NamedTuple):
    """What a node tells its peers."""

    prompt: bool  # its log has kept up for the last few seconds
    is_well: bool  # it also takes feeders, on a machine that is not slow
    has_room: bool  # and has been well for so long that it wants its share of them
    slow: bool  # its log lags, and its machine is much slower than the others
    steady_ticks: int  # for how long it has run and kept up without a break
    only_lags: bool = False  # if it has no room, that has cost it no feeder
    flowing_ticks: int = 0  # for how long it has run with no outage


class Orders(NamedTuple):
    doors: Doors
    leavers: Leavers
    in_order: bool  # shards have not gone on without it, so its log must not put live traffic first
    may_lead: bool  # shards take its entries promptly, so peers may leave second copies to it
    health: Health
    hurries: bool  # feeders are about to leave, so each may deliver its backlog at once
    holds_all: bool  # at once, since its log may never take it


def step(stance: Stance, signs: Signs) -> tuple[Stance, Orders]:
    """Returns the next tick's stance, and what the node is to do now."""
    was_stopping, stance = stance.is_stopping, _remembering(stance, signs)
    refuses = _refuses(stance, signs)
    if signs.is_slow or (refuses and stance.doors is not Doors.NEITHER):
        stance = stance._replace(was_unfit=stance.tick)
    stance = stance._replace(doors=Doors.NEITHER if refuses else _acceptors(stance, signs))
    prompt = stance.is_prompt
    is_well = stance.doors is not Doors.NEITHER and prompt and not signs.is_slow
    is_undisturbed = stance.tick - max(stance.thawed, stance.had_no_majority) > STEADY_TICKS
    went_on = 2 * OUTAGE_TICKS < signs.ticks_behind < signs.most_flowing_ticks
    return stance, Orders(
        stance.doors,
        _leavers(stance, signs, refuses=refuses),
        in_order=signs.most_steady_ticks < stance.tick - stance.was_awaited and not went_on,
        may_lead=prompt and not (signs.has_backlog or stance.is_stopping or signs.is_slow),
        health=Health(
            prompt,
            is_well,
            has_room=is_well and stance.tick - stance.was_unfit >= RESTING_TICKS,
            slow=signs.is_slow and not prompt,
            steady_ticks=stance.tick - max(stance.lagged, stance.thawed),
            only_lags=stance.doors is Doors.BOTH and not signs.is_slow and is_undisturbed,
            flowing_ticks=stance.tick - max(stance.had_outage, stance.thawed),
        ),
        hurries=stance.is_stopping and not was_stopping,
        holds_all=signs.remains.has_failed and stance.ending.phase is Phase.SAVING,
    )


def _remembering(stance: Stance, signs: Signs) -> Stance:
    """A node that holds nothing of an outage keeps up as soon as that is over, but no sooner.

    Shards then wait for the nodes that do hold some, and the longer it was the longer they do.
    A node that was full stays so for a while, or each parcel that it records would let feeders in.
    """
    tick, behind = stance.tick + 1, signs.ticks_behind
    no_majority = signs.reach is not Reach.MAJORITY  # an idle node has no other sign of it
    lags = behind > SLOW_TICKS or signs.is_held_back or no_majority or signs.lacks_log
    awaited = max(round(patience_after(behind * TICK_S) / SLOW_SPENDING / TICK_S), STEADY_TICKS)
    is_full = signs.is_full or (0 < stance.full_ticks < RESTING_TICKS and signs.holds_any)
    return stance._replace(
        tick=tick,
        lagged=tick if lags else stance.lagged,
        kept_up=stance.kept_up if lags else tick,
        had_outage=tick if tick - stance.kept_up > OUTAGE_TICKS else stance.had_outage,
        thawed=tick if signs.has_thawed else stance.thawed,
        had_no_majority=tick if no_majority else stance.had_no_majority,
        had_room=stance.had_room if is_full else tick,
        was_awaited=tick - awaited if behind > STALLED_TICKS else stance.was_awaited,
        ending=advance(stance.ending, signs.remains),
    )


def _refuses(stance: Stance, signs: Signs) -> bool:
    """A node that is merely behind takes feeders, and holds what they send on its disk.

    It sends none to others that are overloaded too, or that have no majority either. A data
    centre that is cut off cannot tell that the others have one, so that time does not count.
    """
    behind = signs.ticks_behind
    if signs.in_datacenter:
        behind = min(behind, stance.tick - stance.had_no_majority)
    return (
        signs.reach is Reach.NOTHING
        or stance.full_ticks > 0
        or signs.is_lent
        or (behind > STALLED_TICKS and signs.is_slow and signs.any_peer_keeps_up)
        or (signs.most_steady_ticks >= 0 and (behind > HOPELESS_TICKS or signs.is_behind_its_log))
    )


def _acceptors(stance: Stance, signs: Signs) -> Doors:
    """A port that has closed stays so until the node has kept up for a while, or is needed."""
    may_open = stance.is_prompt or signs.most_steady_ticks < 0
    if stance.is_stopping or (stance.doors is Doors.NEITHER and not may_open):
        return Doors.NEITHER
    if signs.reach.is_cut_off:
        return Doors.BEAST
    return Doors.BOTH if may_open else stance.doors


def _leavers(stance: Stance, signs: Signs, *, refuses: bool) -> Leavers:
    is_overdue = stance.full_ticks > (1 if signs.disk_refuses else PARTING_TICKS)
    if is_overdue or stance.ending.phase not in (Phase.SERVING, Phase.PARTING):
        return Leavers.ALL_AT_ONCE
    if stance.full_ticks or stance.is_stopping:
        return Leavers.ALL
    if signs.reach.is_cut_off:
        return Leavers.RELAYS
    return Leavers.SPARE if refuses else Leavers.NONE
