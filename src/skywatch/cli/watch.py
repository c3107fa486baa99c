import asyncio
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import click
import msgspec

from skywatch.cli._operator import with_client
from skywatch.cli._paths import FILE
from skywatch.client import Client
from skywatch.client.wording import area_event_in_words, gap_in_words

_COLOURS = {"opened": "red", "updated": "yellow", "closed": "green", "ended": "green"}
_PARTIAL = "An ingest node is out of reach or behind. Messages that only it heard may come late."


@click.command()
@click.option(
    "--cursor",
    type=FILE,
    help="Keep the last alert printed in this file, and carry on from it next time. "
    "Area events are kept likewise, in FILE.events, and gaps in FILE.gaps.",
)
@click.option(
    "--json",
    "as_json",
    is_flag=True,
    help="Print JSON lines. An alert has an `incident`, an area event a `kind`, and a gap a `gap`.",
)
@click.option("--area-events/--no-area-events", default=True, help="Jamming shows only as these.")
@click.option("--coverage/--no-coverage", default=True, help="Gaps in coverage.")
@click.option("--verdicts", is_flag=True, help="Print verdicts instead, as JSON lines.")
@click.option("--late", is_flag=True, help="With --verdicts: late ones too, whose `seq` is null.")
@with_client
async def command(
    client: Client,
    cursor: Path | None,
    as_json: bool,
    area_events: bool,
    coverage: bool,
    verdicts: bool,
    late: bool,
) -> None:
    """Print an operator's alerts, its area events of jamming or spoofing, and its blind spots.

    Trouble with the stream is reported on standard error. Alerts are advisory: Skywatch is not
    certified surveillance.
    """
    if verdicts and cursor:
        raise click.UsageError("--cursor counts alerts, so it cannot go with --verdicts")
    if late and not verdicts:
        raise click.UsageError("--late goes with --verdicts")
    if verdicts:
        await _verdicts(client, late)
    else:
        kinds = [_alerts, *[_area_events] * area_events, *[_gaps] * coverage]
        await asyncio.gather(*(print_all(client, cursor, as_json) for print_all in kinds))


async def _verdicts(client: Client, late: bool) -> None:
    partial = False
    async for event in client.verdicts():
        if event.kind == "verdicts" or (late and event.kind == "late"):
            click.echo(msgspec.json.Encoder().encode_lines(event.data), nl=False)
        elif event.kind == "status" and event.data["partial"] != partial:
            partial = not partial
            click.echo(_PARTIAL if partial else "Every ingest node is back.", err=True)


async def _alerts(client: Client, cursor: Path | None, as_json: bool) -> None:
    async for alert in client.alerts(cursor):
        click.echo(msgspec.json.encode(alert) if as_json else describe(alert))


async def _area_events(client: Client, cursor: Path | None, as_json: bool) -> None:
    async for event in client.area_events(cursor and cursor.with_name(f"{cursor.name}.events")):
        words = _notice(event, event["kind"], event["area_event"], area_event_in_words(event))
        click.echo(msgspec.json.encode(event) if as_json else words)


async def _gaps(client: Client, cursor: Path | None, as_json: bool) -> None:
    async for gap in client.gaps(cursor and cursor.with_name(f"{cursor.name}.gaps")):
        words = _notice(gap, "blind", gap["gap"], gap_in_words(gap))
        click.echo(msgspec.json.encode(gap) if as_json else words)


def _notice(notice: dict[str, Any], kind: str, name: str, words: str) -> str:
    time = datetime.fromtimestamp(notice["issued"], UTC)
    state = click.style(f"{notice['state']:7}", fg=_COLOURS[notice["state"]], bold=True)
    return f"{time:%H:%M:%SZ}  {kind.upper()}  {state}  {name}\n    {words}"


def describe(alert: dict[str, Any]) -> str:
    time = datetime.fromtimestamp(alert["issued"], UTC)
    state = click.style(f"{alert['state']:7}", fg=_COLOURS[alert["state"]], bold=True)
    parts = [f"{time:%H:%M:%SZ}", f"#{alert['seq']}", state, alert["incident"]]
    parts.append(alert["confidence"])
    if alert["callsign"]:
        parts.append(alert["callsign"])
    if alert["altitude_ft"] is not None:
        parts.append(f"{alert['altitude_ft']:,.0f} ft")
    if alert["lat"] is not None:
        parts.append(f"claims {alert['lat']:.3f},{alert['lon']:.3f}")
    if alert["true_lat"] is not None:
        place = f"{alert['true_lat']:.3f},{alert['true_lon']:.3f}"
        parts.append(f"heard at {place} ±{alert['true_radius_km']:.1f} km")
    if alert["area_event"]:
        parts.append(alert["area_event"])
    return "  ".join(parts) + f"\n    {alert['evidence']}"
