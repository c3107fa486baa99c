import pytest

from skywatch.live.ingest.peers import (
    ALONE_TICKS,
    MOVES_A_TICK,
    RESTING_TICKS,
    SETTLED_TICKS,
    SPARE_FEEDERS,
    SPREAD_TICKS,
    Peers,
)
from skywatch.live.ingest.pulse import Pulse


class Crowd:
    """Feeders that go to the next address when they are sent on, unless they know only one."""

    def __init__(self, *counts, loyal=()):
        rows = iter(range(sum(counts)))
        self.nodes = [{next(rows) for _ in range(count)} for count in counts]
        self.peers = [Peers() for _ in counts]
        self.loyal, self.refusing, self.asked = set(loyal), set(), []

    def run(self, ticks):
        for _ in range(ticks):
            pulses = [
                Pulse(index, None if index in self.refusing else len(node), 0.0)
                for index, node in enumerate(self.nodes)
            ]
            for index, (node, peers) in enumerate(zip(self.nodes, self.peers, strict=True)):
                peers.tick(pulse for pulse in pulses if pulse.ingest != index)
                self._move(index, peers.to_send_on(node))
        return [len(node) for node in self.nodes]

    def _move(self, index, asked):
        assert len(asked) <= max(MOVES_A_TICK, len(self.nodes[index]) // SPREAD_TICKS)
        self.asked += [(index, row) for row in asked]
        self.nodes[index] -= asked - self.loyal
        self.nodes[(index + 1) % len(self.nodes)] |= asked - self.loyal


def test_a_herd_is_spread_out_and_then_left_in_peace():
    crowd = Crowd(4000, 0, 0)
    assert crowd.run(SETTLED_TICKS) == [4000, 0, 0]
    assert max(crowd.run(50)) < 2000
    spread = crowd.run(100)
    assert sum(spread) == 4000 and max(spread) <= 4000 // 3 + SPARE_FEEDERS
    assert crowd.run(400) == spread


def test_a_small_crowd_is_never_moved():
    assert Crowd(300, 0, 0).run(400) == [300, 0, 0]


def test_nobody_is_sent_on_for_the_sake_of_a_node_that_refuses_feeders():
    crowd = Crowd(2000, 2000, 0)
    crowd.refusing.add(2)
    assert crowd.run(400) == [2000, 2000, 0]
    crowd.refusing.clear()
    assert max(crowd.run(400)) <= 4000 // 3 + SPARE_FEEDERS


def test_feeders_that_know_one_address_are_asked_once():
    crowd = Crowd(2000, 0, loyal=range(1800))
    assert crowd.run(1000) == [1800, 200]
    assert len(crowd.asked) == len(set(crowd.asked))


@pytest.mark.parametrize(("other", "moves"), [(100, MOVES_A_TICK), (None, 0)])
def test_an_overloaded_node_gives_up_its_share_unless_others_are_overloaded_too(other, moves):
    peers = Peers()
    for _ in range(SETTLED_TICKS + 1):
        peers.tick([Pulse(1, 100, 0.0), Pulse(2, other, 0.0)])
    assert not peers.to_send_on(range(100))
    assert len(peers.to_send_on(range(100), overloaded=True)) == moves
    for _ in range(RESTING_TICKS):
        assert not peers.wants_more
        peers.tick([])
    assert peers.wants_more


def test_others_are_unheard_only_when_all_have_been_silent_for_a_while():
    peers = Peers()
    peers.tick([Pulse(1, 5, 0.0), Pulse(2, 5, 0.0)])
    for _ in range(100):
        peers.tick([Pulse(2, None, 0.0)])
    for _ in range(ALONE_TICKS):
        assert not peers.unheard
        peers.tick([])
    assert peers.unheard
