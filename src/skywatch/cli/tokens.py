import asyncio
import contextlib
import time
from functools import partial
from typing import Final

import click
import msgspec

from skywatch.base.errors import SkywatchError
from skywatch.cli._cluster import config_option
from skywatch.cli._display import print_rows
from skywatch.cluster import edits
from skywatch.cluster.access import commit, config_now, current_registry, withdraw
from skywatch.cluster.audit.changes import utc
from skywatch.cluster.config import Config, Layout, Machine
from skywatch.cluster.planning.changes import with_scrape_digest
from skywatch.cluster.registry import Token, token_digest
from skywatch.cluster.supervision.peers import Supervisors

_LEARNING_S: Final = 30.0


@click.group()
def command() -> None:
    """List or revoke the tokens that `skywatch token` made, or make one for monitoring."""


@command.command("list")
@config_option
@click.option("--operator", help="Only this operator's.")
@click.option("--json", "as_json", is_flag=True, help="One object a line.")
def list_(config: Config, operator: str | None, as_json: bool) -> None:
    """Show the tokens that have not been revoked."""
    tokens = current_registry(config).tokens.values()
    shown = [each for each in tokens if not each.revoked and operator in (None, each.operator)]
    if as_json:
        fields = "id", "operator", "name", "roles", "created", "expires"
        objects = [{name: getattr(each, name) for name in fields} for each in shown]
        click.echo(msgspec.json.Encoder().encode_lines(objects), nl=False)
    else:
        print_rows(("id", "operator", "name", "roles", "made", "expires"), [*map(_row, shown)])


def _row(token: Token) -> list[str]:
    end = utc(token.expires) if token.expires else "never"
    end += " (expired)" * token.has_expired(time.time())
    return [token.id, token.operator, token.name, "+".join(token.roles), utc(token.created), end]


@command.command()
@click.argument("token")
@config_option
def revoke(token: str, config: Config) -> None:
    """Revoke a token, given whole or by its id."""
    withdraw(config, lambda registry: edits.revoke_token(registry, token))


@command.command()
@config_option
def scrape(config: Config) -> None:
    """Print a new token that can only read /metrics and /health. It replaces the last."""
    token = edits.new_token()
    change = partial(with_scrape_digest, digest=token_digest(token))
    registry = commit(config, lambda registry: edits.rearrange(registry, change))
    click.echo(token)
    if config.tls and (behind := asyncio.run(_yet_to_learn(config_now(config, registry)))):
        raise SkywatchError(
            f"the new token is saved, but the old one may work on {', '.join(behind)} "
            "until it hears from the cluster again"
        )


async def _yet_to_learn(config: Config) -> list[str]:
    """A machine that is cut off must still be scraped, so the token has no lease to run out."""

    async def learn(machine: Machine) -> None:
        while True:
            layout = await peers.ask_machine(machine, "/layout", Layout)
            if layout and layout.scrape_digest == config.layout.scrape_digest:
                return behind.remove(machine.name)
            await asyncio.sleep(0.2)

    machines = [each for each in config.layout.machines if each.name not in config.layout.lost]
    behind = [machine.name for machine in machines]
    async with Supervisors.open(config) as peers:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_LEARNING_S):
                await asyncio.gather(*map(learn, machines))
    return behind
