"""Where a backup is: in a folder, or in an object store.

SQLite needs a file, so a store's copy of the logs is worked on in a temporary folder. It is kept
like a segment, in pieces under a manifest, so a run that fails leaves the one before it whole.

A store has no lock. So a run claims its version's number before it looks at the cluster. Any
version that outranks it was then copied after the run began, however the two overlap or die.
"""

import contextlib
import shutil
import tempfile
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Final, NamedTuple

from skywatch.base.errors import FormatError, InputError, SkywatchError
from skywatch.base.locks import locked
from skywatch.base.private import sync, write_private
from skywatch.cluster.backups.cipher import Cipher
from skywatch.cluster.backups.folder import ARCHIVE_FOLDER, LOGS_FILE, SavedLogs
from skywatch.cluster.registry import ObjectStore
from skywatch.history.archive.bucket import Bucket, Upload
from skywatch.history.archive.folder import Folder
from skywatch.history.archive.manifest import File, Manifest, Part, encode_manifest
from skywatch.history.archive.shelf import Shelf, put
from skywatch.history.backups.encrypted import EncryptedShelf

_ROOT, _LOGS, _ENCRYPTED = "backup", "logs", "encrypted"
_PIECE_BYTES: Final = 32 << 20
_SCRATCH: Final = ".skywatch-backup-"


class Backup(NamedTuple):
    folder: Path  # with the logs
    bucket: Bucket | None = None
    recheck: bool = True  # the segments that it already has are read again
    named_key: Path | None = None
    save: Callable[[], None] = lambda: None  # puts the logs in their place, if they are a copy
    original: Path | None = None  # the backup's own folder, while a copy of its logs is mended
    encrypt: bool = False  # one that is encrypted stays so without this

    @property
    def home(self) -> Path:
        return self.original or self.folder

    @property
    def is_new(self) -> bool:
        """Whether no run has finished, or left a segment in a folder."""
        with contextlib.suppress(InputError), SavedLogs.reading(self.folder):
            return False
        return not any((self.home / ARCHIVE_FOLDER).glob("segments/*/*/manifest.json"))

    @property
    def key_file(self) -> Path | None:
        """Of the key that opens its secrets. No copy of the backup has it."""
        beside = None if self.bucket else Path(f"{self.home.resolve()}.key")
        if self.named_key and self.named_key.resolve().is_relative_to(self.home.resolve()):
            raise InputError(
                f"{self.named_key} is inside the backup, where it would protect nothing"
            )
        return self.named_key or beside

    def is_marked_encrypted(self) -> bool:
        return bool(
            self.bucket.finished(_ENCRYPTED) if self.bucket else (self.home / _ENCRYPTED).exists()
        )

    def mark_encrypted(self) -> None:
        """Its logs say so too, but only once a run has finished."""
        if self.bucket:
            put(self.bucket, _ENCRYPTED, Manifest([]), str.encode)
        else:
            write_private(self.home / _ENCRYPTED, b"")

    def archive(self, cluster_id: str, cipher: Cipher | None = None) -> Shelf:
        folder = Folder(self.home / ARCHIVE_FOLDER)
        shelf = self.bucket.within(cluster_id) if self.bucket else folder
        return EncryptedShelf(shelf, cipher) if cipher else shelf


@contextlib.contextmanager
def opened(place: Path | ObjectStore, scratch: Path) -> Iterator[Backup]:
    """To be read."""
    if isinstance(place, Path):
        yield Backup(place)
        return
    bucket = Bucket.at(place, _ROOT)
    with _temporary(scratch) as folder:
        if not _fetch_logs(bucket, folder / LOGS_FILE)[1]:
            raise FormatError(
                f"the logs of the backup in {place.url} are damaged; "
                "`skywatch backup` mends them while the cluster runs"
            )
        yield Backup(folder, bucket)


