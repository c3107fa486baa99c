"""Reads a segment's files from whichever folder has them sound, or from the object store.

Two folders' copies of a segment need not have the same bytes: one may be thinned, or two archivers
may each have written it. So the files that are read together all belong to one manifest.
"""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Sequence
from functools import partial
from itertools import product
from typing import Final, Self, TypeAlias, TypeVar

from skywatch.base.errors import FormatError, SkywatchError
from skywatch.cluster.access import StoredRegistry, config_now
from skywatch.cluster.config import Config, Layout, NodeSpec, Role
from skywatch.cluster.logs import REGISTRY
from skywatch.cluster.node import Node
from skywatch.cluster.registry import Registry
from skywatch.history.archive.bucket import Bucket, Version, in_thread
from skywatch.history.archive.catalogue import Segment
from skywatch.history.archive.folder import MANIFEST, Folder
from skywatch.history.archive.manifest import (
    File,
    Manifest,
    Part,
    decode_manifest,
    encode_manifest,
)
from skywatch.history.archive.placement import COPIES, ranked
from skywatch.history.archive.s3 import StoreError
from skywatch.history.archive.shelf import Shelf
from skywatch.history.archive.transfer import LONGEST_SILENCE_S, MOST_CHUNKS, Pace, Remote
from skywatch.storage.log import Bus, Store

_FILES_AT_ONCE: Final = MOST_CHUNKS + 4  # some are being checked and synced
_PAUSE_S: Final = 1.0
_T = TypeVar("_T")

Fetched: TypeAlias = tuple[Part, dict[str, bytes]]
"""A part, and some of its files by table."""


_Read: TypeAlias = Callable[[str], Awaitable[bytes]]
"""Reads a file of one copy of a segment, or gives no bytes."""


class Unavailable(SkywatchError):
    def __init__(self, name: str, also: str = "") -> None:
        super().__init__(f"no archiver within reach has a sound copy of segment {name}{also}")


