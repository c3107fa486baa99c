import asyncio
import math
import time
from typing import Any, get_args

import click

from skywatch.cli._cluster import config_option
from skywatch.cli._display import print_rows
from skywatch.cluster import edits, logs
from skywatch.cluster.access import (
    LEASE_S,
    commit,
    connect,
    current_registry,
    majority_answers,
    withdraw,
)
from skywatch.cluster.config import Config
from skywatch.cluster.registry import Change, Webhook, WebhookFormat
from skywatch.live.delivery.paging.books import Books, book_of

_ENDING_S = 15.0


@click.group()
def command() -> None:
    """Set the addresses that an operator's alerts are posted to."""


@command.command()
@click.argument("operator")
@click.argument("url")
@click.option(
    "--area-events/--no-area-events",
    default=None,
    help="Whether to post area events, of which jamming is one. A new address gets them, "
    "and a known one keeps its setting.",
)
@click.option(
    "--coverage/--no-coverage",
    default=None,
    help="Likewise for the parts of the region that go blind.",
)
@click.option("--incidents/--no-incidents", default=None, help="Likewise for alerts.")
@click.option("--updates/--no-updates", default=None, help="Likewise for `updated` alerts.")
@click.option(
    "--unconfirmed/--no-unconfirmed",
    default=None,
    help="Likewise for the alerts of an incident that is not confirmed yet.",
)
@click.option(
    "--min-offset-km",
    type=click.FloatRange(0, 20_000),
    help="Leave out an incident's alerts while it is known only to be out by less.",
)
@click.option(
    "--format",
    type=click.Choice(get_args(WebhookFormat)),
    help="`standard`, the default, posts each message. The others post one page for each area "
    "event, gap or lone incident, and one when it is over.",
)
@config_option
def add(operator: str, url: str, config: Config, **settings: Any) -> None:
    """Add an address, or give it a new secret. Prints the secret that signs its requests.

    Any secret that it had signs them too for a day.
    """
    if math.isnan(settings["min_offset_km"] or 0):
        raise click.BadParameter("it must be a number", param_hint="--min-offset-km")
    secret, step = edits.new_webhook_secret(), asyncio.run(_last_step(config))
    settings["now"] = time.time()
    commit(config, lambda now: edits.add_webhook(now, operator, url, secret, step, **settings))
    click.echo(secret)


async def _last_step(config: Config) -> int:
    async with connect(config) as (store, _registry), majority_answers(config):
        return await (await store.log(logs.ALERTS)).last()


@command.command("list")
@config_option
def list_(config: Config) -> None:
    """Show each operator's addresses."""
    rows = [
        [operator.id, hook.url, hook.format, _state_of(hook)]
        for operator in current_registry(config).operators.values()
        for hook in operator.webhooks
    ]
    print_rows(("operator", "address", "format", "state"), rows)


def _state_of(hook: Webhook) -> str:
    return "stopped by a 410" if hook.gone else "in force" if hook.takes_any else "takes nothing"


@command.command()
@click.argument("operator")
@click.argument("url")
@config_option
def remove(operator: str, url: str, config: Config) -> None:
    """Stop posting to an address. An Alertmanager's pages are ended first."""
    try:
        asyncio.run(_end_pages(config, operator, url))
    except TimeoutError:
        click.echo("Warning: it has not accepted its pages' ends, so they fire for a day", err=True)
    withdraw(config, lambda registry: edits.remove_webhook(registry, operator, url))


async def _end_pages(config: Config, operator: str, url: str) -> None:
    """An address that takes no kind of page is posted the ends of those that stand."""
    async with connect(config) as (store, registry):
        hooks = edits.operator_named(registry, operator).webhooks
        hook = next((each for each in hooks if each.url == url), None)
        if not hook or hook.format != "alertmanager":
            return
        nothing: dict[str, Any] = dict.fromkeys(("incidents", "area_events", "coverage"), False)
        async with majority_answers(config):
            await registry.edit(
                lambda now: edits.add_webhook(now, operator, url, hook.secret, 0, **nothing)
            )
        async with asyncio.timeout(_ENDING_S):
            await asyncio.sleep(LEASE_S)  # after which no new page is begun
            await Books(await store.ledger(logs.PAGES)).until_ended(book_of(operator, hook))


@command.command()
@config_option
def resume(config: Config) -> None:
    """Say that this cluster, restored from a backup, replaces the old one.

    Until then it posts nothing. Each address is then sent all that has followed the backup.
    """
    commit(config, lambda registry: Change(restored=False) if registry.restored else Change())
