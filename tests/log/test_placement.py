"""When a lane's leader is moved to a replica that JetStream calls current."""

import asyncio
from types import SimpleNamespace

import pytest

from skywatch.log.jetstream import placement
from skywatch.log.jetstream.placement import Placer
from tests.log.fake import now, simulate

HEAD = [(7, b"")]


class Lane:
    def __init__(self, name, copy):
        self.name, self._copy = name, copy

    async def fetch(self, replica, _start, _limit):
        return HEAD if replica == "a" else self._copy()

    async def tail(self):
        return SimpleNamespace(record=SimpleNamespace(epoch=1))


class Writer:
    epoch = 1

    def __init__(self, copy):
        self.lanes = [Lane("x", copy), Lane("y", copy)]

    def prefer(self, _lane):
        pass


@pytest.fixture
def first_move_s(monkeypatch):
    """Both lanes are led by `a`. Whenever `b` is current, one should move there."""

    def run(copy, current=lambda: True):
        moves = []

        async def call(_links, endpoint, _request=None):
            if "STEPDOWN" in endpoint:
                moves.append(now())
            return {"cluster": {"leader": "a", "replicas": [{"name": "b", "current": current()}]}}

        async def scenario(_world):
            links = SimpleNamespace(all=dict.fromkeys("ab", SimpleNamespace(steady=True)))
            placer, writer = Placer(links), Writer(copy)
            while now() < 300 and not moves:
                await placer.improve([writer], "c")
                await asyncio.sleep(1)

        monkeypatch.setattr(placement, "call", call)
        simulate(scenario, 0)
        return min(moves, default=None)

    return run


def test_a_replica_that_has_the_last_record_leads_at_once(first_move_s):
    assert first_move_s(lambda: HEAD) < 1


def test_a_replica_that_lacks_it_never_leads(first_move_s):
    assert first_move_s(list) is None


def test_a_replica_that_serves_no_reads_leads_after_half_a_minute(first_move_s):
    assert 30 < first_move_s(lambda: None) < 33


def test_an_earlier_spell_without_reads_does_not_shorten_that_wait(first_move_s):
    assert 230 < first_move_s(lambda: None, current=lambda: not 5 < now() < 200) < 234