@contextlib.contextmanager
def updating(place: Path | ObjectStore, scratch: Path, recheck: bool = True) -> Iterator[Backup]:
    """A folder is always rechecked, which costs nothing but time."""
    if isinstance(place, Path):
        place.mkdir(mode=0o700, parents=True, exist_ok=True)
        with locked(place, wait=False) as is_alone:  # else SQLite's lock refuses it
            if is_alone and SavedLogs.is_malformed(place):
                with _salvaged(place, str(place / LOGS_FILE)) as mended:
                    yield Backup(mended, save=partial(_move_logs, mended, place), original=place)
            else:
                yield Backup(place)
        return
    bucket = Bucket.at(place, _ROOT)
    with _temporary(scratch) as folder, contextlib.ExitStack() as stack:
        earlier, is_sound = _fetch_logs(bucket, folder / LOGS_FILE)
        if not is_sound:
            _fetch_remains(bucket, earlier[0], folder / LOGS_FILE)
            with _salvaged(folder, f"{place.url}/{_ROOT}/segments/{_LOGS}/") as mended:
                _move_logs(mended, folder)
        stack.callback((draft := bucket.draft(_LOGS)).abandon)
        draft.stage({"claim": b"begun"})
        save = partial(_send_logs, bucket, draft, earlier, folder / LOGS_FILE)
        yield Backup(folder, bucket, recheck, save=save)


def _send_logs(bucket: Bucket, draft: Upload, earlier: list[str], path: Path) -> None:
    """Another run's version may be another cluster's, or sealed to another key."""
    files = dict[str, File]()
    with path.open("rb") as logs:
        for piece in iter(partial(logs.read, _PIECE_BYTES), b""):
            name = f"{LOGS_FILE}.{len(files):06d}"
            draft.stage({name: piece})
            files[name] = File.of(name, piece)
    if set(bucket.finished(_LOGS)) <= set(earlier):
        draft.finish(encode_manifest(Manifest([Part("whole", {}, files)])))
    if bucket.finished(_LOGS)[:1] != [draft.folder]:
        raise SkywatchError(
            "another `backup` to the same place finished meanwhile, and is kept: run this one again"
        )


def _fetch_logs(bucket: Bucket, path: Path) -> tuple[list[str], bool]:
    """The finished versions, and False if they are all damaged."""
    tried: list[str] = []
    while (finished := bucket.finished(_LOGS)) != tried:  # a run that ends deletes those before it
        for folder, manifest in bucket.versions(_LOGS):
            with path.open("wb") as logs:
                for file in manifest.files:
                    if not file.matches(piece := bucket.get(folder, file.name)):
                        break
                    logs.write(piece)
                else:
                    return finished, True
        tried = finished
    return finished, not finished


def _fetch_remains(bucket: Bucket, version: str, path: Path) -> None:
    """Each piece in its place, whatever has become of it and of the manifest."""
    names = bucket.files(_LOGS)[version]
    with path.open("wb") as logs:
        for name in (name for name in names if name.startswith(LOGS_FILE)):
            logs.seek(_PIECE_BYTES * int(name.rpartition(".")[2]))
            logs.write(bucket.get(version, name)[:_PIECE_BYTES])


@contextlib.contextmanager
def _salvaged(folder: Path, where: str) -> Iterator[Path]:
    """A copy of what is sound. It looks whole, so it may replace a backup only once it is."""
    with _temporary(folder) as mended:
        if not SavedLogs.salvage(folder, mended):
            raise FormatError(
                f"{where} is too damaged to show whose backup it is. If it is this cluster's, "
                "delete it and back up again: the archive beside it is kept"
            )
        yield mended


def _move_logs(source: Path, target: Path) -> None:
    (source / LOGS_FILE).replace(target / LOGS_FILE)
    sync(target)


@contextlib.contextmanager
def _temporary(parent: Path) -> Iterator[Path]:
    """Also clears away those of runs that were killed, each with a whole copy of the logs."""
    with contextlib.ExitStack() as stack:
        for left in parent.glob(f"{_SCRATCH}*"):
            with locked(left, wait=False) as is_free:
                if is_free and any(left.iterdir()):  # an empty one may be about to be locked
                    shutil.rmtree(left, ignore_errors=True)
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory("", _SCRATCH, parent)))
        stack.enter_context(locked(folder))
        yield folder
