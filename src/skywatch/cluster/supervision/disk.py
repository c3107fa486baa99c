"""Whether the data disk works, and how long until it is full at the rate that it has filled."""

import asyncio
import contextlib
import errno
import os
import shutil
import tempfile
from collections import deque
from pathlib import Path
from typing import Final

from skywatch.storage.log.server.disk import ROOM_BYTES

SAMPLE_EVERY_S: Final = 10.0
WINDOW_S: Final = 6 * 3600.0
LEAST_S: Final = 15 * 60.0
"""Over less than this, an install or a compile would pass for a disk that is filling fast."""
ALARM_DAYS: Final = 7.0
HUNG_SAMPLES: Final = 6
"""A write that lasts so many has failed. They are counted, as a frozen machine loses seconds."""

_NOT_THE_DISKS_FAULT: Final = (
    *(errno.ENOSPC, errno.EDQUOT),
    *(errno.EMFILE, errno.ENFILE, errno.ENOMEM),
    errno.ENOENT,  # the folder is being replaced
)


class DiskWatch:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._samples: deque[tuple[float, int]] = deque(maxlen=int(WINDOW_S / SAMPLE_EVERY_S))
        self.has_failed = False

    async def keep_trying(self, folder: Path) -> None:
        """Write to that folder, again and again."""
        while True:
            writing = asyncio.create_task(asyncio.to_thread(_takes_writes, folder))
            for _ in range(HUNG_SAMPLES):
                await asyncio.wait([writing], timeout=SAMPLE_EVERY_S)
            self.has_failed = not (writing.done() and writing.result())
            await writing
            await asyncio.sleep(SAMPLE_EVERY_S)

    @property
    def is_full(self) -> bool:
        return (free := self.free_bytes()) is not None and free < ROOM_BYTES

    def free_bytes(self) -> int | None:
        """None if the disk has failed so far that it cannot say."""
        with contextlib.suppress(OSError):
            return shutil.disk_usage(self._folder).free
        return None

    def sample(self, now: float) -> None:
        is_due = not self._samples or now - self._samples[-1][0] >= SAMPLE_EVERY_S
        if is_due and (free := self.free_bytes()) is not None:
            self._samples.append((now, free))

    def days_until_full(self) -> float | None:
        """None unless the disk is filling, and has been watched for `LEAST_S`."""
        if len(self._samples) * SAMPLE_EVERY_S <= LEAST_S:
            return None
        (began, was_free), (ended, free) = self._samples[0], self._samples[-1]
        return free / (was_free - free) * (ended - began) / 86_400 if free < was_free else None


def _takes_writes(folder: Path) -> bool:
    try:
        with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
            file.write(b"probe")
            os.fsync(file.fileno())
    except OSError as error:
        return error.errno in _NOT_THE_DISKS_FAULT
    return True
