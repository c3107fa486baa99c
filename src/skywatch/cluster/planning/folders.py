"""Creates the folder that a cluster, or one machine of it, runs from."""

import secrets
from collections.abc import Sequence
from pathlib import Path
from typing import Final

from skywatch.base.errors import InputError
from skywatch.base.packing import pack, unpack
from skywatch.base.private import write_private
from skywatch.cluster.backups.restore import WAITING
from skywatch.cluster.config import (
    CONFIG_FILE,
    LOOPBACK,
    SEED_MODEL,
    Config,
    Layout,
    Machine,
    load_config,
)
from skywatch.cluster.planning.certificates import Authority
from skywatch.cluster.planning.plan import plan
from skywatch.cluster.planning.ports import free_block
from skywatch.cluster.registry import FORMAT, Change, Registry

_SEED_FILE: Final = "first-registry.bin"


def local_folder(folder: Path, receivers: int) -> Config:
    """The folder of `up`, laid out if it is new."""
    if not (folder / CONFIG_FILE).exists():
        if (folder / WAITING).exists():
            raise InputError(f"a restore into {folder} did not finish: delete it and restore again")
        whole_folder(folder, plan(local_machines(), receivers))
    config = load_config(folder)
    if config.machine:
        raise InputError(f"{folder} is one machine of a cluster: start it with `skywatch serve`")
    return config


def local_machines() -> list[Machine]:
    port = free_block()
    return [Machine(name, LOOPBACK, port) for name in ("m1", "m2", "m3")]


def whole_folder(folder: Path, layout: Layout) -> None:
    Config(folder=folder, layout=layout, password=_new_password()).save()


def spread_folders(parent: Path, layout: Layout, seed: Change | None) -> Sequence[Config]:
    """One folder for each machine of a new cluster."""
    password, authority = _new_password(), Authority.create(layout.cluster_id)
    configs = []
    for machine in layout.machines:
        folder = parent / machine.name
        if seed:
            write_private(folder / _SEED_FILE, pack(FORMAT, seed))
        configs.append(machine_folder(folder, layout, machine, password, authority))
    return configs


def machine_folder(
    folder: Path, layout: Layout, machine: Machine, password: str, authority: Authority
) -> Config:
    config = Config(
        folder=folder, layout=layout, password=password, machine=machine.name, listen=machine.host
    )
    assert config.tls
    authority.enrol(machine, config.tls)
    config.save()
    return config


def first_registry(config: Config, registry: Registry) -> Change:
    """What a new cluster's registry begins with. Whichever machine is first commits it."""
    path = config.folder / _SEED_FILE
    if registry.version or not path.exists():
        return Change()
    return unpack(FORMAT, path.read_bytes(), Change)


def copy_model(model: Path, folder: Path) -> None:
    """Keep a copy, so that a restart does not depend on the original."""
    write_private(folder / SEED_MODEL, (model / SEED_MODEL.name).read_bytes())


def require_empty(folder: Path) -> None:
    if folder.exists() and any(folder.iterdir()):
        raise InputError(f"{folder} is not empty")


def _new_password() -> str:
    return secrets.token_hex(32)


def next_step(config: Config) -> str:
    host = config.own_machine.host
    return f"Copy {config.folder} to {host}, and there run: skywatch serve --dir {config.folder}"
