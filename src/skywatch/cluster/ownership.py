"""Keeps one cluster off another's data, which would pass for its own.

A data folder names its cluster in the name of an empty file, which needs no room and has nothing
to damage. The first release left none, so in its folders the registry has the last word.
"""

import contextlib
from pathlib import Path
from typing import Final

from skywatch.base.errors import InputError
from skywatch.base.private import sync
from skywatch.cluster.config import Config
from skywatch.cluster.registry import Registry

_PREFIX: Final = "cluster-id-"
_ADVICE: Final = "A new or restored cluster must start on empty disks"


def holds_files(data: Path) -> bool:
    return any(data.glob("*/*"))


def claim_data(config: Config) -> None:
    """Before any node starts."""
    own = _label_of(config)
    if not holds_files(own.parent):
        _label(config)
    elif not own.exists() and (config.labels_its_data or any(own.parent.glob(f"{_PREFIX}*"))):
        raise InputError(f"{own.parent} holds another cluster's data. {_ADVICE}")


def confirm_data(config: Config, registry: Registry) -> None:
    """Once storage has answered."""
    if registry.layout:
        if registry.layout.cluster_id != config.layout.cluster_id:
            raise InputError(f"the storage nodes hold another cluster's data. {_ADVICE}")
        _label(config)


def _label(config: Config) -> None:
    own = _label_of(config)
    with contextlib.suppress(OSError):  # a full disk stops no start
        own.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        for other in {*own.parent.glob(f"{_PREFIX}*")} - {own}:
            other.unlink()
        own.touch(0o600)
        sync(own, own.parent)


def _label_of(config: Config) -> Path:
    return config.folder / config.data / f"{_PREFIX}{config.layout.cluster_id}"
