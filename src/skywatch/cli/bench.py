import contextlib
import math
import time
from pathlib import Path

import click
import msgspec

from skywatch.cli._paths import FOLDER
from skywatch.cli.simulate import route_option
from skywatch.testbed.bench import local
from skywatch.testbed.bench.plan import Plan
from skywatch.testbed.bench.report import Failure, Figures, figures
from skywatch.testbed.simulator.live import Route
from skywatch.testbed.simulator.saving import write_world
from skywatch.testbed.simulator.scenario import SCENARIOS, changed
from skywatch.testbed.simulator.simulation import Simulation

_DEFAULTS = ("duration_s=130", "quiet_s=40", "attack_s=40")
_ATTACKED_A_MINUTE = 0.01  # of the aircraft, so that a short run times enough alerts


@click.command()
@click.argument("scenario", type=click.Choice(list(SCENARIOS)), default="peak")
@click.option("--out", type=FOLDER, required=True, help="A new folder for the run's tables.")
@click.option(
    "--set", "changes", multiple=True, metavar="NAME=VALUE", help="As for `skywatch simulate`."
)
@click.option("--dir", "folder", type=FOLDER, help="A running cluster, in place of a new one.")
@route_option
@click.option("--start", type=float, help="The Unix time at which the load begins.")
@click.option(
    "--only",
    type=click.Choice(["load", "meter", "report"]),
    help="One step of a run that is spread over machines. Give every step the same --start.",
)
@click.option(
    "--part", type=(int, int), default=(0, 1), metavar="I N", help="Of the load, counting from 0."
)
@click.option(
    "--failed",
    type=(int, float),
    metavar="MACHINE SECONDS",
    help="Report on a failure that you caused: which machine, from 0, and when in the run.",
)
def command(
    scenario: str,
    out: Path,
    changes: tuple[str, ...],
    folder: Path | None,
    route: Route,
    start: float | None,
    only: str | None,
    part: tuple[int, int],
    failed: tuple[int, float] | None,
) -> None:
    """Load a cluster, and time each alert and each verdict all the way to the operator.

    Exits 1 if any answer was wrong. See docs/performance.md.
    """
    attacks = _ATTACKED_A_MINUTE * changed(SCENARIOS[scenario], changes).aircraft
    chosen = changed(SCENARIOS[scenario], [*_DEFAULTS, f"attacks_per_minute={attacks}", *changes])
    if chosen.quiet_s >= chosen.duration_s:
        raise click.UsageError("duration_s must be more than quiet_s, which is not measured")
    if only and (start is None or (folder is None and only != "report")):
        raise click.UsageError("--only needs --start, and --dir for any step but the report")
    if not 0 <= part[0] < part[1]:
        raise click.BadParameter("I must be from 0 to N - 1", param_hint="--part")
    with contextlib.ExitStack() as stack:
        if folder is None and only is None:
            write_world(out, Simulation(chosen))
            folder = stack.enter_context(local.new_cluster(out)).folder
        plan = Plan(chosen, out, start or math.ceil(time.time() + local.LEAD_S), route)
        if folder and only != "report":
            click.echo(f"The load starts at {plan.start:.0f}.", err=True)
            local.run_parts(plan, folder, None if only == "meter" else part, meter=only != "load")
    if only in (None, "report"):
        _report(out, figures(plan, Failure(*failed) if failed else None))


def _report(out: Path, found: Figures) -> None:
    (out / "report.json").write_bytes(msgspec.json.format(msgspec.json.encode(found)))
    periods = found.pop("periods")
    for name, value in found.items():
        click.echo(f"{name}: {_line(value)}")
    for period in periods:
        click.echo(_line(period))
    if any(found["wrong"].values()):
        raise click.ClickException("some answers were wrong")


def _line(value: object) -> str:
    if not isinstance(value, dict):
        return str(value)
    return "  ".join(
        f"{name}=({_line(item)})" if isinstance(item, dict) else f"{name}={item}"
        for name, item in value.items()
    )
