"""Fills Numba's cache once for each role, rather than once in each of its nodes."""

import asyncio
import compileall
import contextlib
import hashlib
import itertools
import os
import platform
import sys
from collections.abc import Callable
from importlib import metadata
from pathlib import Path

import structlog

from skywatch.base.private import write_private
from skywatch.cluster.config import LODGERS
from skywatch.cluster.roles import COMPILE_JOBS
from skywatch.cluster.supervision.processes import run_module

_PACKAGE = Path(__file__).parents[2]
_SHIPPED_FOR = _PACKAGE / "compiled-for.txt"
_log = structlog.get_logger()


async def compile_roles(folder: Path) -> None:
    """Skipped if this folder has run the same code before, so that a machine returns quickly.

    Should the cache have gone since, the nodes compile for themselves.
    """
    marker, stamp = folder / "run" / "compiled", _stamp()
    is_lodger = folder.parent.name == LODGERS  # which runs no compiled code
    if is_lodger or (marker.exists() and marker.read_bytes() == stamp):
        return
    if _is_shipped():
        return
    _log.info("compiling", note="a new release takes about a minute, once")
    await asyncio.to_thread(compileall.compile_dir, _PACKAGE, quiet=2)
    await run_compile_jobs(folder / "logs", lambda done: _log.info("compiled", parts=done))
    with contextlib.suppress(OSError):  # a full disk
        write_private(marker, stamp)  # durably, as it is most needed after a power cut


async def run_compile_jobs(logs: Path, tell: Callable[[str], object]) -> None:
    """Each in a process of its own. As each ends, this tells how many have, such as "2 of 6"."""
    cores, ended = asyncio.Semaphore(len(os.sched_getaffinity(0))), itertools.count(1)

    async def run(job: str) -> None:
        log_file = logs / f"compile-{job}.log"
        async with cores:
            if await run_module(["skywatch.cluster.roles", job], log_file):
                _log.warning("compiling failed", role=job, log=str(log_file))
        tell(f"{next(ended)} of {len(COMPILE_JOBS)}")

    await asyncio.gather(*map(run, COMPILE_JOBS))


def mark_as_shipped() -> None:
    """For the building of a wheel, once every job's code is in it."""
    _SHIPPED_FOR.write_text(_origin())


def _is_shipped() -> bool:
    """Then each job would only load its role, which together takes 10 s of processor time."""
    is_usable = _SHIPPED_FOR.exists() and not os.environ.get("NUMBA_CPU_NAME")
    return is_usable and _SHIPPED_FOR.read_text() == _origin()


def _origin() -> str:
    sources = hashlib.sha256(b"".join(map(Path.read_bytes, sorted(_PACKAGE.rglob("*.py")))))
    versions = sys.implementation.cache_tag, metadata.version("numba"), platform.machine()
    return " ".join((*versions, sources.hexdigest()))


def _stamp() -> bytes:
    sources = sorted(_PACKAGE.rglob("*.py"))
    facts = [sys.version, os.uname().nodename, os.environ.get("NUMBA_CACHE_DIR")]
    facts += [f"{path} {path.stat().st_mtime_ns}" for path in sources]
    return hashlib.sha256(repr(facts).encode()).digest()


if __name__ == "__main__":
    mark_as_shipped()
