import asyncio
import uuid
from pathlib import Path

import click
from msgspec.structs import replace

from skywatch.cli._cluster import config_option
from skywatch.cli._display import print_table
from skywatch.cli._inputs import receivers_in
from skywatch.cli._paths import EXISTING_FILE
from skywatch.cluster import edits
from skywatch.cluster.access import commit, connect
from skywatch.cluster.config import Config
from skywatch.cluster.registry import Change, Registry, uuid_digest
from skywatch.live.ingest.connections.reduction import ADVICE
from skywatch.live.ingest.enquiry import HubState, ask_nodes
from skywatch.offline.files.receivers import read_receivers


@click.group()
def command() -> None:
    """Enrol aggregators that forward many receivers on one connection."""


@command.command()
@click.argument("hub")
@click.argument("file", type=EXISTING_FILE)
@config_option
def add(hub: str, file: Path, config: Config) -> None:
    """Add the receivers in a CSV file, and let HUB forward those and no others.

    For a new hub it prints the UUID that the hub must connect with.
    """
    receivers, uuids = receivers_in(file), list(filter(None, read_receivers(file).uuids))
    secret = str(uuid.uuid4())

    def propose(registry: Registry) -> Change:
        hubs = edits.put_hub(registry, hub, secret, uuids).hubs
        return replace(edits.from_hubs_file(registry, hub, receivers), hubs=hubs)

    registry = commit(config, propose)
    if withdrawn := [each.id for each in receivers if registry.is_withdrawn(each.uuid_digest)]:
        click.echo(
            f"Not taken from {hub}, as their UUIDs in this file were revoked or replaced: "
            f"{', '.join(withdrawn)}. `receivers add` enrols a UUID again.",
            err=True,
        )
    if nameless := [each.id for each in receivers if not each.uuid_digest]:
        click.echo(f"Not taken from {hub}, as they have no uuid: {', '.join(nameless)}.", err=True)
    if registry.sender_of(uuid_digest(secret)) is not None:
        click.echo(secret)


@command.command("list")
@config_option
def list_(config: Config) -> None:
    """Show each hub, whether it reduces frames, and its receivers that are not enrolled."""
    registry, states = asyncio.run(_ask(config))
    rows = []
    for name, hub in registry.hubs.items():
        own = states.get(name, [])
        heard = max((state.receivers for state in own), default=0)
        unknown = {source for state in own for source in state.unknown}
        counts = map(str, (len(own), len(hub.receivers), heard, len(unknown)))
        rows.append((name, "yes" if hub.uuid_digest else "no", *counts))
    print_table(("id", "may feed", "nodes", "enrolled", "heard", "unknown"), rows)
    for name, own in states.items():
        if any(state.is_reduced for state in own):
            click.echo(f"\n{name} {ADVICE}.")
    frames = {
        (name, source): count
        for name, own in states.items()
        for state in own
        for source, count in state.unknown.items()
    }
    if frames:
        click.echo()
        strangers = ((*key, str(count)) for key, count in sorted(frames.items()))
        print_table(("hub", "unknown UUID begins", "frames"), strangers)


@command.command()
@click.argument("ids", nargs=-1, required=True)
@config_option
def revoke(ids: list[str], config: Config) -> None:
    """Disconnect and refuse these hubs. Their receivers may still feed directly."""
    commit(config, lambda registry: edits.revoke_hubs(registry, ids))


async def _ask(config: Config) -> tuple[Registry, dict[str, list[HubState]]]:
    states: dict[str, list[HubState]] = {}
    async with connect(config) as (store, registry):
        for node in await ask_nodes(store.bus):
            for name, state in node.hubs.items():
                states.setdefault(name, []).append(state)
    return registry, states
