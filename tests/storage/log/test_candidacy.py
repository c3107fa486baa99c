"""When a damaged replica stands for election."""

import os
from unittest.mock import AsyncMock, Mock

import pytest

from skywatch.storage.log import Access, Server
from skywatch.storage.log.jetstream.links import Links
from skywatch.storage.log.jetstream.system import BARRED, DAMAGED
from skywatch.storage.log.server import candidacy
from skywatch.storage.log.server.candidacy import Candidacy, Replica, must_stand
from skywatch.storage.log.server.disk import Disk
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
        ([Replica(LEVEL, None), Replica(EMPTY, True)], False),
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
        "one at the gate has come as far",
        "a whole one lacks only what the log can give",
        "and that is so with the third away",
        "all are damaged",
        "an empty one has nothing to lose",
    ],
)
def test_it_stands_only_if_it_must_and_no_record_can_be_lost_by_it(others, stands):
    assert must_stand(END, SNAPSHOT, others) == stands


async def test_a_server_that_has_yet_to_open_a_group_stays_barred_from_it(tmp_path, monkeypatch):
    metadata = {"withheld": "", "compression": "off", DAMAGED: "group", BARRED: "group"}
    permissions = {"export": {"deny": ["$NRG.V.group"]}}
    config = {"server_metadata": {**metadata}, "cluster": {"permissions": permissions}}
    for name, answer in {
        "groups_held": {"alerts_a": ""},
        "raft_states": ({}, metadata),
        "survey": {},
    }.items():
        monkeypatch.setattr(candidacy, name, AsyncMock(return_value=answer))
    monkeypatch.setattr(candidacy, "reconfigure", lambda _, change: change(config))
    (disk := Disk(tmp_path)).note_damage("alerts_a")
    links = Links(Access((Server("a", "", 0, 0),), ""), "a")
    await Candidacy(links, "a", disk).step(Mock(), Mock(pid=os.getpid()))
    assert config["server_metadata"] == metadata
