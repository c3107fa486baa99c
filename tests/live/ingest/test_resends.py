"""The wait for feeders' kernels, on a fake clock."""

import pytest

from skywatch.live.ingest.delays.partition_probe import PartitionProbe
from skywatch.live.ingest.delays.resends import Resends


class Feeder:
    closed = sent_away = is_dead = False
    probe_s, bytes_per_s = 4, 100

    def probe_every(self, seconds):
        self.probe_s = seconds

    def __init__(self, node):
        self.node, self.arrived, self.answered = node, node.now, node.now

    @property
    def quiet_s(self):
        return self.node.now - self.arrived

    @property
    def unheard_s(self):
        return self.node.now - max(self.arrived, self.answered)


class Node:
    def __init__(self, feeders=4, only_way=True):
        self.now = 1000.0
        self.feeders = [Feeder(self) for _ in range(feeders)]
        self._resends = Resends(lambda _ago_s: dict.fromkeys(self.feeders, only_way))
        self._probe = PartitionProbe(self.feeders)
        self.run(1, self.feeders)

    def run(self, seconds, heard=(), cut=False, from_peers=True, congested=False):
        """For how long it said that more was to come."""
        ticks = 0
        for tick in range(round(seconds * 5)):
            self.now += 0.2
            for feeder in heard:
                feeder.arrived = self.now
            connected, cut_s = not (cut and from_peers), self._probe.cut_for_s()
            ticks += self._resends.are_awaited(self.now, connected=connected, cut_s=cut_s)
            self._resends.note_congestion(self.now, congested * (2.5 + tick / 5))
            for feeder in self.feeders:
                if feeder.unheard_s > feeder.probe_s and not (cut or feeder.is_dead):
                    feeder.answered = self.now
        return ticks / 5


def test_it_waits_until_the_last_feeder_has_resent_or_hung_up():
    node = Node()
    node.run(20, cut=True)
    assert node.run(13) == 13
    assert node.run(34, node.feeders[:2]) == 34
    node.feeders[2].closed = True
    assert node.run(10, node.feeders[3:]) == 0


@pytest.mark.parametrize(("cut_s", "wait_s"), [(1, 0), (20, 60.6), (600, 120)])
def test_a_feeder_that_never_resends_is_given_up(cut_s, wait_s):
    node = Node()
    node.run(cut_s, cut=True)
    assert node.run(300) == pytest.approx(wait_s, abs=0.5)


def test_a_feeder_that_died_in_the_cut_is_waited_for_less_than_a_repair_may_take():
    node = Node()
    node.run(60, cut=True)
    node.feeders[0].is_dead = True
    assert node.run(60, node.feeders[1:]) < 10
    node.feeders[0].is_dead = False  # so it was only its own path that came back later
    assert node.run(10, node.feeders[1:]) > 9


def test_after_a_pause_it_waits_less_than_a_repair_may_take():
    node = Node()
    node.now += 60
    for feeder in node.feeders:
        feeder.answered = node.now - 2  # the kernel ran on
    assert node.run(300) == pytest.approx(15, abs=0.5)


def test_a_receiver_that_fell_quiet_while_most_got_through_is_not_waited_for():
    node = Node()
    node.run(20, node.feeders[1:], cut=True)
    assert node.run(10) == 0


def test_receivers_that_feed_another_node_too_are_not_waited_for():
    node = Node(only_way=False)
    node.run(20, cut=True)
    assert node.run(10) == 0


@pytest.mark.parametrize("answered_on_waking", [False, True])
def test_after_a_whole_machine_was_paused_it_waits_for_the_first_resend(answered_on_waking):
    node = Node()
    node.now += 60
    for feeder in node.feeders if answered_on_waking else ():
        feeder.answered = node.now + 0.15
    assert node.run(45) == 45


@pytest.mark.parametrize("feeders", [1, 2, 4, 7, 400])
def test_a_cut_from_the_feeders_alone_shows_within_3_s_and_until_they_have_resent(feeders):
    node = Node(feeders)
    assert node.run(20, cut=True, from_peers=False) >= 17
    assert node.run(13) == 13
    assert node.run(10, node.feeders) == 0


def test_feeders_that_all_fall_idle_or_die_a_few_at_a_time_are_not_taken_for_a_cut():
    node = Node(40)
    assert node.run(30) == 0
    assert 3 <= sum(feeder.probe_s == 1 for feeder in node.feeders) <= 15
    for dead in range(2, 32, 2):
        for feeder in node.feeders[:dead]:
            feeder.is_dead = True
        assert node.run(5, node.feeders[dead:]) == 0


def test_feeders_that_all_fall_silent_at_once_are_given_up_only_when_another_gets_through():
    node = Node(40)
    for feeder in node.feeders:
        feeder.is_dead = True
    assert node.run(600) > 597
    node.feeders.append(Feeder(node))
    assert node.run(60, node.feeders[-1:]) < 10


def test_after_a_congestion_it_waits_for_the_feeders_that_have_yet_to_get_through():
    node = Node()
    node.run(25, node.feeders[1:], congested=True)
    assert node.run(8, node.feeders[1:]) > 7.5
    assert node.run(8, node.feeders) == 0


@pytest.mark.parametrize(("only_way", "wait_s"), [(True, 15), (False, 0)])
def test_one_that_fell_idle_in_a_congestion_is_given_up_within_a_repair(only_way, wait_s):
    node = Node(only_way=only_way)
    node.run(60, node.feeders[1:], congested=True)
    assert node.run(60, node.feeders[1:]) == pytest.approx(wait_s, abs=0.5)


def test_a_busy_one_that_fell_silent_in_a_congestion_is_waited_for_as_after_a_cut():
    node = Node()
    node.feeders[0].bytes_per_s = 1000
    node.run(20, node.feeders[1:], congested=True)
    assert 60 < node.run(300, node.feeders[1:]) < 70


def test_feeders_that_hold_frames_and_feeders_that_fell_idle_are_waited_for_alike():
    """Both only answer probes until the resend, so it cannot be on time in just one world."""
    holding, idle = Node(), Node()
    for node in (holding, idle):
        node.run(40, cut=True)
        assert node.run(27) == 27
    seen = [[each.quiet_s for each in node.feeders] for node in (holding, idle)]
    assert seen[0] == seen[1]
    assert holding.run(5, holding.feeders) == 0
    assert 0 < idle.run(200) < 120
