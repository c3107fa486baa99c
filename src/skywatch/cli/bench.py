import contextlib
import math
import time
from pathlib import Path

import click
import msgspec

from skywatch.cli._paths import FOLDER
from skywatch.cluster.config import load_config
from skywatch.testbed.bench import load, local
from skywatch.testbed.bench.faults import USUAL_S, Fault, Harm
from skywatch.testbed.bench.plan import Plan
from skywatch.testbed.bench.report import Failure, figures
from skywatch.testbed.bench.spreads import Figures
from skywatch.testbed.bench.watcher import run_watcher
from skywatch.testbed.simulator.live import Route
from skywatch.testbed.simulator.saving import write_world
from skywatch.testbed.simulator.scenario import SCENARIOS, Scenario, changed, scaled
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
@click.option(
    "--scale",
    type=click.FloatRange(0, 1, min_open=True),
    default=1.0,
    help="Run this share of the scenario's receivers, aircraft, hubs, operators and streams.",
)
@click.option(
    "--route",
    type=click.Choice(Route, case_sensitive=False),
    help="As for `skywatch simulate`. By default once, or twice in `world`.",
)
@click.option(
    "--fault", "harm", type=click.Choice([*map(str, Harm)]), help="See docs/performance.md."
)
@click.option("--fault-s", type=click.IntRange(1), help="How long it lasts, if not as usual.")
@click.option(
    "--fault-after", type=click.IntRange(0), default=20, help="Seconds from the end of quiet_s."
)
@click.option(
    "--machines", type=click.IntRange(3), help="Of the new cluster, as for `skywatch up`."
)
@click.option(
    "--near",
    is_flag=True,
    help="For a network that cannot carry the load: `--only meter` then feeds its own machine.",
)
@click.option("--start", type=float, help="The Unix time at which the load begins.")
@click.option(
    "--only",
    type=click.Choice(["load", "meter", "status", "report"]),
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
    scale: float,
    route: Route | None,
    harm: str | None,
    fault_s: int | None,
    fault_after: int,
    machines: int | None,
    near: bool,
    start: float | None,
    only: str | None,
    part: tuple[int, int],
    failed: tuple[int, float] | None,
) -> None:
    """Load a cluster, and time each alert and each verdict all the way to the operator.

    Exits 1 if any answer was wrong. See docs/performance.md.
    """
    if fault_s and not harm:
        raise click.UsageError("--fault-s needs --fault")
    fault = Fault(Harm(harm), fault_s or USUAL_S[Harm(harm)], fault_after) if harm else None
    chosen = _scenario(scaled(SCENARIOS[scenario], scale), changes, fault)
    route = route or (Route.TWICE if scenario == "world" else Route.ONCE)
    options = [f"--machines={machines}"] if machines else []
    if scenario == "world" or harm == Harm.CUT_OFF:
        options.append("--datacenters=3")
    if only and (start is None or (folder is None and only != "report")):
        raise click.UsageError("--only needs --start, and --dir for any step but the report")
    if not 0 <= part[0] < part[1]:
        raise click.BadParameter("I must be from 0 to N - 1", param_hint="--part")
    with contextlib.ExitStack() as stack:
        if only not in ("status", "report"):
            load.warm()
        if folder is None and only is None:
            write_world(out, Simulation(chosen))
            folder = stack.enter_context(local.new_cluster(out, *options)).folder
        lead_s = local.LEAD_S + chosen.receivers / local.RECEIVERS_A_SECOND
        plan = Plan(chosen, out, start or math.ceil(time.time() + lead_s), route, fault, near)
        if folder and only == "status":
            run_watcher(plan, load_config(folder))
        elif folder and only != "report":
            click.echo(f"The load starts at {plan.start:.0f}.", err=True)
            local.run_parts(plan, folder, None if only == "meter" else part, meter=only != "load")
    if only in (None, "report"):
        _report(out, figures(plan, Failure(*failed) if failed else None))


def _scenario(base: Scenario, changes: tuple[str, ...], fault: Fault | None) -> Scenario:
    asked = changed(base, [*_DEFAULTS, *changes])
    usual = [*_DEFAULTS, f"attacks_per_minute={_ATTACKED_A_MINUTE * asked.aircraft}"]
    if fault:
        usual.append(f"duration_s={fault.run_s(asked)}")
    chosen = changed(base, [*usual, *changes])
    if chosen.quiet_s >= chosen.duration_s:
        raise click.UsageError("duration_s must be more than quiet_s, which is not measured")
    if fault and chosen.quiet_s + fault.after_s + fault.lasts_s >= chosen.duration_s:
        raise click.UsageError("the run would end before the repair; raise duration_s")
    return fault.staged(chosen) if fault else chosen


def _report(out: Path, found: Figures) -> None:
    (out / "report.json").write_bytes(msgspec.json.format(msgspec.json.encode(found)))
    periods, spans = found.pop("periods"), found.pop("where_the_time_went")
    for name, value in found.items():
        click.echo(f"{name}: {_line(value)}")
    for period in periods:
        click.echo(_line(period))
    for span, tables in spans.items():
        for table, rows in tables.items():
            for name, row in rows.items():
                click.echo(f"{span}, {table}, {name}: {_line(row)}")
    if any(found["wrong"].values()):
        raise click.ClickException("some answers were wrong")


def _line(value: object) -> str:
    if not isinstance(value, dict):
        return str(value)
    return "  ".join(
        f"{name}=({_line(item)})" if isinstance(item, dict) else f"{name}={item}"
        for name, item in value.items()
    )
