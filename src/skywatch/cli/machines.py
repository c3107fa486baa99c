import asyncio
import functools
import shutil
import time
from collections.abc import Callable
from pathlib import Path
from typing import Final

import click

from skywatch.base.errors import InputError, SkywatchError
from skywatch.base.private import write_private
from skywatch.cli._authority import authority_key, authority_option, tls_of
from skywatch.cli._cluster import LocationType, MachineType, config_option
from skywatch.cli._paths import FOLDER
from skywatch.cluster import edits
from skywatch.cluster.access import access_of, commit, config_now, connect, current_registry
from skywatch.cluster.config import Config, Layout, Machine, Tls, load_config, tls_in
from skywatch.cluster.health import ClusterStatus
from skywatch.cluster.planning import changes, folders
from skywatch.cluster.planning.certificates import Authority
from skywatch.cluster.planning.datacenters import not_survived
from skywatch.cluster.supervision.control import read_status
from skywatch.live.ingest import draining

SOONEST_HEAL_S: Final = 10
_NO_SPARE = "some job or log is not known to have a spare elsewhere"
_LOOK_S: Final = 1.0

_machine_argument = click.argument("machine", type=MachineType(), metavar=MachineType.name)
_out_option = click.option("--out", type=FOLDER, required=True, help="The new machine's folder.")
_lose_option = click.option(
    "--lose-backlog",
    is_flag=True,
    help="Give up any receptions that the machine has read and not yet recorded.",
)


@click.group()
def command() -> None:
    """Add, replace, locate or remove a machine while the cluster runs."""


@command.command()
@_machine_argument
@config_option
@_out_option
@authority_option
def add(machine: Machine, config: Config, out: Path, authority: Path | None) -> None:
    """Add a machine. Once it runs it gets its share of replicas. `reshard` gives it scorers."""

    def change(old: Layout, new: Machine, status: ClusterStatus) -> Layout:
        return changes.with_machine(old, new, draining.unheard_machines(old, status))

    _enrol(machine, config, out, authority, change)


@command.command()
@_machine_argument
@config_option
@_out_option
@authority_option
@_lose_option
def replace(
    machine: Machine, config: Config, out: Path, authority: Path | None, lose_backlog: bool
) -> None:
    """Hand a dead machine's name and nodes to a new one. The old one must never start again."""
    change = functools.partial(draining.replacement, lose_backlog=lose_backlog)
    _enrol(machine, config, out, authority, change)


@command.command()
@click.argument("name")
@config_option
@_lose_option
def remove(name: str, config: Config, lose_backlog: bool) -> None:
    """Take a machine away for good, running or dead. Its nodes and replicas go to the others.

    Once it has begun, the cluster carries on with this even if the command is interrupted.
    """

    def begin() -> None:
        status = read_status(config)
        _want(config, lambda old: draining.removal(old, status, name, lose_backlog=lose_backlog))

    _require_another(config, name)
    patience = draining.Patience()
    while not patience.allows(begin):
        time.sleep(_LOOK_S)

    def watch(now: Layout, status: ClusterStatus) -> None:
        patience.allows(lambda: draining.require_heard(now, status, name))

    _wait_until(config, lambda now: name not in now.leavers, watch)
    click.echo(f"{name} is removed. `skywatch status` lists the addresses that are left.")


@command.command()
@config_option
def balance(config: Config) -> None:
    """Spread the replicas over the data centres and evenly over the machines, one at a time."""
    _want(config, changes.with_balance)
    _wait_until(config, lambda now: not now.balancing)
    click.echo("The replicas are spread evenly.")


@command.command()
@click.argument(
    "locations", nargs=-1, required=True, type=LocationType(), metavar=f"{LocationType.name}..."
)
@config_option
def locate(locations: list[tuple[str, str]], config: Config) -> None:
    """Say which data centre each machine is in, and spread the cluster over them."""
    if len(datacenters := dict(locations)) < len(locations):
        raise InputError("a machine is named twice")
    status = read_status(config)

    def change(old: Layout) -> Layout:
        return changes.with_datacenters(old, datacenters, draining.unheard_machines(old, status))

    layout = _want(config, change)
    for warning in not_survived(layout):
        click.echo(f"Warning: {warning}.", err=True)
    _wait_until(config, lambda now: not now.balancing)
    click.echo("The logs are spread. `skywatch status` passes once the archive is too.")


