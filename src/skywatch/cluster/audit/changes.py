"""The registry's entries as audit records."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from datetime import UTC, datetime
from typing import NamedTuple
from urllib.parse import urlsplit

from msgspec.structs import asdict

from skywatch.base.packing import unpack
from skywatch.cluster.audit.ledger import Record
from skywatch.cluster.config import Layout
from skywatch.cluster.registry import FORMAT, Change, Operator, Owner, Registry, Settings


class _Deed(NamedTuple):
    action: str
    subjects: list[str]
    detail: str = ""
    operator: str | None = None


def records_of(entries: Iterable[bytes]) -> Iterator[Record]:
    """Of all the entries, from the first."""
    registry = Registry()
    for entry in entries:
        change = unpack(FORMAT, entry, Change)
        time, actor = (change.author.time, change.author.actor) if change.author else (None, None)
        for deed in _deeds(registry, change):
            yield Record(time, actor, deed.action, deed.operator, deed.subjects, deed.detail)
        registry.apply(change)


def utc(time: float) -> str:
    return f"{datetime.fromtimestamp(time, UTC):%F %T} UTC"


def _deeds(before: Registry, change: Change) -> Iterator[_Deed]:
    if change.restored:  # all else in it is the backup's, whose records are in the audit ledger
        yield _Deed("cluster.restored", [each.cluster_id for each in change.predecessors[-1:]])
        return
    if change.restored is not None:
        yield _Deed("webhooks.resumed", [])
    if change.layout:
        yield from _of_layout(before.layout, change.layout)
    if change.settings:
        yield from _of_settings(before.settings, change.settings)
    yield from _of_receivers(before, change)
    for hub in change.hubs:
        action = "hub.set" if hub.uuid_digest else "hub.revoked"
        yield _Deed(action, [hub.id], f"{len(hub.receivers)} receivers")
    for operator in change.operators:
        yield from _of_operator(before.operators.get(operator.id), operator)
    for action, is_set in ("airspace.set", True), ("airspace.removed", False):
        if keys := [key for key, parts in change.airspace.items() if bool(parts) == is_set]:
            yield _Deed(action, [key.rpartition("\0")[2] for key in keys])
    for token in change.tokens:
        terms = [token.name, "+".join(token.roles), token.expires and f"until {utc(token.expires)}"]
        action = "token.revoked" if token.revoked else "token.made"
        yield _Deed(action, [token.id], ", ".join(map(str, filter(None, terms))), token.operator)
    for each in change.invitations:
        outcome = "used" if change.receivers else "made" if each.uses else "revoked"
        terms = [each.name, f"{each.uses} uses left", f"until {utc(each.expires)}"]
        yield _Deed(f"invitation.{outcome}", [each.id], ", ".join(map(str, filter(None, terms))))


def _of_receivers(before: Registry, change: Change) -> Iterator[_Deed]:
    ids = defaultdict[str, list[str]](list)
    for name, row in {receiver.id: row for row, receiver in change.receivers.items()}.items():
        digest, old_row = change.receivers[row].uuid_digest, before.newest_rows.get(name)
        if old_row is None:
            ids["joined" if name in change.owners else "added"].append(name)
            continue
        if row != old_row:
            ids["moved"].append(name)
        if digest != before.receivers[old_row].uuid_digest:
            ids["uuid_set" if digest else "revoked"].append(name)
    for name, owner in change.owners.items():
        old = before.owners.get(name, Owner())
        if owner.key_digest != old.key_digest and name in before.newest_rows:
            ids["key_set" if owner.key_digest else "key_revoked"].append(name)
        if owner.on_probation_since is None and old.on_probation_since is not None:
            ids["approved"].append(name)
    return (_Deed(f"receiver.{action}", names) for action, names in ids.items())


def _of_operator(old: Operator | None, new: Operator) -> Iterator[_Deed]:
    if new.revoked:
        yield _Deed("operator.revoked", [new.id], "", new.id)
    elif not old or (old.region, old.resolution_km) != (new.region, new.resolution_km):
        action = "operator.changed" if old else "operator.added"
        yield _Deed(action, [new.id], f"clean to {new.coarsest_clean_km:g} km", new.id)
    was, now = ({hook.url: hook for hook in each.webhooks} if each else {} for each in (old, new))
    for url in was | now:
        if was.get(url) != now.get(url):
            outcome = "removed" if url not in now else "gone" if now[url].gone else "set"
            host = urlsplit(url).hostname or ""  # the rest of an address may be a secret
            yield _Deed(f"webhook.{outcome}", [host], "", new.id)


def _of_settings(old: Settings, new: Settings) -> Iterator[_Deed]:
    for name, value in asdict(new).items():
        if value != getattr(old, name):
            is_plain = isinstance(value, int | float | None)  # any other may hold a secret
            yield _Deed("setting.changed", [name], f"to {value}" if is_plain else "")


def _of_layout(old: Layout | None, new: Layout) -> Iterator[_Deed]:
    names = [machine.name for machine in new.known_machines]
    if old is None:
        yield _Deed("cluster.made", names)
        return
    deeds = [
        _Deed("machine.set", [m.name for m in new.known_machines if m not in old.known_machines]),
        _Deed("machine.leaving", [name for name in new.leavers if name not in old.leavers]),
        _Deed("machine.dropped", [m.name for m in old.known_machines if m.name not in names]),
        _Deed("machine.lost", sorted(new.lost.keys() - old.lost.keys())),
        _Deed("machine.returned", sorted(old.lost.keys() - new.lost.keys() - {*old.leavers})),
        _Deed(
            "machine.keys_set", [name for name in new.keys if new.keys[name] != old.keys.get(name)]
        ),
        _Deed("cluster.resharded", [*map(str, new.shard_counts[len(old.shard_counts) :])]),
        _Deed("cluster.upgraded", [str(new.edition)] * (new.edition != old.edition)),
        _Deed("token.made", ["scrape"] * (new.scrape_digest != old.scrape_digest)),
    ]
    changed = [name for name, value in asdict(new).items() if value != getattr(old, name)]
    yield from [deed for deed in deeds if deed.subjects] or [_Deed("layout.changed", changed)]