class Sources:
    def __init__(
        self,
        bus: Bus,
        folders: Sequence[Folder],
        archivers: Callable[[], Sequence[NodeSpec]],
        places: Callable[[], dict[str, str]] = dict,
        patience_s: float = 1.0,
        bucket: Callable[[], Awaitable[Bucket | None]] = lambda: asyncio.sleep(0),
        doubt: Callable[[str, int], int] = lambda _archiver, _segment: 0,
        insists: bool = False,
    ) -> None:
        """`doubt` ranks archivers by how unlikely they are to give a segment.

        One that `insists` waits for silent archivers. It is for commands, which have no next try.
        """
        self._doubt, self._insists = doubt, insists
        self._bus, self._folders, self._archivers = bus, folders, archivers
        self._places, self._patience_s, self._bucket = places, patience_s, bucket
        self._remotes: dict[tuple[str, str], Remote] = {}
        self._files = asyncio.Semaphore(_FILES_AT_ONCE)

    @classmethod
    def of_cluster(
        cls,
        config: Config,
        store: Store,
        registry: Registry | None = None,
        *,
        insists: bool = False,
    ) -> Self:
        """It follows the registry's layout, since copies move as machines come and go.

        With no registry, the object store is looked up whenever a segment is missed.
        """

        def layout() -> Layout:
            return (config_now(config, registry) if registry else config).layout

        def others() -> list[NodeSpec]:
            return layout().with_role(Role.ARCHIVER) if config.machine else []

        local = (
            n for n in layout().with_role(Role.ARCHIVER) if config.machine in (None, n.machine)
        )
        folders = [Folder(path) for path in map(config.data_dir, local) if path]
        own: StoredRegistry | None = None

        async def bucket() -> Bucket | None:
            nonlocal own
            if not (current := registry):
                ledger = await store.ledger(REGISTRY)
                current = own = own or StoredRegistry(ledger)
                await own.read_through(await ledger.last_hint())
            place = current.settings.object_store
            return Bucket.at(place, config.layout.cluster_id) if place else None

        return cls(
            store.bus, folders, others, lambda: layout().places, bucket=bucket, insists=insists
        )

    @classmethod
    def of_archiver(
        cls,
        node: Node,
        folder: Folder,
        bucket: Callable[[], Bucket | None],
        patience_s: float,
        doubt: Callable[[str, int], int],
    ) -> Self:
        def others() -> list[NodeSpec]:
            archivers = node.newest_layout.with_role(Role.ARCHIVER)
            return [each for each in archivers if each.name != node.name]

        return cls(
            node.store.bus,
            [folder],
            others,
            lambda: node.newest_layout.places,
            patience_s,
            lambda: asyncio.sleep(0, bucket()),
            doubt,
        )

    def remote(self, archiver: NodeSpec) -> Remote:
        key = archiver.name, archiver.machine
        if key not in self._remotes:
            self._remotes[key] = Remote(self._bus, archiver, self._patience_s)
        return self._remotes[key]

    async def manifest(self, segment: Segment) -> Manifest:
        return await self._with_manifest(segment, lambda manifest, _: asyncio.sleep(0, manifest))

    async def file(self, segment: Segment, file: File) -> bytes:
        return await self._read(segment, file, [])

    async def fetch(
        self,
        segment: Segment,
        tables_of: Callable[[Part], Iterable[str]],
        is_useless: Callable[[Fetched], bool] | None = None,
    ) -> list[Fetched]:
        """The parts that have any of the tables wanted of them, with those tables' files.

        A part is left out as soon as the files that have come show that it `is_useless`.
        """

        async def fetch_all(manifest: Manifest, first: list[_Read]) -> list[Fetched]:
            async def read(file: File) -> bytes:
                async with self._files:
                    return await self._read(segment, file, first)

            async def fetch_part(part: Part) -> Fetched:
                files = {}
                for table in filter(part.files.__contains__, tables_of(part)):
                    files[table] = await read(part.files[table])
                    if is_useless is not None and await asyncio.to_thread(
                        is_useless, (part, files)
                    ):
                        return part, {}
                return part, files

            return [each for each in await _all(map(fetch_part, manifest.parts)) if each[1]]

        return await self._with_manifest(segment, fetch_all)

    async def copy(
        self, segment: Segment, shelf: Shelf, *, whole: bool = False, pace: Pace | None = None
    ) -> int:
        """Put a segment safely on the shelf. Returns its size. `whole` is not thinned."""
        thread = in_thread if isinstance(shelf, Bucket) else asyncio.to_thread

        async def copy_all(manifest: Manifest, first: list[_Read]) -> int:
            async def stage(file: File) -> None:
                async with self._files:
                    if not await thread(draft.has_staged, file):
                        data = await self._read(segment, file, first, pace)
                        await thread(draft.stage, {file.name: data})

            if whole and manifest.thinned:
                raise Unavailable(segment.name)
            draft = await thread(shelf.draft, shelf.name_of(segment))
            try:
                await _all(map(stage, manifest.files))
                await thread(draft.finish, encode_manifest(manifest))
            except SkywatchError:
                await thread(draft.abandon)
                raise
            return sum(file.size for file in manifest.files)

        return await self._with_manifest(segment, copy_all)

    async def remains(self, segment: Segment) -> tuple[list[Manifest], dict[File, bytes]]:
        """Every manifest within reach, and those of their files that have a sound copy."""
        manifests, sound, failures = [], dict[File, bytes](), list[StoreError]()
        readers = [read async for read, _ in self._readers(segment, failures)]
        if bucket := await self._bucket():  # a version that lacks a file is no reader
            for folder in await in_thread(bucket.files, bucket.name_of(segment)):
                readers.append(partial(in_thread, bucket.get, folder))
        for read in readers:
            with contextlib.suppress(FormatError):
                if (manifest := decode_manifest(await read(MANIFEST))).fits(segment.ends):
                    manifests.append(manifest)
        for file, read in product({file for each in manifests for file in each.files}, readers):
            if file not in sound and file.matches(data := await read(file.name)):
                sound[file] = data
        return manifests, sound

    async def _with_manifest(
        self, segment: Segment, work: Callable[[Manifest, list[_Read]], Awaitable[_T]]
    ) -> _T:
        """`work` is also told where to try first, if that is the store."""
        tried, failures = [], list[StoreError]()
        async with contextlib.aclosing(self._readers(segment, failures)) as readers:
            async for read, is_store in readers:
                with contextlib.suppress(FormatError, Unavailable):
                    manifest = decode_manifest(await read(MANIFEST))
                    if manifest.fits(segment.ends) and manifest not in tried:
                        tried.append(manifest)
                        return await work(manifest, [read] * is_store)
        if failures:
            raise Unavailable(segment.name, f", and Skywatch {failures[0]}")
        raise Unavailable(segment.name, ", nor does the object store" * bool(await self._bucket()))

    async def _read(
        self, segment: Segment, file: File, first: list[_Read], pace: Pace | None = None
    ) -> bytes:
        for read in first:
            if await asyncio.to_thread(file.matches, data := await read(file.name)):
                return data
        async with contextlib.aclosing(self._readers(segment, [], pace)) as readers:
            async for read, _ in readers:
                if await asyncio.to_thread(file.matches, data := await read(file.name)):
                    return data
        raise Unavailable(segment.name)

    async def _readers(
        self, segment: Segment, failures: list[StoreError], pace: Pace | None = None
    ) -> AsyncGenerator[tuple[_Read, bool], None]:
        """Any archiver may have a copy that has yet to move, and a silent store costs a minute."""
        name = segment.name
        for folder in self._folders:
            yield partial(_read_folder, folder, name), False
        line = ranked(self._archivers(), segment.number, self._places())

        def drawbacks(place: int) -> tuple[bool, int, bool, int, float]:
            """The rightful holders share the work. Those next in line stood in for them."""
            remote, doubt = self.remote(line[place]), self._doubt(line[place].name, segment.number)
            rank = max(place + 1, COPIES)
            return remote.failed_lately, doubt, remote.has_just_lacked(name), rank, remote.load

        remotes = [self.remote(line[place]) for place in sorted(range(len(line)), key=drawbacks)]
        ahead = sum(not remote.failed_lately for remote in remotes)
        for remote in remotes[:ahead]:
            yield partial(remote.read, name, pace=pace), False
        if bucket := await self._bucket():
            for version in (
                await _noting(failures, in_thread(bucket.versions, bucket.name_of(segment))) or ()
            ):
                yield partial(_read_store, bucket, version, failures), True
        for remote in remotes[ahead:]:
            yield partial(remote.read, name, pace=pace), False
        now = asyncio.get_running_loop().time
        until = now() + LONGEST_SILENCE_S * self._insists
        while now() < until and (remotes := [r for r in remotes if r.may_yet_give(name)]):
            await asyncio.sleep(_PAUSE_S)
            for remote in remotes:
                yield partial(remote.read, name, slowly=True), False


async def _read_store(
    bucket: Bucket, version: Version, failures: list[StoreError], file: str
) -> bytes:
    if file == MANIFEST:
        return encode_manifest(version.manifest)
    return await _noting(failures, in_thread(bucket.get, version.folder, file)) or b""


async def _noting(failures: list[StoreError], job: Awaitable[_T]) -> _T | None:
    try:
        return await job
    except StoreError as error:
        failures.append(error)
        return None


async def _read_folder(folder: Folder, name: str, file: str) -> bytes:
    return await asyncio.to_thread(folder.read, name, file)


async def _all(jobs: Iterable[Awaitable[_T]]) -> list[_T]:
    """None is still running when this raises."""
    results = []
    for result in await asyncio.gather(*jobs, return_exceptions=True):
        if isinstance(result, BaseException):
            raise result
        results.append(result)
    return results
