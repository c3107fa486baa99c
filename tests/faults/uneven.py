"""Receivers whose two connections differ, as real ones do.

Of every five receivers, one has no second connection, one misses a tenth of its writes on each
(never on both), and one has a second path that is 0.3 to 1.4 s slower.
"""

import heapq
import time
from array import array
from collections import deque

import numpy as np

from tests.faults.habits import HabitualLinks

WITHHELD = -2
"""In place of a connection's number, for a write that was never meant for it."""

_SINGLE, _GAPPY, _SLOWER, _KINDS = 0, 1, 2, 5
_DELAYS_S = 0.3, 0.7, 1.0, 1.4
_MISSED_ONE_IN = 10
_TICKETS = 1 << 24  # numbers from here on stand for writes that are still on their way


class SlowPath:
    """Holds writes back, and remembers what became of each."""

    def __init__(self):
        self._waiting, self._numbers, self._written = [], array("i"), array("d")

    def hold(self, receiver, data):
        due, ticket = time.time() + _DELAYS_S[receiver // _KINDS % 4], len(self._numbers)
        heapq.heappush(self._waiting, (due, ticket, receiver, data))
        self._numbers.append(_TICKETS)
        self._written.append(0.0)
        return _TICKETS + ticket

    def release(self, write):
        """Makes the writes that are due. Returns whether any are left."""
        now = time.time()
        while self._waiting and self._waiting[0][0] <= now:
            _, ticket, receiver, data = heapq.heappop(self._waiting)
            self._numbers[ticket], self._written[ticket] = write(receiver, data), time.time()
        return bool(self._waiting)

    def settled(self, seconds):
        """Each `Fed` once all its writes are made, with when its twins were written."""
        waiting = deque()
        for fed in seconds:
            waiting.append(fed)
            while waiting and (done := self._settle(waiting[0])):
                waiting.popleft()
                yield done
        yield from map(self._settle, waiting)

    def _settle(self, fed):
        tickets = np.maximum(fed.connection, fed.twin) - _TICKETS
        if not (held := tickets >= 0).any():
            return fed, fed.written
        first, twin, later = fed.connection.copy(), fed.twin.copy(), fed.written.copy()
        first[held] = np.minimum(first, twin)[held]
        twin[held] = np.asarray(self._numbers)[tickets[held]]
        later[held] = np.asarray(self._written)[tickets[held]]
        if (twin == _TICKETS).any():
            return None
        written = np.where(first >= 0, fed.written, later)
        first, twin = np.where(first >= 0, (first, twin), (twin, first))
        return fed._replace(connection=first, twin=twin, written=written), later


class UnevenLinks(HabitualLinks):
    def __init__(self, path, feeding, moved, listed, uuids, addresses, spare=1):
        self._path, self._is_second = path, spare == 1
        super().__init__(feeding, moved, listed, uuids, addresses, spare)

    def write_all(self, receivers, data, offsets):
        kinds, numbers = receivers % _KINDS, np.full(len(receivers), WITHHELD, np.int32)
        missed = (kinds == _GAPPY) & (offsets[:-1] % _MISSED_ONE_IN == self._is_second)
        missed |= (kinds == _SINGLE) & self._is_second
        slow = (kinds == _SLOWER) & self._is_second
        for at in np.flatnonzero(slow):
            own = data[offsets[at] : offsets[at + 1]].tobytes()
            numbers[at] = self._path.hold(int(receivers[at]), own)
        prompt, sizes = ~(missed | slow), np.diff(offsets)
        rest = data[offsets[0] : offsets[-1]][prompt.repeat(sizes)]
        edges = np.append(0, sizes[prompt].cumsum())
        numbers[prompt] = super().write_all(receivers[prompt], rest, edges)
        return numbers

    def wait(self, timeout_s):
        if self._is_second:
            self._path.release(self.write)
        super().wait(timeout_s)

    def close(self):
        while self._is_second and self._path.release(self.write):
            super().wait(0.004)
        super().close()

    def _dial(self, link):
        if self._is_second and link.receiver % _KINDS == _SINGLE:
            self._ailing.discard(link.receiver)
        else:
            super()._dial(link)
