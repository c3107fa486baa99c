"""Works out the change to the registry that an administrator's request amounts to."""

import base64
import hashlib
import secrets
import urllib.parse
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from skywatch.base import edition
from skywatch.base.errors import InputError
from skywatch.cluster.config import Layout
from skywatch.cluster.registry import (
    TOKEN_ROLES,
    Airspace,
    Change,
    Filters,
    Hub,
    Operator,
    Owner,
    Predecessor,
    Receiver,
    Registry,
    Token,
    TokenRole,
    Webhook,
    WebhookFormat,
    source_digest,
    token_digest,
    uuid_digest,
)

LONGEST_NAME = 64
MOST_AIRSPACE_BYTES = 8 << 20  # about 500,000 vertices, which every process holds
FORMER_SECRET_S = 86_400.0
MOST_FORMER_SECRETS = 20  # each adds 48 bytes to a header

_Item = TypeVar("_Item", Receiver, Operator)
_UUIDS, _SHORT = "uuids", 8  # in `listed`: so many bytes of the digest of each in the last file


def from_files(
    registry: Registry, receivers: Sequence[Receiver], operators: Sequence[Operator]
) -> Change:
    """Apply what differs in the files since they were last given.

    So a restart with the same files undoes nothing that a command has added or revoked since.
    """
    new_receivers, gone_receivers, listed = _differences(registry, "receiver:", receivers)
    new_operators, gone_operators, also_listed = _differences(registry, "operator:", operators)
    if not operators and (in_force := [id for id in gone_operators if id in registry.operators]):
        raise InputError(
            f"the operators' file lists none, which would revoke {len(in_force)} with their tokens "
            "and webhooks. Give the right file, or use `skywatch operators revoke`"
        )
    revoked = revoke_operators(registry, gone_operators)
    new_operators = [
        each
        for each in new_operators
        if each.id in registry.operators or not registry.listed.get(f"operator:{each.id}")
    ]
    uuids = b"".join(sorted(r.uuid_digest[:_SHORT] for r in receivers if r.uuid_digest))
    if registry.listed.get(_UUIDS) != uuids:
        listed[_UUIDS] = uuids
    return Change(
        receivers=_receiver_rows(registry, _sparing_uuids(registry, new_receivers), gone_receivers),
        operators=[*revoked.operators, *put_operators(registry, new_operators).operators],
        tokens=revoked.tokens,
        owners=_without_keys(registry, gone_receivers),
        listed=listed | also_listed,
    )


def _sparing_uuids(registry: Registry, changed: Sequence[Receiver]) -> list[Receiver]:
    """A row that has changed in another column leaves its receiver's UUID as commands have made it.

    Earlier releases kept no list of the file's UUIDs, so then any may have been in it.
    """
    uuids = registry.listed.get(_UUIDS)
    before = {uuids[at : at + _SHORT] for at in range(0, len(uuids), _SHORT)} if uuids else set()
    in_force = {receiver.id: receiver.uuid_digest for receiver in registry.receivers}

    def was_listed(digest: bytes | None) -> bool:
        return digest is not None and (uuids is None or digest[:_SHORT] in before)

    def spared(row: Receiver) -> Receiver:
        own, given = in_force.get(row.id), row.uuid_digest
        if given and not (registry.is_withdrawn(given) and was_listed(given)):
            return row
        is_dropped = was_listed(own) and (uuids is not None or not given)
        return replace(row, uuid_digest=None if is_dropped else own)

    return [*map(spared, changed)]


def put_receivers(registry: Registry, receivers: Sequence[Receiver]) -> Change:
    """One that is given with no UUID keeps its own, since the cluster cannot show it."""
    known = {receiver.id: receiver.uuid_digest for receiver in registry.receivers}
    kept = [replace(r, uuid_digest=r.uuid_digest or known.get(r.id)) for r in receivers]
    return Change(receivers=_receiver_rows(registry, kept, ()))


def add_receivers(registry: Registry, receivers: Sequence[Receiver]) -> Change:
    """`put_receivers`, unless that would leave one of them unable to feed."""
    known = {receiver.id: receiver.uuid_digest for receiver in registry.receivers}
    if lacking := [r.id for r in receivers if not (r.uuid_digest or known.get(r.id))]:
        others = f", nor have {len(lacking) - 1:,} more" if lacking[1:] else ""
        raise InputError(
            f"{lacking[0]} has no uuid, in the file or in the cluster{others}. "
            "A receiver needs one to feed, so nothing was changed"
        )
    return put_receivers(registry, receivers)


