from collections.abc import Callable
from pathlib import Path

import click

from skywatch.base.errors import InputError
from skywatch.cli._cluster import MachineType, config_option
from skywatch.cli._paths import FOLDER
from skywatch.cluster import edits
from skywatch.cluster.access import commit
from skywatch.cluster.config import Config, Layout, Machine
from skywatch.cluster.planning import folders, plan
from skywatch.cluster.planning.certificates import Authority

_machine_argument = click.argument("machine", type=MachineType(), metavar=MachineType.name)
_out_option = click.option("--out", type=FOLDER, required=True, help="The new machine's folder.")


@click.group()
def command() -> None:
    """Add or replace a machine while the cluster runs."""


@command.command()
@_machine_argument
@config_option
@_out_option
def add(machine: Machine, config: Config, out: Path) -> None:
    """Add a machine that stores, ingests and serves. `reshard` then gives it scorers."""
    _enrol(machine, config, out, plan.with_machine)


@command.command()
@_machine_argument
@config_option
@_out_option
def replace(machine: Machine, config: Config, out: Path) -> None:
    """Hand a dead machine's name and nodes to a new one. The old one must never start again."""
    if machine.name == config.machine:
        raise InputError(f"run this on a machine other than {machine.name}")
    _enrol(machine, config, out, plan.with_replacement)


def _enrol(
    machine: Machine, config: Config, out: Path, change: Callable[[Layout, Machine], Layout]
) -> None:
    if config.tls is None:
        raise InputError("a cluster made by `up` stays on one machine: see `skywatch init`")
    folders.require_empty(out)
    authority = Authority.read(config.tls)
    registry = commit(config, lambda now: edits.rearrange(now, lambda old: change(old, machine)))
    assert registry.layout
    new = folders.machine_folder(out, registry.layout, machine, config.password, authority)
    if config.seed_model:
        folders.copy_model(config.seed_model, out)
    click.echo(folders.next_step(new))
