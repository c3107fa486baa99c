"""The wait for feeders' kernels, on a fake clock."""

import pytest

from skywatch.live.ingest.resends import Resends


class Feeder:
    closed = False

    def __init__(self, node):
        self.node, self.arrived = node, node.now

    @property
    def quiet_s(self):
        return self.node.now - self.arrived


class Node:
    def __init__(self, feeders=4, only_way=True):
        self.now = 1000.0
        self.feeders = [Feeder(self) for _ in range(feeders)]
        self._resends = Resends(lambda _ago_s: dict.fromkeys(self.feeders, only_way))
        self.run(1, self.feeders)

    def run(self, seconds, heard=(), cut=False):
        """For how long it said that more was to come."""
        ticks = 0
        for _ in range(round(seconds * 5)):
            self.now += 0.2
            for feeder in heard:
                feeder.arrived = self.now
            ticks += self._resends.are_awaited(self.now, connected=not cut, cut_off=cut)
        return ticks / 5


def test_it_waits_until_the_last_feeder_has_resent_or_hung_up():
    node = Node()
    node.run(20, cut=True)
    assert node.run(13) == 13
    assert node.run(34, node.feeders[:2]) == 34
    node.feeders[2].closed = True
    assert node.run(10, node.feeders[3:]) == 0


@pytest.mark.parametrize(("cut_s", "wait_s"), [(1, 0), (20, 60), (600, 120)])
def test_a_feeder_that_has_died_is_given_up(cut_s, wait_s):
    node = Node()
    node.run(cut_s, cut=True)
    assert node.run(300) == pytest.approx(wait_s, abs=0.5)


def test_after_a_pause_it_waits_less_than_a_repair_may_take():
    node = Node()
    node.now += 60
    assert node.run(300) == pytest.approx(15, abs=0.5)


def test_a_receiver_that_fell_quiet_while_most_got_through_is_not_waited_for():
    node = Node()
    node.run(20, node.feeders[1:], cut=True)
    assert node.run(10) == 0


def test_receivers_that_feed_another_node_too_are_not_waited_for():
    node = Node(only_way=False)
    node.run(20, cut=True)
    assert node.run(10) == 0


@pytest.mark.xfail(reason="delay-not-shown", strict=True)
def test_after_a_whole_machine_was_paused_it_waits_for_the_first_resend():
    node = Node()
    node.now += 60
    assert node.run(45) == 45
