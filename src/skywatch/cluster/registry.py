"""Who may feed and who may read: receivers, operators, tokens and settings.

The registry is a log of changes that every node follows, so that none needs a restart. Feeders'
UUIDs and operators' tokens are long random secrets, and only their SHA-256 digests are kept.
"""

import hashlib
import math
from collections.abc import Callable
from typing import TYPE_CHECKING, Any, Final, Literal, TypeAlias, get_args

import msgspec

if TYPE_CHECKING:
    from skywatch.core.model.sites import Sites

from skywatch.cluster.config import Layout

FORMAT: Final = "registry/1"
COARSEST_RESOLUTION_KM: Final = 100.0
"""An operator may ask for this much, since stored verdicts of engines 1 to 3 are that coarse."""

TokenRole: TypeAlias = Literal["read", "mark", "deliver"]
WebhookFormat: TypeAlias = Literal["standard", "alertmanager", "slack"]
AirspaceKind: TypeAlias = Literal["fir", "sector", "route"]
TOKEN_ACTOR: Final = "token "  # begins the audit log's name for whoever used one
TOKEN_ROLES: Final[tuple[TokenRole, ...]] = get_args(TokenRole)


class Receiver(msgspec.Struct, frozen=True, array_like=True):
    """A row never changes its id or place: a receiver that moves is revoked and gets a new row."""

    id: str
    lat: float
    lon: float
    alt_m: float
    uuid_digest: bytes | None  # None once revoked, or if it has no live feed


class Owner(msgspec.Struct, frozen=True):
    """The volunteer behind a receiver's id, through all its rows."""

    key_digest: bytes | None = None  # of the secret with which they change it
    joined: float | None = None  # None if an administrator enrolled it
    invited: bool = False
    on_probation_since: float | None = None
    changed: tuple[float, ...] = ()  # when they last changed it, for the limit on that
    moved_km: float = 0.0  # by them in all, since its probation last began or ended


class Invitation(msgspec.Struct, frozen=True):
    digest: bytes
    name: str
    uses: int  # that are left
    expires: float

    @property
    def id(self) -> str:
        return self.digest[:6].hex()


class Hub(msgspec.Struct, frozen=True):
    """An aggregator's readsb, which forwards many receivers on one connection."""

    id: str
    uuid_digest: bytes | None  # None once revoked
    receivers: dict[bytes, bytes] = {}  # each one's `uuid_digest`, by its `source_digest`

    @property
    def forwarded(self) -> set[bytes]:
        return {*self.receivers.values()} if self.uuid_digest else set()


class FormerSecret(msgspec.Struct, frozen=True):
    secret: str
    until: float


class Filters(msgspec.Struct, frozen=True):
    """Which alerts a webhook is posted. They hold back no area event or gap."""

    incidents: bool = True
    updates: bool = True
    unconfirmed: bool = True
    min_offset_km: float = 0.0


class Webhook(msgspec.Struct, frozen=True):
    url: str
    secret: str  # "whsec_" and base64, as Standard Webhooks writes it
    gone: bool = False  # it answered 410, and is sent nothing until it is added again
    area_events: bool = False
    """Posts them too. Off unless asked for: a handler written for alerts alone would fail."""
    since: int | None = None
    """It is posted the alerts after this step of the alert log. Earlier releases saved none."""
    area_events_since: int | None = None
    coverage: bool = False  # posts gaps in coverage too; off for the same reason
    coverage_since: int | None = None
    former_secret: str = ""  # signs too for a while, so that its handler can change over
    former_until: float = 0.0
    older_secrets: tuple[FormerSecret, ...] = ()  # those before that, which earlier releases ignore
    format: WebhookFormat = "standard"
    filters: Filters = Filters()

    @property
    def takes_any(self) -> bool:
        return self.filters.incidents or self.area_events or self.coverage

    def formers(self, now: float) -> tuple[FormerSecret, ...]:
        """Those that still sign, the newest first."""
        every = FormerSecret(self.former_secret, self.former_until), *self.older_secrets
        return tuple(former for former in every if now < former.until)

    def secrets(self, now: float) -> list[str]:
        return [self.secret, *(former.secret for former in self.formers(now))]


