"""Creates the folder that a cluster, or one machine of it, runs from."""

import contextlib
import secrets
import shutil
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from skywatch.base.errors import InputError
from skywatch.base.packing import pack, unpack
from skywatch.base.private import sync, write_private
from skywatch.cluster.backups.restore import WAITING
from skywatch.cluster.config import (
    AUTHORITY_KEY,
    CONFIG_FILE,
    LOCK_FILE,
    LODGERS,
    LOOPBACK,
    SEED_MODEL,
    Config,
    Layout,
    Machine,
    load_config,
    tls_in,
)
from skywatch.cluster.planning.certificates import Authority
from skywatch.cluster.planning.plan import plan
from skywatch.cluster.planning.ports import free_block, span_of
from skywatch.cluster.planning.storing import FEWEST_MACHINES
from skywatch.cluster.registry import FORMAT, Change, Registry

_SEED_FILE: Final = "first-registry.bin"
_UNFINISHED_FILE: Final = "unfinished-init"


def local_folder(
    folder: Path, receivers: int, machines: int | None = None, datacenters: int | None = None
) -> Config:
    """The folder of `up`, laid out with this many machines and data centres if it is new."""
    if not (folder / CONFIG_FILE).exists():
        if (folder / WAITING).exists():
            raise InputError(f"a restore into {folder} did not finish: delete it and restore again")
        whole_folder(folder, plan(local_machines(machines, datacenters), receivers))
    config = load_config(folder)
    if config.machine:
        raise InputError(f"{folder} is one machine of a cluster: start it with `skywatch serve`")
    has = len(config.layout.machines), len(config.layout.datacenters)
    if (machines or has[0], datacenters or has[1]) != has:
        raise InputError(
            f"{folder} was made with {has[0]} machines and {has[1]} data centres, which `up` "
            "cannot change: leave those options out, or use a new folder"
        )
    return config


def local_machines(count: int | None = None, datacenters: int | None = None) -> list[Machine]:
    port = free_block(span_of(count := count or max(datacenters or 0, FEWEST_MACHINES)))
    if datacenters and datacenters > count:
        raise InputError(f"{count} machines cannot be in {datacenters} data centres")
    return [
        Machine(f"m{n + 1}", LOOPBACK, port, f"dc{n % datacenters + 1}" if datacenters else None)
        for n in range(count)
    ]


def whole_folder(folder: Path, layout: Layout) -> None:
    Config(folder=folder, layout=layout, password=new_password(), labels_its_data=True).save()


def spread_folders(parent: Path, layout: Layout, seed: Change | None) -> Sequence[Config]:
    """One folder for each machine of a new cluster, and beside them its authority's key."""
    _require_no_key(parent)
    password, authority = new_password(), Authority.create(layout.cluster_id)
    authority.save_key(parent / AUTHORITY_KEY)
    keys = {m.name: [authority.enrol(m, tls_in(_folder_of(m, parent)))] for m in layout.machines}
    layout, configs = replace(layout, keys=keys), []
    for machine in layout.machines:
        folder = _folder_of(machine, parent)
        if seed and not machine.lodges_with:
            write_private(folder / _SEED_FILE, pack(FORMAT, replace(seed, layout=layout)))
        configs.append(machine_folder(folder, layout, machine, password))
    return [config for config in configs if not config.own_machine.lodges_with]


def _folder_of(machine: Machine, parent: Path) -> Path:
    within = parent / machine.lodges_with / LODGERS if machine.lodges_with else parent
    return within / machine.name


@contextlib.contextmanager
def starting_afresh(parent: Path, machines: Sequence[Machine]) -> Iterator[None]:
    """For writing a new cluster's folders. What an interrupted attempt left is deleted first."""
    note = parent / _UNFINISHED_FILE
    if note.exists():
        left = [parent / name for name in note.read_text().splitlines()]
        if served := [folder for folder in left if (folder / LOCK_FILE).exists()]:
            raise InputError(f"{served[0]} has been served, so it is not written again")
        for folder in filter(Path.exists, left):
            shutil.rmtree(folder)
        (parent / AUTHORITY_KEY).unlink(missing_ok=True)
        note.unlink()
    for machine in machines:
        require_empty(parent / machine.name)
    _require_no_key(parent)
    write_private(note, "\n".join(machine.name for machine in machines).encode())
    yield
    note.unlink()
    sync(parent)


def _require_no_key(parent: Path) -> None:
    if (parent / AUTHORITY_KEY).exists():
        raise InputError(f"{parent / AUTHORITY_KEY} is another cluster's: move it away first")


def machine_folder(folder: Path, layout: Layout, machine: Machine, password: str) -> Config:
    """For a machine whose credentials are there already."""
    config = Config(
        labels_its_data=True,
        has_begun=layout.version > 1,
        folder=folder,
        layout=layout,
        password=password,
        machine=machine.name,
        listen=machine.host,
    )
    config.save()
    return config


def keep_the_key(parent: Path) -> str:
    return (
        f"Keep {parent / AUTHORITY_KEY} safe, and off the machines. "
        "Only adding a machine and rotating credentials need it."
    )


def first_registry(config: Config, registry: Registry) -> Change:
    """What a new cluster's registry begins with. Whichever machine is first commits it."""
    path = config.folder / _SEED_FILE
    if registry.version or not path.exists():
        return Change()
    return unpack(FORMAT, path.read_bytes(), Change)


def forget_first_registry(folder: Path) -> None:
    """Committed again, it would undo every revocation, and reuse the numbers of alerts."""
    with contextlib.suppress(OSError):  # a disk that has failed stops no start
        (folder / _SEED_FILE).unlink()


def copy_model(model: Path, folder: Path) -> None:
    """Keep a copy, so that a restart does not depend on the original."""
    write_private(folder / SEED_MODEL, (model / SEED_MODEL.name).read_bytes())


def require_empty(folder: Path) -> None:
    if folder.exists() and any(folder.iterdir()):
        raise InputError(f"{folder} is not empty")


def holds_only_credentials(folder: Path) -> bool:
    """As an interrupted `machines add` leaves it. Raises InputError if it holds anything else."""
    key = tls_in(folder).key
    parts = {key.parent, folder / SEED_MODEL.parent}
    if not key.exists() or not parts.issuperset(folder.iterdir()):
        require_empty(folder)
    return key.exists()


def new_password() -> str:
    return secrets.token_hex(32)


def next_step(config: Config) -> str:
    host = config.own_machine.host
    return f"Copy {config.folder} to {host}, and there run: skywatch serve --dir {config.folder}"
