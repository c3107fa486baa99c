import contextlib
import os
from collections.abc import Iterable
from pathlib import Path
from typing import TypeVar

import click
import numpy as np

from skywatch.cli._bulk import bulk_work
from skywatch.cli._paths import FOLDER
from skywatch.cli._progress import progress_bar
from skywatch.offline.files.overlap import in_background
from skywatch.offline.files.writer import recording_writer
from skywatch.testbed.simulator.live import Route, feed
from skywatch.testbed.simulator.saving import truth_writer, write_world
from skywatch.testbed.simulator.scenario import SCENARIOS, changed
from skywatch.testbed.simulator.simulation import START, Simulation

_T = TypeVar("_T")


@click.command()
@click.argument("scenario", type=click.Choice(list(SCENARIOS)), default="mixed")
@click.option(
    "--out",
    type=FOLDER,
    required=True,
    help="The folder for receivers.csv, operators.geojson, recording.parquet and truth/.",
)
@click.option("--seed", type=int, default=0, help="Of the traffic, attacks and faults.")
@click.option(
    "--set",
    "changes",
    multiple=True,
    metavar="NAME=VALUE",
    help="Change the scenario, as in duration_s=60 or fading_db=7.5. See docs/simulator.md.",
)
@click.option("--world-only", is_flag=True, help="Write only the two files that `up` needs.")
@click.option(
    "--feed",
    "addresses",
    multiple=True,
    metavar="HOST:PORT",
    help="Feed a cluster in real time, and write no recording. Give each of its feed addresses.",
)
@click.option(
    "--route",
    type=click.Choice(Route, case_sensitive=False),
    default="once",
    help="How each receiver feeds: on one connection, on two, or as `skywatch feed` does.",
)
@click.option("--start", type=float, help="The Unix time at which the run begins.")
@click.option(
    "--part",
    type=(int, int),
    default=(0, 1),
    metavar="I N",
    help="Only every Nth receiver from the Ith, counting from 0. Give all parts one --start.",
)
def command(
    scenario: str,
    out: Path,
    seed: int,
    changes: tuple[str, ...],
    world_only: bool,
    addresses: tuple[str, ...],
    route: Route,
    start: float | None,
    part: tuple[int, int],
) -> None:
    """Simulate aircraft, receivers and spoofing, into a recording or a live cluster."""
    if not 0 <= part[0] < part[1]:
        raise click.BadParameter("I must be from 0 to N - 1", param_hint="--part")
    if addresses and part[1] > 1 and start is None:
        raise click.UsageError("parts that feed one cluster need the same --start")
    chosen = changed(SCENARIOS[scenario], [f"seed={seed}", *changes])
    threads = 1 if addresses else len(os.sched_getaffinity(0))
    simulation = Simulation(chosen, START if start is None else start, part, threads)
    write_world(out, simulation)
    if addresses:
        _feed(simulation, out, addresses, start, route)
    elif not world_only:
        _record(simulation, out)


def _record(simulation: Simulation, out: Path) -> None:
    count = 0
    with (
        bulk_work(),
        recording_writer(out / "recording.parquet", simulation.ids) as record,
        truth_writer(out, simulation) as tell,
        in_background(record) as record_soon,
        in_background(tell) as tell_soon,
    ):
        for _, frames, messages in _with_bar(simulation, simulation):
            record_soon(frames)
            tell_soon(messages)
            count += len(frames)
    click.echo(f"Wrote {count:,} frames, with {len(simulation.episodes):,} attacks, to {out}")


def _feed(
    simulation: Simulation, out: Path, addresses: Iterable[str], start: float | None, route: Route
) -> None:
    written, dropped, latest_s = 0, 0, 0.0
    with truth_writer(out, simulation) as tell, contextlib.suppress(KeyboardInterrupt):
        for fed in _with_bar(feed(simulation, list(addresses), start, route), simulation):
            tell(fed.second.messages)
            written += len(fed.late_s)
            dropped += int(np.isnan(fed.written).sum())
            latest_s = fed.late_s.max(initial=latest_s)
    click.echo(
        f"Sent {written:,} frames, at worst {latest_s:.3f} s behind time, "
        f"and dropped {dropped:,} while not connected."
    )


def _with_bar(seconds: Iterable[_T], simulation: Simulation) -> Iterable[_T]:
    with progress_bar() as bar:
        yield from bar.track(seconds, simulation.scenario.duration_s, description="Simulating")
