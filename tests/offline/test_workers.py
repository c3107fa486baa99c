"""How a worker's process ends."""

import multiprocessing
import os
import signal
from contextlib import closing

import pytest

from skywatch.offline.workers import Parcel, Workers


def take(held, parcel):
    return parcel.get()


def give(held, parcel):
    parcel.put(held.pop())


def test_ctrl_c_leaves_a_worker_that_is_still_starting_alone():
    before = set(multiprocessing.active_children())
    with closing(Workers(1)) as workers:
        (process,) = set(multiprocessing.active_children()) - before
        os.kill(process.pid, signal.SIGINT)
        assert workers.house(list, "abc").call(list.pop)() == "c"


def test_a_parcel_is_waited_for_and_an_error_ends_the_wait():
    with closing(Workers(2)) as workers:
        taker, giver = workers.house(list), workers.house(list, ["short", "long" * 9999])
        for expected in ("long" * 9999, "short", None):
            taken = taker.call(take, parcel := Parcel("used again"))
            given = giver.call(give, parcel)
            del parcel
            if expected:
                assert (taken(), given()) == (expected, None)
        with pytest.raises(IndexError):
            taken()
