import click

from skywatch.cli._cluster import config_option
from skywatch.cluster import edits
from skywatch.cluster.access import commit, current_registry
from skywatch.cluster.config import Config


@click.command()
@config_option
@click.option(
    "--after-hours", type=click.IntRange(1, 8760), help="Publish what is at least this old."
)
@click.option("--off", is_flag=True, help="Publish nothing, as a new cluster does.")
def command(config: Config, after_hours: int | None, off: bool) -> None:
    """Show or set whether anybody may see a delayed map of interference, at /map."""
    if after_hours and off:
        raise click.UsageError("give --after-hours or --off, not both")
    if after_hours or off:
        commit(config, lambda now: edits.configure(now, public_map_after_hours=after_hours))
    hours = current_registry(config).settings.public_map_after_hours
    click.echo(f"The map is public after {hours} hours." if hours else "No map is public.")
