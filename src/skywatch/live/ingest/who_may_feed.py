"""An ingest node's copy of who may feed, with which it starts if no storage server answers.

The copy may be old, as is the registry of a node that is cut off. So the node refuses no UUID by
it, and learns of revocations before it commits anything. It has no site and no secret.
"""

import asyncio
import contextlib
from pathlib import Path
from typing import Final, NamedTuple, Self

import zstandard
from msgspec.structs import replace

from skywatch.base.errors import FormatError
from skywatch.base.packing import pack, unpack
from skywatch.base.private import write_private
from skywatch.cluster import logs
from skywatch.cluster.access import StoredRegistry
from skywatch.cluster.registry import Change
from skywatch.storage.log import Ledger, Store

FORMAT: Final = "who-may-feed/1"
PATIENCE_S: Final = 2.0
"""For storage, at a start."""

_SAVE_EVERY_S = 1.0


class _Copy(NamedTuple):
    cluster_id: str
    changes: list[Change]  # one for each entry of the ledger, so that it can be followed from there


class RememberedRegistry(StoredRegistry):
    def __init__(self, store: Store, folder: Path, cluster_id: str) -> None:
        super().__init__(Ledger(logs.REGISTRY, []))  # opening the real one needs a server
        self._store, self._file = store, folder / "who-may-feed"
        self._copy = _Copy(cluster_id, [])
        self.is_first_start = False  # on this disk
        self.on_change(lambda change: self._copy.changes.append(_about_feeders(change)))

    @classmethod
    async def recall(cls, store: Store, folder: Path, cluster_id: str) -> Self:
        """Load what any storage node has, and then what the copy has beyond that."""
        registry = cls(store, folder, cluster_id)
        changes = registry._load()
        registry.is_first_start = not changes
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(PATIENCE_S if changes else None):
                await registry._open_ledger()
                await registry.read_through(max(await registry._ledger.last_hint(), 1))
        for change in changes[registry.version :]:
            registry.apply(change)
        return registry

    async def follow(self) -> None:
        """It keeps the copy up to date too."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_copy())
            await self._open_ledger()
            await super().follow()

    async def confirm(self) -> None:
        await self._open_ledger()
        await super().confirm()

    async def _open_ledger(self) -> None:
        self._ledger = await self._store.ledger(logs.REGISTRY)

    def _load(self) -> list[Change]:
        with contextlib.suppress(OSError, zstandard.ZstdError, FormatError):
            stream = zstandard.ZstdDecompressor().decompressobj()
            copy = unpack(FORMAT, stream.decompress(self._file.read_bytes()), _Copy)
            if stream.eof and copy.cluster_id == self._copy.cluster_id:
                return copy.changes
        return []

    async def _keep_copy(self) -> None:
        saved = 0
        while True:
            if (version := self.version) > saved:
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(self._save, pack(FORMAT, self._copy))
                    saved = version
            await asyncio.sleep(_SAVE_EVERY_S)

    def _save(self, data: bytes) -> None:
        write_private(self._file, zstandard.ZstdCompressor(-1, write_checksum=True).compress(data))


def _about_feeders(change: Change) -> Change:
    rows = {row: replace(it, lat=0.0, lon=0.0, alt_m=0.0) for row, it in change.receivers.items()}
    return Change(
        receivers=rows,
        hubs=change.hubs,
        layout=change.layout,
        ever_enrolled=change.ever_enrolled,
        owners=change.owners,
        author=change.author,
    )
