"""Works out the changes that volunteers make to their own receivers, and who may make them."""

import math
from collections.abc import Collection
from typing import Annotated, Final

import msgspec
from msgspec.structs import replace

from skywatch.base.errors import InputError
from skywatch.cluster.edits import require_name
from skywatch.cluster.registry import (
    Change,
    Invitation,
    Owner,
    Receiver,
    Registry,
    token_digest,
    uuid_digest,
)

MOST_JOINS_PER_HOUR: Final = 600
"""Each new row makes every scorer load the model's cells again."""
CHANGES_PER_DAY: Final = 10
NEAR_KM: Final = 10.0
"""A receiver that its owner moves further in all has proved nothing at its new site."""
HOUR_S: Final = 3600.0

_DAY_S: Final = 86_400.0
_KM_PER_DEGREE: Final = 111.2


class NotAllowed(InputError):
    pass


class TooOften(InputError):
    pass


class Site(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    lat: Annotated[float, msgspec.Meta(ge=-90, le=90)]
    lon: Annotated[float, msgspec.Meta(ge=-180, le=180)]
    alt_m: Annotated[float, msgspec.Meta(ge=-500, le=9000)]


def join(
    registry: Registry, site: Site, uuid: str, key: str, invitation: str | None, now: float
) -> Change:
    """A second try with the same key changes nothing."""
    if (row := registry.row_owned_by(key)) is not None:
        if registry.receivers[row].uuid_digest != uuid_digest(uuid):
            raise NotAllowed("this request has joined already, and its UUID has been replaced")
        return Change()
    name = f"v-{token_digest(key).hex()[-10:]}"
    if name in registry.newest_rows or uuid_digest(uuid) in registry.ever_enrolled:
        raise NotAllowed("this request has been used already; make a new one")
    lately = [o for o in registry.owners.values() if o.joined and o.joined > now - HOUR_S]
    used = [_use(registry, invitation, now)] if invitation else []
    if not (used or registry.settings.joins_per_hour):
        raise NotAllowed("joining is closed; ask the administrator for an invitation")
    is_full = not used and sum(not o.invited for o in lately) >= registry.settings.joins_per_hour
    if is_full or len(lately) >= MOST_JOINS_PER_HOUR:
        raise TooOften("too many have joined in the last hour; try again later")
    receiver = Receiver(name, site.lat, site.lon, site.alt_m, uuid_digest(uuid))
    return Change(
        receivers={len(registry.receivers): receiver},
        owners={name: Owner(token_digest(key), now, bool(used), on_probation_since=now)},
        invitations=used,
    )


def move(registry: Registry, key: str, site: Site, now: float) -> Change:
    row, old = _owned(registry, key)
    new = replace(old, lat=site.lat, lon=site.lon, alt_m=site.alt_m)
    if new == old:
        return Change()
    owner = _counted(registry.owners[old.id], now)
    owner = replace(owner, moved_km=owner.moved_km + _apart_km(old, new))
    if owner.moved_km > NEAR_KM:
        owner = replace(owner, on_probation_since=now, moved_km=0.0)
    rows = {row: replace(old, uuid_digest=None), len(registry.receivers): new}
    return Change(receivers=rows, owners={old.id: owner})


def replace_uuid(registry: Registry, key: str, uuid: str, now: float) -> Change:
    row, old = _owned(registry, key)
    return Change(
        receivers={row: replace(old, uuid_digest=uuid_digest(uuid))},
        owners={old.id: _counted(registry.owners[old.id], now)},
    )


def give_key(registry: Registry, name: str, key: str) -> Change:
    """In place of any earlier one."""
    if name not in registry.newest_rows:
        raise InputError(f"there is no receiver with the id {name!r}")
    if not registry.receivers[registry.newest_rows[name]].uuid_digest:
        raise InputError(f"{name} may not feed: give it a UUID with `receivers add` first")
    owner = registry.owners.get(name, Owner())
    return Change(owners={name: replace(owner, key_digest=token_digest(key))})


def approve(registry: Registry, ids: Collection[str]) -> Change:
    if unknown := [name for name in ids if name not in registry.newest_rows]:
        raise InputError(f"there is no receiver with the id {unknown[0]!r}")
    waiting = {name: registry.owners[name] for name in ids if registry.is_on_probation(name)}
    return Change(
        owners={n: replace(it, on_probation_since=None, moved_km=0.0) for n, it in waiting.items()}
    )


def invite(code: str, name: str, uses: int, expires: float) -> Change:
    require_name(name)
    return Change(invitations=[Invitation(token_digest(code), name, uses, expires)])


def revoke_invitation(registry: Registry, code_or_id: str) -> Change:
    digest, known = token_digest(code_or_id), registry.invitations.values()
    if not (found := [each for each in known if each.id == code_or_id or each.digest == digest]):
        raise InputError("there is no such invitation; `skywatch joining show` lists their ids")
    return Change(invitations=[replace(each, uses=0) for each in found])


def _use(registry: Registry, code: str, now: float) -> Invitation:
    found = registry.invitations.get(token_digest(code))
    if not found or not found.uses or now >= found.expires:
        raise NotAllowed("the invitation is unknown, used up or expired")
    return replace(found, uses=found.uses - 1)


def _owned(registry: Registry, key: str) -> tuple[int, Receiver]:
    if (row := registry.row_owned_by(key)) is None:
        raise NotAllowed("the key or its receiver has been revoked")
    return row, registry.receivers[row]


def _counted(owner: Owner, now: float) -> Owner:
    lately = [time for time in owner.changed if time > now - _DAY_S]
    if len(lately) >= CHANGES_PER_DAY:
        raise TooOften(f"a receiver may be changed {CHANGES_PER_DAY} times a day")
    return replace(owner, changed=(*lately, now))


def _apart_km(a: Receiver, b: Receiver) -> float:
    east = ((a.lon - b.lon + 180) % 360 - 180) * math.cos(math.radians(min(a.lat, b.lat, key=abs)))
    return _KM_PER_DEGREE * math.hypot(a.lat - b.lat, east)
