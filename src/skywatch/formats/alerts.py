"""Alerts, and notices of area events, as they are saved, sent and tabulated."""

from collections.abc import Iterable, Mapping
from typing import Any, Literal, Protocol, Self

import msgspec
import pyarrow as pa

from skywatch.core.engine.outcome import IncidentChange


class Alert(IncidentChange, frozen=True):
    area_event: str | None = None

    @classmethod
    def of(cls, change: IncidentChange, area_event: str | None) -> Self:
        """Where it is heard is blurred, since with one witness that is a volunteer's home."""
        lat, lon = round(change.heard_lat, 1), round(change.heard_lon, 1)
        blurred = msgspec.structs.replace(change, heard_lat=lat, heard_lon=lon)
        return cls(**msgspec.structs.asdict(blurred), area_event=area_event)

    @property
    def last_suspect(self) -> float:
        """When the aircraft's position was last seen to be false, as far as this alert knows."""
        return self.spoofed_until or self.time


class Numbered(Protocol):
    """What has a place in a sequence of each operator that it goes to."""

    @property
    def seqs(self) -> dict[str, int]: ...
    def for_operator(self, operator: str) -> dict[str, Any]: ...


class Delivery(msgspec.Struct, frozen=True):
    """One alert, with its place in the sequence of each operator that it goes to."""

    alert: Alert
    seqs: dict[str, int]
    repeat: bool = False  # made earlier, and sent now to operators who have joined the incident

    def for_operator(self, operator: str) -> dict[str, Any]:
        return {"seq": self.seqs[operator], **msgspec.structs.asdict(self.alert)}


class AreaEvent(msgspec.Struct, frozen=True, kw_only=True):
    """One attack on several aircraft, as it stood at `issued`. Its times count lost fixes too."""

    area_event: str
    state: Literal["opened", "ended"]
    issued: float
    spoofed_from: float
    spoofed_until: float  # the last time that it was seen to affect aircraft in its area
    incident_count: int
    aircraft_count: int | None = None  # one that is struck twice has two incidents
    struck_lat: float  # the middle of where the aircraft were when they were struck
    struck_lon: float
    struck_radius_km: float  # holds 95% of them
    sent_to_lat: float | None = None  # the one place that most of them claim, if there is one
    sent_to_lon: float | None = None
    shift_km: float | None = None  # the one offset that most of them share, if there is one
    shift_bearing: float | None = None  # from the true position, in degrees from north
    merged_into: str | None = None  # it ended by turning out to be part of this event
    kind: Literal["spoofing", "jamming"] = "spoofing"  # jamming may hold spoofed aircraft too
    no_fix_count: int = 0  # of its aircraft; one that lost its fix and was spoofed counts in both
    spoofed_count: int | None = None
    renewed: float | None = None  # when it last changed so much that marks lapse
    unheard: bool = False  # neither the attack nor its end has been heard since `spoofed_until`
    ending: Literal["recovered", "unheard"] | None = None  # None too if it merged
    renewal: Literal["grew", "moved", "resumed", "spoofs", "jams"] | None = None  # and how
    degraded_count: int = 0
    opened: float | None = None  # when its first notice was issued
    source_lat: float | None = None  # a 95% circle round its transmitter
    source_lon: float | None = None
    source_radius_km: float | None = None
    source_all_round_radius_km: float | None = None  # the same, if it is known not to be beamed


class Extent(msgspec.Struct, frozen=True, array_like=True):
    """How large an area event was at some time."""

    time: float
    aircraft: int  # affected at once
    lat: float
    lon: float
    radius_km: float


class EventNews(msgspec.Struct, frozen=True, kw_only=True):
    """An area event as it stands, with all that a new dispatcher needs to carry it on."""

    summary: AreaEvent
    marked_at: Extent  # as it was when it opened or was last renewed
    operators: frozenset[str] = frozenset()  # who were sent its aircraft
    gained: dict[str, list[str]] = {}  # by effect, the aircraft that are new since the last news
    share: float = 0.5  # of the aircraft in its area, that it strikes
    unharmed: float = 0.0  # the evidence that it has stopped, in victims that recovered there
    calm: float | None = None  # since when that has been enough
    strays: frozenset[str] = frozenset()  # its recent incidents that may be of another attack
    lost: dict[str, list[str]] = {}  # by effect, the aircraft that have gone to another event


class Jam(msgspec.Struct, frozen=True, kw_only=True):
    """News of an area event of jamming, as it is saved in editions 1 and 2."""

    area_event: str
    issued: float
    since: float
    until: float  # the last time that its aircraft were heard with no fix
    lat: float  # the circle in which they lost it
    lon: float
    radius_km: float
    aircraft: list[str]  # that it has gained
    operators: list[str]  # that it has reached
    merged_into: str | None = None
    quorum: float = 0.0  # more aircraft than this must be heard there to show that it has stopped
    calm: float | None = None  # when they were
    released: float | None = None  # when several there recovered at once, with no loss since


class Notice(msgspec.Struct, frozen=True):
    """An area event opened or ended. Each operator's notices are numbered apart from its alerts."""

    event: AreaEvent
    seqs: dict[str, int]
    repeat: bool = False  # it opened earlier, and has now reached these operators

    def for_operator(self, operator: str) -> dict[str, Any]:
        return {"seq": self.seqs[operator], **msgspec.structs.asdict(self.event)}


def next_seqs(last: Mapping[str, int], operators: Iterable[str], floor: int) -> dict[str, int]:
    """`floor` is where numbers leapt to at the cluster's restore, or 0."""
    return {operator: max(last.get(operator, 0), floor) + 1 for operator in sorted(operators)}


def alert_table(deliveries: Iterable[Delivery], *, operators: bool = False) -> pa.Table:
    """One row for each alert of a whole run. `operators` adds everyone who was ever sent it."""
    audiences: dict[Alert, list[str]] = {}
    for delivery in deliveries:
        audiences.setdefault(delivery.alert, []).extend(delivery.seqs)
    table = table_of(Alert, audiences)
    if not operators:
        return table
    column = pa.array([*map(sorted, audiences.values())], pa.list_(pa.string()))
    return table.append_column("operators", column)


def event_table(notices: Iterable[Notice]) -> pa.Table:
    """One row for each opening and each ending of an area event."""
    return table_of(AreaEvent, (notice.event for notice in notices if not notice.repeat))


def last_known_table(notices: Iterable[Notice]) -> pa.Table:
    """One row for each area event, as its last notice told it."""
    return table_of(AreaEvent, {each.event.area_event: each.event for each in notices}.values())


def table_of(kind: type[msgspec.Struct], rows: Iterable[msgspec.Struct]) -> pa.Table:
    numbers = {float: pa.float64(), int: pa.int64(), bool: pa.bool_()}
    columns = numbers | {number | None: column for number, column in numbers.items()}
    fields = msgspec.structs.fields(kind)
    schema = pa.schema((field.name, columns.get(field.type, pa.string())) for field in fields)
    return pa.Table.from_pylist([*map(msgspec.structs.asdict, rows)], schema)
