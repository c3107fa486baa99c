"""Feeders that move to their next address when asked, among nodes that exchange reports."""

from collections import Counter

import numpy as np
import pytest

from skywatch.live.ingest.peers.pairs import PARTED_REPORTS
from skywatch.live.ingest.peers.reports import MOST_FEEDERS, SPARE_FEEDERS, Peers, Report, as_bits


class Network:
    def __init__(self, places, nodes=3, stubborn=False, spooling=range(10_000), machines="abc"):
        """`places` has each connection's receiver and node."""
        self.places, self.moves = [list(place) for place in places], []
        self._spooling, self._machines, self._stubborn = spooling, machines, stubborn
        self._peers = [Peers(index, machines[index]) for index in range(nodes)]

    def run(self, seconds, full=(), slow=(), silent=(), idle=(), lagging=()):
        for _ in range(seconds):
            own = [
                [(row, each) for each, (row, at) in enumerate(self.places) if at == index]
                for index in range(len(self._peers))
            ]
            rows = [np.array([row for row, _ in each], int) for each in own]
            sending = [each[~np.isin(each, idle)] for each in rows]
            reports = [
                Report(
                    *(index, True, None if index in (*full, *lagging) else len(each)),
                    *(as_bits(sending[index]), None, None, (), as_bits(rows[index])),
                    self._machines[index],
                    only_lags=index in lagging,
                )
                for index, each in enumerate(own)
                if index not in silent
            ]
            self.moves.append([])
            for index, peers in enumerate(self._peers):
                peers.hear(reports, len(self.moves))
                for each in peers.to_send_on(
                    own[index], sending[index], slow=index in slow, spooling=self._spooling
                ):
                    self.moves[-1].append(self.places[each][0])
                    self.places[each][1] = (index + (not self._stubborn)) % len(self._peers)
        counts = Counter(at for _, at in self.places)
        return [counts[index] for index in range(len(self._peers))]


@pytest.mark.parametrize("feeders", [30, 400, 4000])
def test_feeders_spread_at_any_size_and_then_stay(feeders):
    network = Network([(row, 0) for row in range(feeders)])
    assert max(network.run(20)) <= feeders / 3 + max(6, feeders / 24)
    network.run(10)
    assert not any(network.moves[-5:])


def test_a_receivers_two_connections_end_on_two_nodes_and_never_move_together():
    network = Network([(row, node) for row in range(600) for node in (1, 1 + (row > 50))])
    assert max(network.run(30)) <= 450
    assert sum(count > 1 for count in Counter(map(tuple, network.places)).values()) == 0
    assert all(len(rows) == len(set(rows)) for rows in network.moves)


@pytest.mark.parametrize(("trouble", "waits"), [("lagging", False), ("full", True)])
def test_a_peer_that_only_lags_makes_no_node_wait_for_feeders_to_dial_again(trouble, waits):
    network = Network([(7, 0), (7, 1)], spooling=())
    network.run(80)
    del network.places[1]
    network.run(5)
    assert not network._peers[0].is_parting
    network.run(5, **{trouble: [2]})
    network.run(2)
    assert network._peers[0].is_parting == waits


def test_no_node_waits_for_a_receiver_that_has_fed_two_machines_since_the_last_change():
    """In a large network, some receiver is always restarting."""
    network = Network([(7, 0), (7, 1)], spooling=())
    network.run(10, silent=[2])
    network.run(8, idle=[7])
    del network.places[1]
    network.run(2)
    assert not network._peers[0].is_parting


@pytest.mark.parametrize(("off_s", "sooner_s"), [(1, 2), (20, 2), (20, 10)])
def test_nor_for_one_that_was_switched_off_at_the_change_and_is_seen_here_first(off_s, sooner_s):
    network = Network([(7, 0), (7, 1)], spooling=())
    network.run(10, silent=[2])
    network.places.clear()
    network.run(off_s)
    network.places.append([7, 0])
    network.run(sooner_s)
    assert not network._peers[0].is_parting


def test_one_whose_own_redial_brings_both_connections_here_raises_the_alarm_and_no_more():
    network = Network([(7, 0), (7, 1)], stubborn=True)
    network.run(10, silent=[2])
    network.run(20)
    network.places[1][1] = 0
    network.run(2)
    assert not network._peers[0].is_parting and network._peers[0].pairs.unparted == 1


