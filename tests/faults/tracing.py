"""Feeders that note, as a connection closes, which of its writes no server's kernel had taken."""

import fcntl
import struct
import termios
import time
from collections import deque

import numpy as np

from skywatch.testbed.simulator.links import Links

_KEPT_S = 300.0  # longer than any fault for which a feeder keeps its connection


class TracedLinks(Links):
    """Gives each of its `connections` an `unacknowledged_since`, if it ends with bytes to deliver.

    That is the time of the first write whose last byte the other end had not acknowledged.
    """

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._writes = deque()  # when some were made, their connections, and their sizes
        self._is_writing_all = False

    def write(self, receiver, data):
        began, number = time.time(), super().write(receiver, data)
        if not self._is_writing_all:
            self._note(began, np.array([number]), np.array([len(data)]))
        return number

    def write_all(self, receivers, data, offsets):
        began, self._is_writing_all = time.time(), True
        numbers = super().write_all(receivers, data, offsets)
        self._is_writing_all = False
        self._note(began, numbers, np.diff(offsets))
        return numbers

    def _note(self, began, numbers, sizes):
        if len(numbers):
            self._writes.append((began, numbers, sizes))
        while self._writes and self._writes[0][0] < began - _KEPT_S:
            self._writes.popleft()

    def _close(self, link):
        if link.number >= 0:
            (in_kernel,) = struct.unpack("i", fcntl.ioctl(link.sock, termios.TIOCOUTQ, bytes(4)))
            left = in_kernel + len(link.unsent)
            for began, numbers, sizes in reversed(self._writes):
                if left <= 0 or began < self.connections[link.number].opened:
                    break
                if size := sizes[numbers == link.number].sum():
                    left -= size
                    self.connections[link.number].unacknowledged_since = began
        super()._close(link)
