"""Looks at one server's folder, and keeps its `proof` in this boot's memory.

The supervisor looks all the time, and the gate once more. The memory is a file in /dev/shm, so that
it outlasts both. It is named after the server and not its folder, so a copy finds the same one.
"""

import fcntl
import os
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from hashlib import sha256
from pathlib import Path
from typing import BinaryIO, Final

import msgspec
import psutil
from msgspec.structs import replace

from skywatch.storage.log.access import Access
from skywatch.storage.log.jetstream.system import withheld_groups
from skywatch.storage.log.server.disk import Disk
from skywatch.storage.log.server.files import Tail
from skywatch.storage.log.server.proof import Look, Proof
from skywatch.storage.log.server.reloading import configuration_of

PID_FILE: Final = "server.pid"

_MEMORY: Final = Path("/dev/shm")
_PREFIX: Final = "skywatch-storage-"
_FORGOTTEN_S: Final = 3600.0  # long after `LET_GO_S`


class Witness:
    def __init__(self, access: Access, machine: str, disk: Disk) -> None:
        server = access.server(machine)
        name = sha256(f"{access.password} {server.name} {server.port}".encode()).hexdigest()[:24]
        self._file = _MEMORY / f"{_PREFIX}{os.getuid()}-{name}"
        self._wish = self._file.with_suffix(".restart")
        self._disk = disk
        self._last: Proof | None = None

    def look(self) -> Proof | None:
        """Carries the proof forward, and returns it. None if there is none any more."""
        return self._change(lambda proof: proof and self._after_a_look(proof))

    def keep(self, proof: Proof | None) -> None:
        self._change(lambda _: proof)

    def begin(self, lineage: int, withheld: frozenset[str], *, is_starting: bool = True) -> None:
        """For the gate, once this disk has a place in all groups but those."""
        process = process_identity(os.getpid()) if is_starting else ""

        def first(_: Proof | None) -> Proof:
            last = self._look(process, {}, excuses_tears=True)
            return Proof(lineage=lineage, process=process, withheld=withheld, last=last)

        self._change(first)

    def in_this_boot(self, proof: Proof) -> Proof | None:
        """Returns one that was made after the server's end, in any boot, as of now."""
        with suppress(OSError):
            look = self._look("", proof.last.tails)
            last = replace(proof.last, uptime_s=look.uptime_s, mount=look.mount)
            return replace(proof, last=last).after(look)
        return None

    def restart(self, server: psutil.Process) -> None:
        """Tells the supervisor that this exit is no failure, which needs no room on the disk."""
        with suppress(OSError):  # only `--no-restart` depends on it
            self._wish.touch(0o600)
        with suppress(psutil.NoSuchProcess):
            server.terminate()

    def take_wish_for_restart(self) -> bool:
        with suppress(OSError):
            self._wish.unlink()
            return True
        return False

    def _after_a_look(self, proof: Proof) -> Proof | None:
        look = self._look(proof.process, proof.last.tails)
        if look.is_alive and proof.withheld:  # its keeper lets it into those
            with suppress(OSError, ValueError, IndexError, psutil.Error):
                running = configuration_of(psutil.Process(int(proof.process.split()[0])))
                proof = replace(proof, withheld=withheld_groups(running["server_metadata"]))
        return proof.after(look)

    def _look(self, process: str, known: dict[str, Tail], excuses_tears: bool = False) -> Look:
        was_alive = _is_alive(process)
        uptime_s, wall_ns = time.clock_gettime(time.CLOCK_BOOTTIME), time.time_ns()
        tails = self._disk.tails(known, records=not was_alive)  # a live server may change any
        if was_alive and not _is_alive(process):
            return self._look("", known)
        if excuses_tears or self._disk.is_full:  # which ends a write part way
            tails = {group: tail._replace(is_torn=False) for group, tail in tails.items()}
        label = (self._disk.folder / PID_FILE).stat()
        return Look(
            label=(label.st_ino, label.st_ctime_ns),
            mount=_mount_of(label.st_dev),
            uptime_s=uptime_s,
            wall_ns=wall_ns,
            is_alive=was_alive,
            tails=tails,
        )

    def _change(self, change: Callable[[Proof | None], Proof | None]) -> Proof | None:
        """Whatever cannot be read or written leaves no proof."""
        with suppress(OSError), self._opened() as file:
            # logind deletes a user's files here at a logout. No other start can have come since.
            is_running = self._last and _is_alive(self._last.process)
            before = file.read()
            proof = self._last if is_running and not before else None
            with suppress(msgspec.DecodeError):
                proof = msgspec.json.decode(before, type=Proof)
            try:
                proof = self._last = change(proof)
                after = msgspec.json.encode(proof)
                if os.pwrite(file.fileno(), after.ljust(len(before)), 0) >= len(after):
                    return proof
            except OSError:
                file.truncate(0)
        return None

    @contextmanager
    def _opened(self) -> Iterator[BinaryIO]:
        descriptor = os.open(self._file, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
        with os.fdopen(descriptor, "r+b") as file:
            if os.fstat(descriptor).st_uid != os.geteuid():
                raise PermissionError(f"{self._file} is another user's")
            fcntl.flock(file, fcntl.LOCK_EX)
            yield file


def forget_old_proofs() -> None:
    """Those of clusters that no longer run on this host."""
    for file in _MEMORY.glob(f"{_PREFIX}{os.getuid()}-*"):
        with suppress(OSError):
            if file.stat().st_mtime < time.time() - _FORGOTTEN_S:
                file.unlink()


def process_identity(pid: int) -> str:
    """Returns a text that no other process of any boot has. It is empty once this has ended."""
    with suppress(FileNotFoundError, ProcessLookupError):
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        state, threads, began = fields[0], fields[17], fields[19]
        if state not in "ZX" or int(threads) > 1:  # another thread may still be writing
            return f"{pid} {began} {Path('/proc/sys/kernel/random/boot_id').read_text()}"
    return ""


def _is_alive(process: str) -> bool:
    return bool(process) and process_identity(int(process.split()[0])) == process


def _mount_of(device: int) -> int | None:
    """Neither ext4 nor XFS can be rolled back while mounted, and each mounting has a new entry."""
    name = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve().name
    for kind in ("ext4", "xfs"):
        with suppress(FileNotFoundError):
            return Path("/sys/fs", kind, name).stat().st_ino
    return None