@pytest.mark.parametrize(("stubborn", "seconds"), [(False, 3), (True, 15)])
def test_a_node_is_not_ready_while_it_alone_has_a_receiver_that_feeds_twice(stubborn, seconds):
    network = Network([(7, 0), (7, 0)], stubborn=stubborn)
    network.run(20, full=(1, 2))
    assert network._peers[0].is_parting
    network.run(1)
    assert network._peers[0].is_parting
    network.run(seconds)
    assert not network._peers[0].is_parting
    assert network._peers[0].pairs.unparted == stubborn


@pytest.mark.parametrize("stubborn", [False, True])
def test_two_nodes_of_one_machine_do_not_count_as_two(stubborn):
    network = Network([(7, 0), (7, 2), (8, 0)], stubborn=stubborn, machines="aba")
    network.run(20, silent=(1,))
    assert network._peers[0].is_parting and network._peers[2].is_parting
    assert network.run(20) == ([2, 0, 1] if stubborn else [1, 1, 1])
    assert network._peers[0].pairs.unparted == stubborn


def after_a_restart_of_node_1(stubborn=False, idle=()):
    network = Network([(7, 0), (7, 1)], stubborn=stubborn)
    network.run(20, idle=idle)
    del network.places[1]
    network.run(10, silent=(1,), idle=idle)
    return network


def test_a_node_waits_for_an_idle_feeder_to_notice_that_its_other_connection_has_ended():
    network = after_a_restart_of_node_1(idle=[7])
    network.run(60, idle=[7])
    assert network._peers[0].is_parting
    network.places.append([7, 1])
    network.run(1, idle=[7])
    assert not network._peers[0].is_parting


@pytest.mark.parametrize(("idle", "seconds"), [([], 16), ([7], 76)])
def test_a_second_connection_that_never_comes_back_is_not_waited_for_without_end(idle, seconds):
    network = after_a_restart_of_node_1(idle=idle)
    network.run(seconds, idle=idle)
    assert not network._peers[0].is_parting


def test_a_node_waits_longer_for_two_connections_that_have_been_apart_before():
    network = after_a_restart_of_node_1(stubborn=True)
    network.places.append([7, 0])
    network.run(60)
    assert network._peers[0].is_parting and not network._peers[0].pairs.unparted
    network.run(20)
    assert not network._peers[0].is_parting and network._peers[0].pairs.unparted


def test_a_feeder_with_no_other_address_is_asked_once():
    network = Network([(row, 0) for row in range(300)], stubborn=True)
    network.run(60)
    assert max(Counter(row for rows in network.moves for row in rows).values()) == 1


def test_nothing_moves_to_nodes_that_want_no_more_or_for_a_small_difference():
    assert Network([(row, 0) for row in range(300)]).run(20, full=(1, 2)) == [300, 0, 0]
    assert Network([(row, 0) for row in range(6)]).run(20) == [6, 0, 0]


def test_a_slow_machine_gives_up_the_feeders_that_spool():
    network = Network([(row, row % 3) for row in range(900)])
    assert network.run(20, full=(0,), slow=(0,))[0] <= 5


def test_the_last_connection_of_a_receiver_that_feeds_twice_is_never_moved():
    network = Network([(row, node) for node in (0, 1) for row in range(300)], nodes=2)
    network.run(10)
    del network.places[300:]  # they still wait for a machine that has lost power and is back
    assert network.run(20) == [300, 0]


@pytest.mark.parametrize("last_report", [0, 1], ids=["before the feeders come", "with them"])
def test_a_node_that_a_crash_has_crowded_moves_nobodys_last_connection(last_report):
    network = Network([(row, node) for node in (0, 1) for row in range(300)], nodes=2)
    network.run(10)
    network.places += [[row, 0] for row in range(300, 500)]
    network.run(last_report)
    network.run(10, silent=(1,))
    assert min(row for rows in network.moves for row in [*rows, 300]) == 300


def test_a_crowd_that_comes_to_both_nodes_at_once_is_not_sent_from_both():
    network = Network([], nodes=2)
    network.run(10)
    network.places += [[row, node] for node in (0, 1) for row in range(300)]
    own = [(row, row) for row in range(300)]
    for peers in network._peers:
        peers.hear([], len(network.moves))  # the other's last report is from before they came
        assert peers.to_send_on(own, np.arange(300), slow=False, spooling=range(300)) == []
    assert network.run(10) == [300, 300]


def test_two_connections_stay_together_long_enough_to_be_compared_each_time():
    network = Network([(7, 0)], stubborn=True)
    for _ in range(3):
        network.places[:] = [[7, 0]]
        network.run(15)
        network.places.append([7, 0])
        network.run(10)
        assert network.moves[-10:] == [[]] * 9 + [[7]]