class Operator(msgspec.Struct, frozen=True):
    id: str
    region: msgspec.Raw  # from `pack_region`; all that decides which aircraft it is sent
    resolution_km: float = COARSEST_RESOLUTION_KM  # a coarser `clean` is insufficient coverage
    webhooks: tuple[Webhook, ...] = ()
    revoked: bool = False

    @property
    def coarsest_clean_km(self) -> float:
        """The limit in force: its own, unless the engine's is finer."""
        from skywatch.core.engine.outcome import COARSEST_CLEAN_KM  # which loads Numba

        return min(self.resolution_km, COARSEST_CLEAN_KM)

    def fleet(self) -> "Fleet | None":
        """Returns the only aircraft that it is sent in its region, or None if it is sent all."""
        return msgspec.msgpack.decode(self.region, type=_WithFleet).fleet


class Fleet(msgspec.Struct, frozen=True):
    """The aircraft with one of these addresses, or a callsign that begins as one of these."""

    addresses: tuple[int, ...] = ()
    callsigns: tuple[str, ...] = ()


class _WithFleet(msgspec.Struct):
    fleet: Fleet | None = None


def pack_region(geometry: dict[str, Any], fleet: Fleet | None = None) -> msgspec.Raw:
    """Every process holds every region. As Python lists they would take seven times the memory."""
    return msgspec.Raw(msgspec.msgpack.encode(geometry | ({"fleet": fleet} if fleet else {})))


class Airspace(msgspec.Struct, frozen=True):
    """One with several floors or ceilings has several of these, under one `key`."""

    kind: AirspaceKind
    id: str
    name: str | None
    lower_fl: int
    upper_fl: int | None  # None if it has no ceiling
    operator: str | None  # who alone is shown it
    shape: bytes  # WKB

    @property
    def key(self) -> str:
        return f"{self.operator or ''}\0{self.kind}\0{self.id}"


class Token(msgspec.Struct, frozen=True):
    digest: bytes
    operator: str
    created: float
    revoked: bool = False
    name: str = ""
    roles: tuple[TokenRole, ...] = TOKEN_ROLES
    expires: float | None = None

    @property
    def id(self) -> str:
        return self.digest[:6].hex()

    @property
    def actor(self) -> str:
        return TOKEN_ACTOR + (f"{self.id} ({self.name})" if self.name else self.id)

    @property
    def cursor(self) -> str:
        """Whose place in the alerts it keeps. A new token with an old one's name takes that up."""
        has_own = self.name and "deliver" in self.roles
        return f"{self.operator}\0{self.name}" if has_own else self.operator

    def has_expired(self, now: float) -> bool:
        return self.expires is not None and now >= self.expires


class ObjectStore(msgspec.Struct, frozen=True):
    """A place in an S3-compatible store."""

    url: str  # s3://BUCKET or s3://BUCKET/PREFIX
    endpoint: str
    region: str
    key_id: str
    secret: str
    local_hours: float | None = None  # then the machines drop a segment. None unless it is durable.


class Settings(msgspec.Struct, frozen=True):
    retention_days: float | None = None  # None keeps everything
    heal_after_s: float | None = 600.0  # then a dead machine's work goes to others; None for never
    joins_per_hour: int = 0  # of volunteers with no invitation, in the whole cluster
    probation_hours: float | None = 24.0  # at least; None leaves its end to an administrator
    object_store: ObjectStore | None = None  # that the archive goes to
    public_map_after_hours: int | None = None  # anybody may see interference this old; None if not


class Predecessor(msgspec.Struct, frozen=True):
    """A cluster whose backup this one was restored from. It may have gone on after that backup."""

    cluster_id: str
    step: int  # the backup's last of the alert log
    leap_to: int = 0  # later alerts are numbered on from this. Earlier releases made no leap.


class Author(msgspec.Struct, frozen=True, array_like=True):
    time: float
    actor: str


_Way = tuple[bytes | None, str | None]  # to feed: the digest of a UUID, and any hub


class Revocation(msgspec.Struct):
    """A time in which a receiver could not feed with one UUID, or through one hub."""

    receiver: str
    hub: str | None
    since: float
    until: float = math.inf