def revoke_receivers(registry: Registry, ids: Collection[str]) -> Change:
    _require("receiver", ids, {receiver.id for receiver in registry.receivers})
    return Change(receivers=_receiver_rows(registry, (), ids), owners=_without_keys(registry, ids))


def _without_keys(registry: Registry, ids: Iterable[str]) -> dict[str, Owner]:
    return {n: replace(registry.owners[n], key_digest=None) for n in ids if n in registry.owners}


def from_hubs_file(registry: Registry, hub: str, receivers: Sequence[Receiver]) -> Change:
    """The whole file is given again for each change, so it must undo no command.

    Only rows that have changed since the last time apply, and none with a withdrawn UUID.
    """
    changed, _, listed = _differences(registry, f"hub {hub!r}:", receivers)
    allowed = [each for each in changed if not registry.is_withdrawn(each.uuid_digest)]
    own = set(registry.hubs[hub].receivers.values()) if hub in registry.hubs else set()
    others = {
        r.id: r.uuid_digest
        for r in registry.receivers
        if r.uuid_digest and r.uuid_digest not in own
    }
    for each in allowed:
        if others.get(each.id) not in (None, each.uuid_digest):
            raise InputError(
                f"{each.id} is enrolled with another UUID, and not through {hub}: "
                "give this row another id, or change that UUID with `receivers add`"
            )
    return replace(put_receivers(registry, allowed), listed=listed)


def put_hub(registry: Registry, name: str, uuid: str, receivers: Iterable[str]) -> Change:
    """Enrol a hub for the receivers with these UUIDs. One that is enrolled keeps its own UUID."""
    digests: dict[bytes, bytes] = {}
    for each in receivers:
        source = source_digest(int(each.replace("-", "")[:16], 16))
        if digests.setdefault(source, uuid_digest(each)) != uuid_digest(each):
            raise InputError("two UUIDs share their first 16 digits, which is all that a hub sends")
    known = registry.hubs.get(name)
    return Change(hubs=[Hub(name, (known and known.uuid_digest) or uuid_digest(uuid), digests)])


def revoke_hubs(registry: Registry, ids: Collection[str]) -> Change:
    _require("hub", ids, registry.hubs)
    return Change(hubs=[Hub(name, None) for name in ids])


def put_operators(registry: Registry, operators: Iterable[Operator]) -> Change:
    """An operator keeps its webhooks when its region changes."""
    known, operators = registry.operators, [*operators]
    for each in operators:
        if each.fleet():
            _require_edition(3, "a fleet")
        if (old := registry.all_operators.get(each.id, each)).revoked and old.region != each.region:
            raise InputError(
                f"{each.id!r} is a revoked operator's id, which keeps its alerts and notes. Give "
                "another operator a new id. To bring it back, first add it with its last region"
            )
    merged = (replace(o, webhooks=known[o.id].webhooks) if o.id in known else o for o in operators)
    return Change(operators=[each for each in merged if each != known.get(each.id)])


def revoke_operators(registry: Registry, ids: Collection[str]) -> Change:
    """Tokens and webhooks go too, so that they do not come back if the id is used again."""
    _require("operator", ids, registry.all_operators)
    tokens = (token for token in registry.tokens.values() if not token.revoked)
    return Change(
        operators=[replace(registry.all_operators[id], revoked=True, webhooks=()) for id in ids],
        tokens=[replace(token, revoked=True) for token in tokens if token.operator in ids],
    )


def put_airspace(registry: Registry, parts: Iterable[Airspace]) -> Change:
    """Each replaces what had its key."""
    _require_edition(3, "airspace")
    new: dict[str, list[Airspace]] = {}
    for part in parts:
        new.setdefault(part.key, []).append(part)
    _require("operator", {each[0].operator for each in new.values()} - {None}, registry.operators)
    size = sum(len(part.shape) for each in (registry.airspace | new).values() for part in each)
    if size > MOST_AIRSPACE_BYTES:
        raise InputError(
            f"all the airspace would have about {size // 16:,} vertices; "
            f"simplify it to {MOST_AIRSPACE_BYTES // 16:,}, or remove some"
        )
    return Change(airspace={key: it for key, it in new.items() if it != registry.airspace.get(key)})