def test_two_connections_that_a_crash_has_brought_together_part_sooner():
    network = Network([(7, 0), (7, 1)])
    network.run(10)
    network.places[0][1] = 1
    assert network.run(4, silent=(0,)) == [0, 1, 1]


def test_two_connections_that_stay_on_one_node_are_asked_again():
    network = Network([(7, 0), (7, 0)], stubborn=True)
    network.run(30)
    assert sum(map(len, network.moves)) == 3


@pytest.mark.parametrize("nodes", [(0,), (0, 1)])
def test_plain_beast_is_never_sent_on_by_a_node_that_can_bear_it(nodes):
    network = Network([(row, node) for row in range(4000) for node in nodes], spooling=range(10))
    network.run(30)
    assert {row for rows in network.moves for row in rows} == set(range(10))


def test_a_node_with_more_than_it_is_planned_for_sends_on_only_those_that_feed_twice():
    once, twice = range(3000), range(3000, 8000)
    places = [(row, 0) for row in (*once, *twice)] + [(row, 1 + row // 2 % 2) for row in twice]
    network = Network(places, spooling=())
    assert network.run(8)[0] < 8000 - MOST_FEEDERS / 4
    network.run(22)
    assert {row for rows in network.moves for row in rows} <= set(twice)


def test_an_only_plain_connection_is_never_closed_to_spread_load():
    assert Network([(row, 0) for row in range(9000)], spooling=()).run(30) == [9000, 0, 0]


def test_a_slow_machine_sends_on_second_connections_once_and_no_only_plain_one():
    places = [(row, row % 3) for row in range(900)] + [(row, 2) for row in range(0, 600, 3)]
    network = Network(places, spooling=())
    assert 100 <= network.run(30, full=(0,), slow=(0,))[0] <= 200 + SPARE_FEEDERS
    moved = Counter(row for rows in network.moves for row in rows)
    assert set(moved.values()) == {1} and set(moved) <= set(range(0, 600, 3))


@pytest.mark.parametrize("nodes", [(0, 0), (0, 2)])
def test_a_new_pair_on_one_machine_is_waited_for_until_it_parts_or_raises_the_alarm(nodes):
    network = Network([(1, 1)], stubborn=True, machines="aba")
    network.run(100)
    network.places += [[7, node] for node in nodes]
    for _ in range(40):
        network.run(1)
        assert network._peers[0].is_parting != bool(network._peers[0].pairs.unparted)


def test_a_dead_connection_beside_a_live_one_is_not_waited_for():
    peers = Peers(0, "a")
    for second in range(120):
        peers.hear([Report(1, True, 0, as_bits(np.zeros(0, int)), None, None, domain="b")], 1.0)
        peers.to_send_on([(7, "dead"), (7, "live")][second < 100 :], np.array([7]), slow=False)
        assert not peers.is_parting


def test_two_connections_that_will_not_part_raise_an_alarm_for_as_long_as_that_lasts():
    network = Network([(7, 0), (7, 0)], stubborn=True)
    network.run(PARTED_REPORTS)
    for _ in range(120):
        assert network.run(1) == [2, 0, 0]
        assert network._peers[0].pairs.unparted == 1


def test_a_connection_that_has_just_come_from_the_next_node_does_not_yet_stand_in_for_the_other():
    def said(ingest, domain, rows):
        bits = as_bits(np.array(rows, int))
        return Report(ingest, True, 1, bits, np.zeros(0), np.zeros(0), domain=domain)

    node, sent_on = Peers(1, "x"), []
    for second in range(30):
        has_moved = second >= 20
        node.hear([said(0, "x", [] if has_moved else [7]), said(2, "y", [])], 1.0)
        connections = [(7, "old"), (7, "new")][: 1 + has_moved]
        sent_on += [second] * len(node.to_send_on(connections, np.array([7]), slow=False))
    assert sent_on == [23]


@pytest.mark.parametrize(
    ("made", "own", "is_covered"), [(99.5, 90.0, True), (95.0, 90.0, False), (99.5, 99.0, False)]
)
def test_a_report_covers_a_receiver_only_if_fresh_and_made_after_our_own_ran_out(
    made, own, is_covered
):
    peers, rows = Peers(0, "a"), np.array([7])
    peers.said_well_at = own
    peers.hear([Report(1, True, 1, as_bits(rows), None, None, domain="b", time=made)], 100.0)
    assert peers.are_covered(rows, 100.0).tolist() == [is_covered]
