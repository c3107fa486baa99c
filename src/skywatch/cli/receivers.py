import asyncio
from fnmatch import fnmatchcase
from pathlib import Path
from typing import Any

import click
import msgspec

from skywatch.cli._cluster import config_option
from skywatch.cli._display import print_rows
from skywatch.cli._inputs import receivers_in
from skywatch.cli._paths import EXISTING_FILE
from skywatch.cluster import edits, joining
from skywatch.cluster.access import commit, connect, majority_answers
from skywatch.cluster.config import Config
from skywatch.live.gateway.volunteers import STATES, Calibration, describe_all

_BARRED = "revoked"  # or it never had a UUID


@click.group()
def command() -> None:
    """Add, list, approve or revoke receivers while the cluster runs."""


@command.command()
@click.argument("file", type=EXISTING_FILE)
@config_option
def add(file: Path, config: Config) -> None:
    """Add the receivers in a CSV file. One with a known id gets the new UUID and place.

    Only a receiver that has a UUID already may be listed without one.
    """
    receivers = receivers_in(file)
    commit(config, lambda registry: edits.add_receivers(registry, receivers))


@command.command("list")
@click.argument("patterns", nargs=-1, metavar="[ID]...")
@config_option
@click.option("--used", type=click.Choice(["yes", "partly", "no"]), multiple=True)
@click.option("--state", "states", type=click.Choice([*STATES, _BARRED]), multiple=True)
@click.option("--to-fix", is_flag=True, help="Only those whose volunteers should do something.")
@click.option("--json", "as_json", is_flag=True, help="One object a line.")
def list_(
    patterns: tuple[str, ...],
    config: Config,
    used: tuple[str, ...],
    states: tuple[str, ...],
    to_fix: bool,
    as_json: bool,
) -> None:
    """Show receivers: whether each may feed, whether it is used, and what to fix.

    An ID may have the wildcards * and ?. `--state probation` gives all that are on it, also those
    whose state is another, such as disconnected.
    """
    shown = [
        each
        for each in asyncio.run(_described(config))
        if (not patterns or any(fnmatchcase(each["id"], p) or each["id"] == p for p in patterns))
        and (not used or each["used"] in used)
        and (
            not states
            or each["state"] in states
            or (each["on_probation"] and "probation" in states)
        )
        and (not to_fix or each["fix"])
    ]
    if as_json:
        click.echo(msgspec.json.Encoder().encode_lines(shown), nl=False)
    else:
        print_rows(("id", "may feed", "used", "fix"), [*map(_row, shown)])


async def _described(config: Config) -> list[dict[str, Any]]:
    async with connect(config) as (store, registry), majority_answers(config):
        feeding = await describe_all(registry, store.bus, Calibration(store))
    barred = {"used": "no", "fix": None, "state": _BARRED}
    return [
        {"id": name, "on_probation": name in feeding and registry.is_on_probation(name)}
        | feeding.get(name, barred)
        for name in registry.newest_rows
    ]


def _row(each: dict[str, Any]) -> list[str]:
    if each["state"] == _BARRED:
        return [each["id"], "no", "", ""]
    return [each["id"], "yes", each["used"], each["fix"] or ""]


@command.command()
@click.argument("ids", nargs=-1, required=True)
@config_option
def revoke(ids: list[str], config: Config) -> None:
    """Disconnect and refuse these receivers. What they sent before stays recorded."""
    commit(config, lambda registry: edits.revoke_receivers(registry, ids))


@command.command()
@click.argument("ids", nargs=-1, required=True)
@config_option
def approve(ids: list[str], config: Config) -> None:
    """End these newcomers' probation now."""
    commit(config, lambda registry: joining.approve(registry, ids))


@command.command()
@click.argument("name", metavar="ID")
@config_option
def key(name: str, config: Config) -> None:
    """Print a new key with which a receiver's owner can correct its site. It replaces the last."""
    secret = edits.new_token("sko")
    commit(config, lambda registry: joining.give_key(registry, name, secret))
    click.echo(secret)
