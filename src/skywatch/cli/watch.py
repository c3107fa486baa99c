from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import click
import msgspec

from skywatch.cli._operator import with_client
from skywatch.cli._paths import FILE
from skywatch.client import Client

_COLOURS = {"opened": "red", "updated": "yellow", "closed": "green"}


@click.command()
@click.option(
    "--cursor",
    type=FILE,
    help="Keep the last alert printed in this file, and carry on from it next time.",
)
@click.option("--json", "as_json", is_flag=True, help="Print each alert as one line of JSON.")
@click.option("--verdicts", is_flag=True, help="Print every verdict instead, as JSON lines.")
@with_client
async def command(client: Client, cursor: Path | None, as_json: bool, verdicts: bool) -> None:
    """Print an operator's alerts as they come.

    Trouble with the stream is reported on standard error. Alerts are advisory: Skywatch is not
    certified surveillance.
    """
    if verdicts and cursor:
        raise click.UsageError("--cursor counts alerts, so it cannot go with --verdicts")
    await (_verdicts(client) if verdicts else _alerts(client, cursor, as_json))


async def _verdicts(client: Client) -> None:
    async for event in client.verdicts():
        if event.kind == "verdicts":
            click.echo(msgspec.json.Encoder().encode_lines(event.data), nl=False)


async def _alerts(client: Client, cursor: Path | None, as_json: bool) -> None:
    async for alert in client.alerts(cursor):
        click.echo(msgspec.json.encode(alert) if as_json else describe(alert))


def describe(alert: dict[str, Any]) -> str:
    time = datetime.fromtimestamp(alert["issued"], UTC)
    state = click.style(f"{alert['state']:7}", fg=_COLOURS[alert["state"]], bold=True)
    parts = [f"{time:%H:%M:%SZ}", f"#{alert['seq']}", state, alert["incident"]]
    if alert["lat"] is not None:
        parts.append(f"claims {alert['lat']:.3f},{alert['lon']:.3f}")
    if alert["true_lat"] is not None:
        place = f"{alert['true_lat']:.3f},{alert['true_lon']:.3f}"
        parts.append(f"heard at {place} ±{alert['true_radius_km']:.1f} km")
    if alert["area_event"]:
        parts.append(alert["area_event"])
    return "  ".join(parts) + f"\n    {alert['evidence']}"
