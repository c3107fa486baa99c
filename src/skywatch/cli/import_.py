from collections.abc import Iterable
from pathlib import Path

import click

from skywatch.base.jit import Array
from skywatch.cli._paths import EXISTING_FILE, FOLDER
from skywatch.core.model.sites import make_sites
from skywatch.offline.files.receivers import Receivers, write_receivers
from skywatch.offline.files.writer import recording_writer
from skywatch.offline.importers.captures import read_capture
from skywatch.offline.importers.locards import read_sensors, read_sets

_out_option = click.option(
    "--out",
    type=FOLDER,
    required=True,
    help="The folder for recording.parquet and receivers.csv.",
)
_start_option = click.option(
    "--start",
    type=click.FloatRange(1, 9e9),
    default=1e9,
    help="The Unix time at which it began. The files do not say, so the default is in 2001.",
)


@click.group()
def command() -> None:
    """Turn other formats into a recording that `score` can read."""


@command.command()
@click.argument("capture", type=EXISTING_FILE)
@click.option(
    "--site",
    type=(click.FloatRange(-90, 90), click.FloatRange(-180, 180), click.FloatRange(-500, 9000)),
    required=True,
    metavar="LAT LON ALT_M",
    help="Where the receiver was.",
)
@click.option("--receiver", help="Its id. The default is the file's name.")
@click.option("--gps-clock", is_flag=True, help="The timestamps are a Radarcape's GPS times.")
@_start_option
@_out_option
def beast(
    capture: Path,
    site: tuple[float, float, float],
    receiver: str | None,
    gps_clock: bool,
    start: float,
    out: Path,
) -> None:
    """Import a CAPTURE of one receiver's Beast binary output."""
    receivers = Receivers(make_sites([receiver or capture.stem], *site), [None])
    _write(out, receivers, read_capture(capture, start, gps_clock))


@command.command()
@click.argument("sets", type=EXISTING_FILE, nargs=-1, required=True)
@click.option("--sensors", type=EXISTING_FILE, required=True, help="The data set's sensors.csv.")
@_start_option
@_out_option
def locards(sets: tuple[Path, ...], sensors: Path, start: float, out: Path) -> None:
    """Import SETS of LocaRDS messages. They are laid two hours apart."""
    receivers = read_sensors(sensors)
    _write(out, receivers, read_sets(sets, receivers.sites.ids, start))


def _write(out: Path, receivers: Receivers, chunks: Iterable[Array]) -> None:
    out.mkdir(parents=True, exist_ok=True)
    count = 0
    with recording_writer(out / "recording.parquet", receivers.sites.ids) as write:
        for frames in chunks:
            write(frames)
            count += len(frames)
    write_receivers(out / "receivers.csv", receivers)
    click.echo(f"Wrote {count:,} frames to {out}.")
