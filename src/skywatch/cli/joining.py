import time

import click

from skywatch.cli._cluster import config_option
from skywatch.cli._display import print_rows
from skywatch.cli._lifetime import Expiry
from skywatch.cluster import edits, joining
from skywatch.cluster.access import commit, config_now, current_registry
from skywatch.cluster.audit.changes import utc
from skywatch.cluster.config import Config
from skywatch.cluster.registry import Registry


@click.group()
def command() -> None:
    """Let volunteers enrol their own receivers. It is closed at first."""


@command.command("open")
@config_option
@click.option(
    "--per-hour",
    type=click.IntRange(1, joining.MOST_JOINS_PER_HOUR),
    default=20,
    show_default=True,
    help="The most that may join with no invitation.",
)
def open_(config: Config, per_hour: int) -> None:
    """Let anybody join, on probation."""
    _show(config, commit(config, lambda now: edits.configure(now, joins_per_hour=per_hour)))


@command.command()
@config_option
def close(config: Config) -> None:
    """Let only those with an invitation join."""
    _show(config, commit(config, lambda now: edits.configure(now, joins_per_hour=0)))


@command.command()
@config_option
@click.option("--name", default="", help="Whom it is for, for the audit log.")
@click.option("--uses", type=click.IntRange(1, 10_000), default=1, show_default=True)
@click.option("--expires", type=Expiry(), default="14d", show_default=True)
def invite(config: Config, name: str, uses: int, expires: float) -> None:
    """Print an invitation, which works even while joining is closed. Only its hash is kept."""
    code = edits.new_token("ski")
    registry = commit(config, lambda _now: joining.invite(code, name, uses, expires))
    click.echo(code)
    click.echo(f"As a link: {_page(config, registry)}#invitation={code}", err=True)


@command.command()
@click.argument("invitation")
@config_option
def revoke(invitation: str, config: Config) -> None:
    """Revoke an invitation, given whole or by its id. Those who have used it stay."""
    commit(config, lambda now: joining.revoke_invitation(now, invitation))


@command.command()
@config_option
@click.option("--hours", type=click.IntRange(0, 10_000), help="The shortest. At first 24.")
@click.option("--manual", is_flag=True, help="Only `receivers approve` ends it.")
def probation(config: Config, hours: int | None, manual: bool) -> None:
    """Set when a newcomer that agrees with proven receivers begins to count."""
    if (hours is None) != manual:
        raise click.UsageError("give --hours or --manual")
    _show(config, commit(config, lambda now: edits.configure(now, probation_hours=hours)))


@command.command()
@config_option
def show(config: Config) -> None:
    """Show who may join, and the invitations in force."""
    registry = current_registry(config)
    _show(config, registry)
    live = [e for e in registry.invitations.values() if e.uses and e.expires > time.time()]
    if rows := [(each.id, each.name, str(each.uses), utc(each.expires)) for each in live]:
        print_rows(("invitation", "name", "uses left", "expires"), rows)


def _show(config: Config, registry: Registry) -> None:
    per_hour, hours = registry.settings.joins_per_hour, registry.settings.probation_hours
    who = f"open to {per_hour} an hour" if per_hour else "by invitation only"
    end = "until `receivers approve`" if hours is None else f"at least {hours:g} hours"
    click.echo(f"Joining is {who}, at {_page(config, registry)}. Probation lasts {end}.")


def _page(config: Config, registry: Registry) -> str:
    """A browser accepts only a host that the public certificate names, if there is one."""
    from skywatch.live.gateway.addresses import own_url

    config = config_now(config, registry)
    return f"{own_url(config) or config.api_urls[0]}/join"
