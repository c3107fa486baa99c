"""When a damaged replica stands for election."""

import pytest

from skywatch.storage.log.server.candidacy import Replica, must_stand
from skywatch.storage.log.server.files import Position

SNAPSHOT, END = Position(2, 50), Position(2, 60)
LEVEL, CLOSE, STALE, EMPTY = END, Position(2, 59), Position(2, 10), Position()


@pytest.mark.parametrize(
    ("others", "stands"),
    [
        ([Replica(LEVEL, True), Replica(STALE, True)], False),
        ([Replica(STALE, True), None], False),
        ([Replica(STALE, True), Replica(LEVEL, False)], False),
        ([Replica(STALE, None), Replica(LEVEL, False)], False),
        ([Replica(LEVEL, False), None], False),
        ([Replica(CLOSE, True), Replica(STALE, None)], True),
        ([Replica(CLOSE, True), None], True),
        ([Replica(LEVEL, False), Replica(STALE, False)], True),
        ([Replica(EMPTY, True), Replica(LEVEL, False)], True),
    ],
    ids=[
        "a whole one can lead",
        "the one that may be whole is away",
        "the only whole one would have to copy",
        "and so might one at the gate",
        "the other is damaged too, and the third away",
        "a whole one lacks only what the log can give",
        "and that is so with the third away",
        "all are damaged",
        "an empty one has nothing to lose",
    ],
)
def test_it_stands_only_if_it_must_and_no_record_can_be_lost_by_it(others, stands):
    assert must_stand(END, SNAPSHOT, others) == stands
