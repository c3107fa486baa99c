"""While verdicts are late, the work on a machine that no verdict waits for stands aside.

A node that is late holds a shared lock on a folder. That takes neither disk nor network, and
ends with the process. Priorities are not enough, as a verdict waits for a core at many steps.
"""

import asyncio
import fcntl
import os
from collections.abc import Callable
from pathlib import Path
from typing import Final, Self

from skywatch.base.rhythm import sleep_in_step

LATE_S: Final = 1.3
"""Short of the lag at which operators are told of a delay."""
PATIENCE_S: Final = 20.0
_LOOK_S: Final = 0.1
_CLAIM_S: Final = 0.5


class RightOfWay:
    def __init__(self, lock: int | None = None) -> None:
        """Without a lock's file descriptor, the node is alone on its machine."""
        self._lock = lock
        self._owed_s = self._went_on = 0.0

    @classmethod
    def on_machine(cls, folder: Path) -> Self:
        return cls(os.open(folder / "run", os.O_RDONLY))  # a full disk could take no new file

    def claim(self, is_late: bool) -> None:
        """Until it is called again."""
        self._try(fcntl.LOCK_SH if is_late else fcntl.LOCK_UN)

    async def claim_while(self, is_late: Callable[[], bool]) -> None:
        """Runs until it is cancelled."""
        try:
            while self._lock is not None:
                self.claim(is_late())
                await sleep_in_step(_CLAIM_S)
        finally:
            self.claim(False)

    async def give(
        self, patience_s: float = PATIENCE_S, unless: Callable[[], bool] = lambda: False
    ) -> None:
        """Wait while another node is late.

        Patience is used up by waiting, and comes back as quickly while not. So however long the
        delay lasts, the caller has half of the time.
        """
        clock = asyncio.get_running_loop().time
        self._owed_s = max(self._owed_s - (clock() - self._went_on), 0.0)
        self._went_on = clock()
        while self._owed_s < patience_s and not unless() and self.is_claimed():
            await asyncio.sleep(_LOOK_S)
            self._owed_s += clock() - self._went_on  # once, however many tasks are waiting
            self._went_on = clock()

    def is_claimed(self) -> bool:
        return not (self._try(fcntl.LOCK_EX) and self._try(fcntl.LOCK_UN))

    def _try(self, operation: int) -> bool:
        try:
            if self._lock is not None:
                fcntl.flock(self._lock, operation | fcntl.LOCK_NB)
        except OSError as error:  # where a folder cannot be locked, as on NFS, nobody gives way
            return not isinstance(error, BlockingIOError)
        return True