class Change(msgspec.Struct, frozen=True, omit_defaults=True):
    """One entry of the registry's log. Each item adds or replaces."""

    receivers: dict[int, Receiver] = {}  # by row, rising
    hubs: list[Hub] = []
    operators: list[Operator] = []
    tokens: list[Token] = []
    settings: Settings | None = None
    layout: Layout | None = None
    listed: dict[str, bytes | None] = {}  # see `Registry.listed`; None if it has left its file
    restored: bool | None = None  # see `Registry.restored`
    predecessors: list[Predecessor] = []
    ever_enrolled: list[bytes] = []  # see `Registry.ever_enrolled`; only a restore needs it
    earlier_regions: list[list[Operator]] = []  # how they changed before a restore, oldest first
    owners: dict[str, Owner] = {}  # by receiver's id
    invitations: list[Invitation] = []
    airspace: dict[str, list[Airspace]] = {}  # by key; an empty list removes one
    author: Author | None = None  # for the audit log; earlier releases saved none

    @property
    def operator_changes(self) -> list[list[Operator]]:
        """All that this entry stands for, oldest first."""
        return [each for each in (*self.earlier_regions, self.operators) if each]


def uuid_digest(uuid: str) -> bytes:
    return hashlib.sha256(uuid.lower().encode(errors="replace")).digest()


def source_digest(receiver_id: int) -> bytes:
    """readsb's id for a receiver is the first half of its UUID, so it is kept secret too."""
    return hashlib.sha256(receiver_id.to_bytes(8)).digest()[:16]


def token_digest(token: str) -> bytes:
    return hashlib.sha256(token.encode(errors="replace")).digest()


