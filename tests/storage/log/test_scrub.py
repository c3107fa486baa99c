"""Telling a damaged replica from one that is only behind."""

import pytest

from skywatch.storage.log.lane import Lane
from skywatch.storage.log.records import Record
from skywatch.storage.log.server.scrub import is_damaged, is_whole
from tests.storage.log.fake import now, simulate


class Replicated(Lane):
    """Replica `a` has every record at once. `b` has it `lag_s` later, unless it has lost it."""

    purge = listen = report_damage = None
    round_trip_s = 0.0

    def __init__(self, lag_s, lost):
        super().__init__("x")
        self._lag_s, self._lost, self._stored = lag_s, lost, []

    def replicas(self):
        return ["a", "b"]

    async def append(self, after, raw):
        self._stored.append((after + 1, raw, now()))
        return True

    async def fetch(self, replica, start, limit):
        held = [
            (position, raw)
            for position, raw, at in self._stored
            if replica == "a" or (now() >= at + self._lag_s and position not in self._lost)
        ]
        return held[-1:] if start is None else [each for each in held if each[0] >= start][:limit]


@pytest.mark.parametrize(
    ("lag_s", "lost", "damaged"),
    [(60, [], False), (4, [], False), (1, [2], True), (1, [3], True)],
    ids=["far behind", "a little behind", "a gap", "its last record lost"],
)
def test_only_a_replica_that_has_a_later_record_is_called_damaged(lag_s, lost, damaged):
    async def scenario(_world):
        lane = Replicated(lag_s, lost)
        for number in (1, 2, 3):
            await lane.append(number - 1, Record(number=number, is_fence=False).encode())
        return await is_whole(lane, "b"), await is_damaged(lane, "b")

    assert simulate(scenario, 0) == (False, damaged)