def remove_airspace(registry: Registry, ids: Collection[str], operator: str | None) -> Change:
    """Of that operator's own, or else of what all are shown."""
    own = {key: it[0].id for key, it in registry.airspace.items() if it[0].operator == operator}
    _require("airspace", ids, {*own.values()})
    return Change(airspace={key: [] for key, id in own.items() if id in ids})


def operator_named(registry: Registry, name: str) -> Operator:
    _require("operator", [name], registry.operators)
    return registry.operators[name]


def new_token(kind: str = "skw") -> str:
    return f"{kind}_{secrets.token_urlsafe(32)}"


def add_token(
    registry: Registry,
    operator: str,
    token: str,
    now: float,
    name: str = "",
    roles: Collection[TokenRole] = TOKEN_ROLES,
    expires: float | None = None,
) -> Change:
    """Every token may read."""
    require_name(name)
    granted = tuple(role for role in TOKEN_ROLES if role == "read" or role in roles)
    owner = operator_named(registry, operator).id
    return Change(tokens=[Token(token_digest(token), owner, now, False, name, granted, expires)])


def require_name(name: str) -> None:
    if len(name) > LONGEST_NAME or not name.isprintable() or name != name.strip():
        raise InputError(
            f"a name is at most {LONGEST_NAME} printable characters, with no space at either end"
        )


def revoke_token(registry: Registry, token_or_id: str) -> Change:
    digest = token_digest(token_or_id)
    found = [t for t in registry.tokens.values() if t.id == token_or_id or t.digest == digest]
    if not found:
        raise InputError("there is no such token; `skywatch tokens list` shows their ids")
    return Change(tokens=[replace(token, revoked=True) for token in found])


def new_webhook_secret() -> str:
    return f"whsec_{base64.b64encode(secrets.token_bytes(32)).decode()}"


def add_webhook(
    registry: Registry,
    name: str,
    url: str,
    secret: str,
    step: int,
    area_events: bool | None = None,
    coverage: bool | None = None,
    now: float = 0.0,
    format: WebhookFormat | None = None,
    **filters: float | None,
) -> Change:
    """What is new starts after that step of the alert log. A known address keeps its place, and
    each setting that is None. A new one is posted all that is not turned off.
    """
    _require_address(url)
    known = (hook for hook in operator_named(registry, name).webhooks if hook.url == url)
    hook = next(known, None)
    if not hook or not hook.takes_any:  # as a `remove` that was interrupted leaves it
        hook = hook or Webhook(url, secret)
        hook = replace(hook, since=step, filters=replace(hook.filters, incidents=True))
        area_events, coverage = area_events is not False, coverage is not False
    if hook.secret != secret:
        if len(older := hook.formers(now)) >= MOST_FORMER_SECRETS:
            raise InputError(
                f"a webhook takes {MOST_FORMER_SECRETS} new secrets a day: wait, or remove it first"
            )
        until = now + FORMER_SECRET_S
        hook = replace(hook, former_secret=hook.secret, former_until=until, older_secrets=older)
    wanted = replace(hook.filters, **{k: v for k, v in filters.items() if v is not None})
    if wanted.incidents > hook.filters.incidents:
        hook = replace(hook, since=step)
    hook = replace(hook, secret=secret, gone=False, format=format or hook.format, filters=wanted)
    if (hook.format, hook.filters) != ("standard", Filters()):
        _require_edition(3, "a webhook's format or filter")
    path = urllib.parse.urlsplit(url).path
    if hook.format == "alertmanager" and not path.endswith("/api/v2/alerts"):
        raise InputError("Alertmanager takes alerts at an address that ends in /api/v2/alerts")
    if area_events not in (None, hook.area_events):
        hook = replace(hook, area_events=area_events, area_events_since=step)
    if coverage not in (None, hook.coverage):
        hook = replace(hook, coverage=coverage, coverage_since=step)
    return _put_webhook(registry, name, hook)


def _require_address(url: str) -> None:
    try:
        address = urllib.parse.urlsplit(url)
        usable = address.scheme in ("http", "https") and address.hostname and address.port != 0
    except ValueError:
        usable = False
    if not usable or not url.isprintable():
        raise InputError(f"{url!r} is not an http or https address")


