"""Data centres on machines of their own: `python -m tests.faults.remote --help`.

Whoever runs this cuts the power and the links. README.md gives the steps.
"""

import asyncio
import os
import signal
import threading
import time
from dataclasses import replace

import click
import msgspec

from skywatch.base import edition
from skywatch.cluster.config import Role, load_config
from skywatch.cluster.supervision.compiling import run_compile_jobs
from skywatch.cluster.supervision.control import read_status, recorded_pids
from tests.faults import rig
from tests.faults.__main__ import cluster_option, out_option, seed_option, world_option
from tests.faults.record import Fault, append
from tests.faults.rolling import build_next
from tests.support.cluster import SKYWATCH, Cluster, is_gone, skywatch, wait_until

_CRASHES = "loses-power", "loses-disks", "is-healed"
_CUTS = "is-cut-off", "cannot-send", "cannot-hear"
_LOOKS = "looks.jsonl"
_NOTICED_S = 3  # after which `status` must fail
_UPGRADE_S = 1800


class Look(msgspec.Struct):
    """What `status` said."""

    asked: float
    answered: float
    problems: list[str]


@click.group()
def main():
    """Check a cluster that runs on other machines."""


@main.command()
@click.argument("machines", nargs=-1, required=True, metavar="NAME=HOST@DATACENTER...")
@out_option
@world_option("peak")
@seed_option
def plan(machines, out, world, seed):
    """Write each machine's folder."""
    receivers, operators = rig.write_inputs(out / "world", replace(rig.WORLDS[world], seed=seed))
    inputs = "--receivers", receivers, "--operators", operators
    skywatch("init", *machines, "--out", out / "fleet", *inputs)


@main.command()
@out_option
@cluster_option
@world_option("peak")
@seed_option
@click.option("--webhook-port", default=8099)
def listen(out, cluster, world, seed, webhook_port):
    """Be the operators, and an administrator who keeps asking a spared machine for `status`.

    Start the feeders once it says so. After them, end it with SIGTERM.
    """
    stopped = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stopped.set())
    config, scenario = load_config(cluster), replace(rig.WORLDS[world], seed=seed)

    def look():
        while True:
            asked, status = time.time(), read_status(config)
            append(out / _LOOKS, Look(asked, time.time(), status.problems))
            time.sleep(2)

    rig.write_inputs(out, scenario)
    threading.Thread(target=look, daemon=True).start()
    with rig.load(out, scenario, Cluster(cluster), None, webhook_port):
        click.echo("listening")
        stopped.wait()


@main.command()
@click.argument("harm", type=click.Choice([*_CRASHES, *_CUTS, "freezes", "is-upgraded"]))
@click.argument("place")
@click.argument("began", type=float)
@click.argument("ended", type=float)
@out_option
@cluster_option
def note(harm, place, began, ended, out, cluster):
    """After `listen`, record what was done to a data centre, a machine, or `all`, and when."""
    layout = load_config(cluster).layout
    machines = {m.name for m in layout.machines if place in (m.name, m.datacenter, "all")}
    if not machines:
        raise click.BadParameter(f"the cluster has no {place}")

    def addresses(role, port):
        nodes = (each for each in layout.with_role(role) if each.ports)
        return [layout.address(each, port) for each in nodes if each.machine in machines]

    feeds = addresses(Role.INGEST, "feed")
    gateways = [f"https://{each}" for each in addresses(Role.GATEWAY, "api")]
    looks = msgspec.json.Decoder(Look).decode_lines((out / _LOOKS).read_bytes())
    passed = [look for look in looks if not look.problems]
    fault = Fault(f"{place}-{harm}", began, ended, sick=feeds, datacenter=True)
    fault.ready = min((look.answered for look in passed if look.asked > ended), default=None)
    fault.recovered = fault.ready is not None
    if harm not in ("is-healed", "is-upgraded"):
        fault.absent = [(began, ended)]
        fault.called_ready = any(began + _NOTICED_S < look.asked < ended for look in passed)
    if harm in _CUTS:
        fault.cut_off = gateways
    elif harm != "is-upgraded":
        fault.hushed = gateways
    if harm in _CRASHES:
        fault.crashed = [(feed, began) for feed in feeds]
    append(out / "faults.jsonl", fault)


@main.command()
@out_option
def build(out):
    """Make and compile the test build. After an upgrade, `check` needs PYTHONPATH=OUT/next."""
    build_next(out)
    asyncio.run(run_compile_jobs(out, click.echo))


@main.command()
@out_option
@cluster_option
def upgrade(out, cluster):
    """Run on all machines at once. In the layout's order, each goes on to serve the test build."""
    config = load_config(cluster)
    names = [machine.name for machine in config.layout.machines]

    def is_due():
        time.sleep(1)
        status = read_status(config)
        done = {each.name for each in status.machines if each.edition > edition.SUPPORTED[-1]}
        return status.ready and done >= {*names[: names.index(config.machine)]}

    wait_until(is_due, _UPGRADE_S)
    click.echo(f"stopping at {time.time():.1f}")
    os.kill(supervisor := recorded_pids(cluster)["supervisor"], signal.SIGTERM)
    wait_until(lambda: is_gone(supervisor))
    os.environ["PYTHONPATH"] = str(out / "next")
    os.execv(SKYWATCH[0], [*SKYWATCH, "serve", "--dir", str(cluster)])


if __name__ == "__main__":
    main()