@command.command()
@config_option
@click.option(
    "--after", type=click.IntRange(SOONEST_HEAL_S), metavar="SECONDS", help="At first 600."
)
@click.option("--never", is_flag=True, help="Wait for dead machines, as during maintenance.")
def heal(config: Config, after: int | None, never: bool) -> None:
    """Show or set how long a machine may stay dead before the others take its work."""
    if after and never:
        raise click.UsageError("give --after or --never, not both")
    if after or never:
        commit(config, lambda now: edits.configure(now, heal_after_s=after))
    wait_s = current_registry(config).settings.heal_after_s
    click.echo(f"A dead machine is replaced after {wait_s:g} s." if wait_s else "Healing is off.")


@command.command()
@click.argument("name")
@config_option
@click.option("--wait", is_flag=True, help="Wait until it is, instead of failing.")
def safe(name: str, config: Config, wait: bool) -> None:
    """Succeed only if verdicts and alerts would go on without this machine, as in a restart."""
    config.layout.machine(name)
    while name not in (status := read_status(config)).safe_to_restart:
        hosts = {each.lodges_with for each in load_config(config.folder).layout.lodgers}
        lasts = name in hosts and not status.problems  # until machines are added
        cause = f"{name} holds most replicas" if lasts else [*status.problems, _NO_SPARE][0]
        if lasts or not wait:
            raise SkywatchError(f"without {name}, verdicts or alerts could stop now: {cause}")
        _say(f"Waiting: {cause}")
        time.sleep(_LOOK_S)
    click.echo(f"{name} may be restarted now.")
    others = "two other machines fail" if (status.may_fail or 0) > 1 else "another machine fails"
    click.echo(f"If it reboots and {others} meanwhile, verdicts wait for a repair.", err=True)


def _want(config: Config, change: Callable[[Layout], Layout]) -> Layout:
    return config_now(config, commit(config, lambda now: edits.rearrange(now, change))).layout


def _wait_until(
    config: Config,
    is_done: Callable[[Layout], bool],
    check: Callable[[Layout, ClusterStatus], None] = lambda _layout, _status: None,
) -> None:
    """Watch the controller at work."""

    async def watch() -> None:
        async with connect(config) as (store, registry):
            while not is_done((now := config_now(config, registry)).layout):
                store.links.learn(access_of(now))
                status = await asyncio.to_thread(read_status, config)
                check(now.layout, status)
                for problem in status.problems[:1]:
                    _say(f"Waiting: {problem}")
                await asyncio.sleep(_LOOK_S)
                await registry.confirm()

    asyncio.run(watch())


@functools.lru_cache(1)  # so that a long wait is announced once
def _say(step: str) -> None:
    click.echo(step, err=True)


def _require_another(config: Config, name: str) -> Tls:
    tls = tls_of(config)
    if name == config.machine:
        raise InputError(f"run this on a machine other than {name}")
    return tls


def _enrol(
    machine: Machine,
    config: Config,
    out: Path,
    key: Path | None,
    change: Callable[[Layout, Machine, ClusterStatus], Layout],
) -> None:
    """The key is written first, and kept from when the cluster may list it. So a rerun finishes."""
    tls, new = _require_another(config, machine.name), tls_in(out)
    authority = Authority.read(tls, authority_key(config, key))
    may_be_listed = is_rerun = folders.holds_only_credentials(out)
    status = read_status(config)

    def enrolled(old: Layout) -> Layout:
        nonlocal may_be_listed
        owners = [each for each in old.known_machines if key_id in old.keys.get(each.name, ())]
        if any(each.name != machine.name for each in owners):
            raise InputError(f"{out} holds the key of {owners[0].name}")
        begun = changes.staying(old) if is_rerun and not old.keys else owners
        if (machine.name, machine.host, machine.port) in {(m.name, m.host, m.port) for m in begun}:
            return old
        keys = {machine.name: [key_id]} if old.keys else {}
        layout = changes.with_keys(change(old, machine, status), keys)
        may_be_listed = True
        return layout

    try:  # all but the layout first, so that a folder that cannot be written changes nothing
        key_id = authority.enrol(machine, new, keep_key=is_rerun)
        for own, copy in (tls.ca, new.ca), (tls.passwords_file, new.passwords_file):
            if own.exists():
                write_private(copy, own.read_bytes())
        if config.seed_model:
            folders.copy_model(config.seed_model, out)
        layout = _want(config, enrolled)
    except BaseException:
        if may_be_listed:
            click.echo(f"The change may have been made. Keep {out}, and run this again.", err=True)
        else:
            for written in out.glob("*"):
                shutil.rmtree(written)
        raise
    click.echo(folders.next_step(folders.machine_folder(out, layout, machine, config.password)))