def _put_webhook(registry: Registry, name: str, webhook: Webhook) -> Change:
    operator = operator_named(registry, name)
    others = [hook for hook in operator.webhooks if hook.url != webhook.url]
    return Change(operators=[replace(operator, webhooks=(*others, webhook))])


def remove_webhook(registry: Registry, name: str, url: str) -> Change:
    operator = operator_named(registry, name)
    others = tuple(hook for hook in operator.webhooks if hook.url != url)
    if others == operator.webhooks:
        raise InputError(f"{name} has no webhook at {url}")
    return Change(operators=[replace(operator, webhooks=others)])


def mark_gone(registry: Registry, name: str, webhook: Webhook) -> Change:
    """Unless it has been removed or added anew meanwhile."""
    if webhook not in registry.all_operators[name].webhooks:
        return Change()
    return _put_webhook(registry, name, replace(webhook, gone=True))


def succeed(registry: Registry, step: int, leap_to: int) -> Change:
    """Carry on from a backup whose alert log ends with that step. Its registry may be newer."""

    def within(hook: Webhook) -> Webhook:
        names = "since", "area_events_since", "coverage_since"
        starts = {name: getattr(hook, name) for name in names}
        return replace(hook, **{name: at and min(at, step) for name, at in starts.items()})

    assert registry.layout, "the first entry holds one"
    operators = registry.operators.values()
    return Change(
        operators=[replace(each, webhooks=(*map(within, each.webhooks),)) for each in operators],
        predecessors=[Predecessor(registry.layout.cluster_id, step, leap_to)],
    )


def rearrange(registry: Registry, change: Callable[[Layout], Layout]) -> Change:
    assert registry.layout, "the first entry holds one"
    layout = change(registry.layout)
    return Change() if layout == registry.layout else Change(layout=layout)


def configure(registry: Registry, **settings: float | None) -> Change:
    if settings.get("public_map_after_hours") is not None:
        _require_edition(3, "the public map")
    return Change(settings=replace(registry.settings, **settings))


def _require_edition(least: int, what: str) -> None:
    if edition.in_force < least:
        raise InputError(
            f"the last release would ignore {what}, so first run `skywatch upgrade --finish`"
        )


def _require(kind: str, wanted: Iterable[str | None], known: Collection[str]) -> None:
    if unknown := [name for name in wanted if name not in known]:
        raise InputError(f"there is no {kind} with the id {unknown[0]!r}")


def _differences(
    registry: Registry, prefix: str, items: Sequence[_Item]
) -> tuple[list[_Item], list[str], dict[str, bytes | None]]:
    """The items that are new or changed, the ids that are gone, and the digests to record."""
    digests = {
        prefix + item.id: hashlib.sha256(msgspec.msgpack.encode(item)).digest()[:8]
        for item in items
    }
    fresh = {key: digest for key, digest in digests.items() if digest != registry.listed.get(key)}
    before = (key for key, digest in registry.listed.items() if digest and key.startswith(prefix))
    gone = [key for key in before if key not in digests]
    return (
        [item for item in items if prefix + item.id in fresh],
        [key.removeprefix(prefix) for key in gone],
        {**fresh, **dict.fromkeys(gone)},
    )


def _receiver_rows(
    registry: Registry, put: Sequence[Receiver], revoke: Iterable[str]
) -> dict[int, Receiver]:
    rows = list(registry.receivers)
    row_of = {receiver.id: row for row, receiver in enumerate(rows)}
    for name in revoke:
        rows[row_of[name]] = _revoked(rows[row_of[name]])
    for receiver in put:
        row = row_of.get(receiver.id)
        if row is not None and _revoked(rows[row]) == _revoked(receiver):
            rows[row] = receiver
            continue
        if row is not None:
            rows[row] = _revoked(rows[row])
        rows.append(receiver)
    _require_own_uuids(rows)
    old = registry.receivers
    return {row: new for row, new in enumerate(rows) if row >= len(old) or new != old[row]}


def _revoked(receiver: Receiver) -> Receiver:
    return replace(receiver, uuid_digest=None)


def _require_own_uuids(rows: Iterable[Receiver]) -> None:
    owners: dict[bytes, str] = {}
    for row in rows:
        if row.uuid_digest and owners.setdefault(row.uuid_digest, row.id) != row.id:
            raise InputError(f"receivers {owners[row.uuid_digest]} and {row.id} have one UUID")
