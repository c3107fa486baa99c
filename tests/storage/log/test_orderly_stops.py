"""Orderly stops in any order, against the production gate on simulated machines."""

import asyncio
from copy import deepcopy
from itertools import count
from types import SimpleNamespace

import pytest

from skywatch.base.spreading import majority
from skywatch.storage.log.server import gate, guest_book
from tests.storage.log import machines
from tests.storage.log.fake import now
from tests.storage.log.machines import Lost
from tests.storage.log.pairs import simulate, writes_within
from tests.storage.log.test_pairs import is_in, rolled_back_to
from tests.storage.log.test_simulation import SEEDS, plant


async def all_stop_and_any_majority_starts(cluster):
    draw, machines = cluster.random, [*cluster.machines.values()]
    for machine in draw.sample(machines, len(machines)):
        await machine.stop() if draw.random() < 0.8 else machine.kill(supervisor_too=True)
        await asyncio.sleep(draw.uniform(0, 5))
    for machine in draw.sample(machines, majority(len(machines))):
        machine.start()
    assert await writes_within(cluster, 15), "a majority waits for the others"
    for machine in machines:
        machine.start()


@pytest.mark.parametrize("shape", [(3, 3), (5, 5), (6, 5)], ids=str)
def test_any_majority_comes_back_from_stops_in_any_order(shape):
    for seed in SEEDS:
        simulate(all_stop_and_any_majority_starts, seed, shape)


def test_it_would_not_if_a_holder_that_has_ended_were_waited_for(monkeypatch):
    plant(monkeypatch, guest_book, "ended.add(server.machine)", "pass")
    with pytest.raises(AssertionError, match="a majority waits"):
        for seed in range(50):
            simulate(all_stop_and_any_majority_starts, seed, (3, 3))


def two_worlds(prelude, has_run_since, evidence=None):
    """B stops in order, and comes back from a reboot to meet only A. Returns whether it joins.

    In one world it has meanwhile run with C, out of A's hearing, and been rolled back.
    All that A and B then hold, on disk and in memory, is added to `evidence`.
    """

    async def scenario(cluster):
        a, b, c = cluster.machines.values()
        await prelude(c)
        await b.stop()
        snapshot, book = b.volume.snapshot(), [*a.book]
        a.is_cut = True
        if has_run_since:
            b.start()
            c.start()
            if await is_in(b):
                assert await writes_within(cluster, 20)
                await asyncio.sleep(3)
        c.kill(supervisor_too=True)
        rolled_back_to(snapshot)(b)
        a.is_cut = False
        assert a.book == book, "A can tell the worlds apart"
        if evidence is not None:
            evidence.append(deepcopy((a.volume, a.book, a.report(), b.volume, b.memory)))
        b.start()
        has_joined = await is_in(b)
        await asyncio.sleep(10)
        c.start()
        return has_joined

    return scenario


async def runs(_machine):
    pass


async def dies(machine):
    machine.kill(supervisor_too=True)


def test_a_reboot_must_wait_for_a_peer_that_has_died_since_the_stop(monkeypatch):
    evidence = []
    monkeypatch.setattr(gate, "time", SimpleNamespace(time_ns=lambda: int(now() * 1e9)))
    monkeypatch.setattr(gate, "secrets", SimpleNamespace(token_hex=lambda _: str(now())))
    for has_run_since in (False, True):
        monkeypatch.setattr(machines, "_UNIQUE", count(1))
        assert not simulate(two_worlds(runs, has_run_since, evidence), 0, (3, 3))
    assert evidence[0] == evidence[1]
    one_is_enough = "return not left or left in latest.values() or {"
    plant(monkeypatch, guest_book, "return not left or {", one_is_enough)
    assert simulate(two_worlds(runs, has_run_since=False), 0, (3, 3))
    with pytest.raises(Lost):
        for seed in range(10):
            simulate(two_worlds(runs, has_run_since=True), seed, (3, 3))


def test_a_restart_must_wait_if_the_only_holder_of_its_proof_is_silent(monkeypatch):
    for seed in range(10):
        assert simulate(two_worlds(dies, has_run_since=True), seed, (3, 3))  # it has not run
    plant(monkeypatch, guest_book, "ended = set[str]()", "ended = {*holders}")
    with pytest.raises(Lost):
        for seed in range(10):
            simulate(two_worlds(dies, has_run_since=True), seed, (3, 3))


def test_empty_disks_are_no_new_cluster_once_it_has_begun(monkeypatch):
    async def all_are_emptied(cluster):
        volumes = {machine: machine.volume for machine in cluster.machines.values()}
        for machine, volume in volumes.items():
            rolled_back_to(type(volume)())(machine)
            machine.access = machine.access._replace(has_begun=True)
            machine.start()
        have_joined = await is_in(machine)
        for machine, volume in volumes.items():  # the disks are mounted at last
            rolled_back_to(volume)(machine)
            machine.start()
        return have_joined

    assert not simulate(all_are_emptied, 0, (3, 3))
    plant(monkeypatch, gate, " and self._access.has_begun", " and False")
    assert simulate(all_are_emptied, 0, (3, 3))