class Registry:
    """The sum of the changes applied so far."""

    def __init__(self) -> None:
        self.version = 0  # the number of changes applied
        self.receivers: list[Receiver] = []  # by row
        self.hubs: dict[str, Hub] = {}
        self.all_operators: dict[str, Operator] = {}  # in order of first appearance; none leaves
        self.tokens: dict[bytes, Token] = {}
        self.owners: dict[str, Owner] = {}  # by receiver's id
        self.invitations: dict[bytes, Invitation] = {}
        self.airspace: dict[str, list[Airspace]] = {}  # by key; a change makes a new dict
        self.newest_rows: dict[str, int] = {}  # by receiver's id
        self.added: dict[str, float] = {}  # when each operator was, if that is known
        self.redrawn: dict[str, float] = {}  # and when its region or fleet last changed
        self.keyed_rows: dict[str, int] = {}  # the newest when its owner's key was made or restored
        self.settings = Settings()
        self.retention_set = 0.0  # when an administrator last set or shortened it
        self.layout: Layout | None = None
        self.listed: dict[str, bytes | None] = {}  # a digest of each item in the last files
        self.restored = False  # from a backup, and not yet said to replace the cluster it came from
        self.predecessors: list[Predecessor] = []  # oldest first
        self.ever_enrolled: set[bytes] = set()  # the digest of each UUID that a receiver has had
        self.revocations: list[Revocation] = []  # oldest first
        self._in_force: dict[_Way, Revocation] = {}
        self._rows: dict[bytes, int] = {}
        self._owned: dict[bytes, str] = {}  # receivers' ids, by their owners' `key_digest`
        self._listeners: list[Callable[[Change], None]] = []

    @property
    def operators(self) -> dict[str, Operator]:
        """Those that are not revoked."""
        return {name: each for name, each in self.all_operators.items() if not each.revoked}

    @property
    def limits_km(self) -> dict[str, float]:
        """Of the operators that accept only a finer `clean` than the coarsest."""
        limits = {name: each.resolution_km for name, each in self.operators.items()}
        return {name: km for name, km in limits.items() if km < COARSEST_RESOLUTION_KM}

    @property
    def seq_floor(self) -> int:
        """Every alert and notice that this cluster makes has a higher `seq`."""
        return max((each.leap_to for each in self.predecessors), default=0)

    def row_of(self, uuid: str) -> int | None:
        """The receiver that a feeder's UUID names, unless it is unknown or revoked."""
        return self._rows.get(uuid_digest(uuid))

    def row_owned_by(self, key: str) -> int | None:
        """The receiver that an owner's key names, unless either is unknown or revoked."""
        row = self.newest_rows.get(self._owned.get(token_digest(key), ""))
        return row if row is not None and self.receivers[row].uuid_digest else None

    def is_on_probation(self, receiver: str) -> bool:
        return receiver in self.owners and self.owners[receiver].on_probation_since is not None

    def is_withdrawn(self, digest: bytes | None) -> bool:
        """Whether this UUID was a receiver's, and has since been revoked or replaced."""
        return digest in self.ever_enrolled and digest not in self._rows

    def sender_of(self, digest: bytes) -> int | str | None:
        """The hub's id or receiver's row that a UUID with this digest names."""
        hubs = (hub.id for hub in self.hubs.values() if hub.uuid_digest == digest)
        return next(hubs, None) or self._rows.get(digest)

    def row_behind(self, hub: str, receiver_id: int) -> int | None:
        """The receiver that a hub means by this id, if it is enrolled there and not revoked."""
        listed = self.hubs[hub].receivers if hub in self.hubs else {}
        return self._rows.get(listed.get(source_digest(receiver_id), b""))

    def operator_of(self, token: str) -> Operator | None:
        """The operator that a bearer token names, unless either is unknown or revoked."""
        found = self.tokens.get(token_digest(token))
        if found is None or found.revoked or self.all_operators[found.operator].revoked:
            return None
        return self.all_operators[found.operator]

    def sites(self) -> "Sites":
        """Every row, revoked ones too."""
        from skywatch.core.model.sites import make_sites  # Numba, which most nodes do without

        rows = self.receivers
        places = ([row.lat for row in rows], [row.lon for row in rows], [row.alt_m for row in rows])
        return make_sites([row.id for row in rows], *places)

    def on_change(self, listener: Callable[[Change], None]) -> None:
        """Call `listener` after each later change is applied."""
        self._listeners.append(listener)

    def apply(self, change: Change) -> None:
        self._set_feeders(change)
        for operator in change.operators:
            before, self.all_operators[operator.id] = self.all_operators.get(operator.id), operator
            if change.author and self.version and not change.restored:
                if not before:
                    self.added[operator.id] = change.author.time
                elif before.revoked or before.region != operator.region:
                    self.redrawn[operator.id] = change.author.time
        self.tokens.update((token.digest, token) for token in change.tokens)
        for receiver_id, owner in change.owners.items():
            self._set_owner(receiver_id, owner)
        self.invitations.update((each.digest, each) for each in change.invitations)
        if change.airspace:
            self.airspace = {key: it for key, it in (self.airspace | change.airspace).items() if it}
        days, self.settings = self.settings.retention_days, change.settings or self.settings
        is_shorter = (self.settings.retention_days or math.inf) < (days or math.inf)
        if change.author and not change.restored and is_shorter:
            self.retention_set = change.author.time
        self.layout = change.layout or self.layout
        self.listed.update(change.listed)
        self.ever_enrolled.update(change.ever_enrolled)
        if change.restored is not None:
            self.restored = change.restored
        self.predecessors += change.predecessors
        self.version += 1
        for listener in self._listeners:
            listener(change)

    def _set_feeders(self, change: Change) -> None:
        before = [self.receivers[row] for row in change.receivers if row < len(self.receivers)]
        for row, receiver in change.receivers.items():
            self._set_receiver(row, receiver)
        ended: dict[_Way, str] = {
            (it.uuid_digest, None): it.id
            for it in before
            if it.uuid_digest and it.uuid_digest not in self._rows
        }
        begun: set[_Way] = {(each.uuid_digest, None) for each in change.receivers.values()}
        for hub in change.hubs:
            dropped = (self.hubs.get(hub.id, hub).forwarded - hub.forwarded) & self._rows.keys()
            ended |= {(each, hub.id): self.receivers[self._rows[each]].id for each in dropped}
            begun |= {(each, hub.id) for each in hub.forwarded}
            self.hubs[hub.id] = hub
        for way in begun & self._in_force.keys():
            self._in_force.pop(way).until = change.author.time if change.author else 0.0
        if change.author:
            for way, receiver_id in ended.items():
                self._in_force[way] = Revocation(receiver_id, way[1], change.author.time)
                self.revocations.append(self._in_force[way])

    def _set_owner(self, receiver_id: str, owner: Owner) -> None:
        former_key = self.owners.get(receiver_id, Owner()).key_digest
        self._owned.pop(former_key or b"", None)
        if owner.key_digest != former_key:
            self.keyed_rows[receiver_id] = self.newest_rows.get(receiver_id, 0)
        self.owners[receiver_id] = owner
        if owner.key_digest:
            self._owned[owner.key_digest] = receiver_id

    def _set_receiver(self, row: int, receiver: Receiver) -> None:
        if row == len(self.receivers):
            self.receivers.append(receiver)
            self.newest_rows[receiver.id] = row
        former = self.receivers[row].uuid_digest
        if former is not None and self._rows.get(former) == row:
            del self._rows[former]
        self.receivers[row] = receiver
        if receiver.uuid_digest is not None:
            self._rows[receiver.uuid_digest] = row
            self.ever_enrolled.add(receiver.uuid_digest)


Proposal = Callable[[Registry], Change]
"""Works out a change from the registry as it stands."""
