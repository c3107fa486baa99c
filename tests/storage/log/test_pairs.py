"""Pairs of faults, and then any number, against the production gate on simulated machines."""

import asyncio

import pytest

from skywatch.storage.log.server import admission, gate, guest_book, proof
from tests.storage.log.machines import Lost
from tests.storage.log.pairs import (
    FAULTS,
    FORGETTING,
    SHAPES,
    Outcome,
    chaos,
    outcomes,
    pair,
    simulate,
    writes_within,
)
from tests.storage.log.test_simulation import SEEDS, plant

AWAY = "crash", "crash of all", "reboot in order", "power loss", "pause", "cut"


def allowed(first, second, replicas):
    """A disk with no proof may lack what only it and an absent server had acknowledged."""
    if replicas == 5 or "slow disk" in (first, second):
        return Outcome.ON_TIME
    if first in AWAY and second in ("power loss", *FORGETTING):
        return Outcome.WAITS
    # A full disk may have the last entries, and in restarting it forgets the proofs left with it.
    may_lack = second in ("reboot in order", "power loss", *FORGETTING)
    return Outcome.WAITS if first == "full disk" and may_lack else Outcome.RECOVERS


@pytest.mark.parametrize("second", ["reboot in order", "power loss"])
def test_a_disk_that_has_been_full_for_a_while_holds_up_no_restart(second):
    for seed in SEEDS:
        assert simulate(pair("full disk", second, apart_s=6), seed, (3, 3)) == Outcome.RECOVERS


@pytest.mark.parametrize("shape", SHAPES, ids=str)
def test_no_pair_loses_a_write_or_waits_longer_than_it_must(shape):
    found = outcomes(shape, range(1))
    assert len(found) == len(FAULTS) ** 2
    assert [each for each, seen in found.items() if max(seen) > allowed(*each, shape[1])] == []


@pytest.mark.parametrize("shape", [*SHAPES, (5, 5)], ids=str)
def test_no_write_is_lost_and_all_get_in_after_any_faults(shape):
    for seed in SEEDS:
        simulate(chaos, seed, shape)


async def with_only_a_stale_peer(cluster, come_back):
    """B and C write on without A. Then C falls silent, and B comes back to meet A."""
    a, b, c = cluster.machines.values()
    a.is_cut = True
    assert await writes_within(cluster, 20)
    await asyncio.sleep(3)
    c.pause(True)
    come_back(b)
    a.is_cut = False
    b.start()
    await asyncio.sleep(20)
    c.pause(False)


def rolled_back_to(volume):
    def come_back(machine):
        machine.reboot()
        machine.volume = volume

    return come_back


async def a_snapshot_of_a_stopped_machine_returns(cluster):
    b = cluster.machines["b"]
    async with FAULTS["reboot in order"](b):
        snapshot = b.volume.snapshot()
    assert await is_in(b)
    await with_only_a_stale_peer(cluster, rolled_back_to(snapshot))


async def it_returns_to_a_holder_that_missed_the_start_between(cluster):
    a, b, c = cluster.machines.values()
    c.pause(True)
    await b.stop()
    snapshot, a.is_cut = b.volume.snapshot(), True
    c.pause(False)
    b.start()
    if await is_in(b):
        await with_only_a_stale_peer(cluster, rolled_back_to(snapshot))
    a.is_cut = False


async def the_first_host_returns_after_a_move(cluster):
    b = cluster.machines["b"]
    b.kill(supervisor_too=True)
    first_host = b.volume.snapshot(), b.mount, b.memory
    b.reboot()
    b.volume = b.volume.copied()
    b.start()
    assert await is_in(b)

    def come_back(machine):
        machine.reboot()
        machine.volume, machine.mount, machine.memory = first_host

    await with_only_a_stale_peer(cluster, come_back)


async def the_folder_is_swapped_while_it_waits_for_room(cluster):
    a, b, c = cluster.machines.values()
    a.is_cut = True
    await asyncio.sleep(5)
    c.pause(True)
    b.is_full = True
    await asyncio.sleep(8)
    b.volume, b.is_full, a.is_cut = b.earlier.copied(), False, False
    await asyncio.sleep(20)
    c.pause(False)


async def an_old_disk_starts_beside_a_stale_one_with_a_proof(cluster):
    """C keeps its place on a full disk, and gets room just as the only whole one falls silent."""
    a, b, c = cluster.machines.values()
    c.is_full = True
    await asyncio.sleep(8)
    rolled_back_to(b.earlier)(b)
    b.start()
    while b.gate is None or b.gate.report.withheld is None:
        await asyncio.sleep(0.01)
    a.pause(True)
    if cluster.random.random() < 0.5:
        c.kill()
        c.start()
    c.is_full = False
    await asyncio.sleep(20)
    a.pause(False)


async def is_in(machine):
    for _ in range(20):
        await asyncio.sleep(1)
        if machine.withheld == frozenset():
            return True
    return False


AMBUSHES = {
    "what was left is taken up twice": (
        a_snapshot_of_a_stopped_machine_returns,
        (guest_book, "return not left or {", "return True or {"),
    ),
    "a start need not tell the holders": (
        it_returns_to_a_holder_that_missed_the_start_between,
        (guest_book, " or (holders and holders.isdisjoint({*latest, *ended}))", ""),
    ),
    "a later start is no veto": (
        the_first_host_returns_after_a_move,
        (guest_book, "signature.lineage > proof.lineage", "False"),
    ),
    "a folder that was let go asks nobody": (
        the_first_host_returns_after_a_move,
        (proof, "self.was_let_go or unwatched_s > WATCHED_S", "False"),
    ),
    "the gate reads its folder only once": (
        the_folder_is_swapped_while_it_waits_for_room,
        (gate, "self._disk.tails(self._tails) != self._tails", "False"),
    ),
    "a place that was given up is claimed again": (
        an_old_disk_starts_beside_a_stale_one_with_a_proof,
        (gate, "        self._witness.keep(None)\n", ""),
    ),
}


@pytest.mark.parametrize("bug", AMBUSHES)
def test_an_ambush_loses_a_write_only_if(bug, monkeypatch):
    ambush, edit = AMBUSHES[bug]
    for seed in range(20):
        simulate(ambush, seed, (3, 3))
    plant(monkeypatch, *edit)
    with pytest.raises(Lost):
        for seed in range(20):
            simulate(ambush, seed, (3, 3))


async def two_of_five_forget_and_a_third_falls_silent(cluster):
    *stale, b, c, silent = cluster.machines.values()
    for machine in stale:
        machine.is_cut = True
    await asyncio.sleep(5)
    silent.pause(True)
    for machine in (b, c):
        rolled_back_to(machine.earlier)(machine)
        machine.start()
    for machine in stale:
        machine.is_cut = False
    await asyncio.sleep(30)
    silent.pause(False)


def test_two_servers_of_five_with_no_proof_do_not_vouch_for_each_other(monkeypatch):
    for seed in range(10):
        simulate(two_of_five_forget_and_a_third_falls_silent, seed, (5, 5))
    plant(monkeypatch, admission, " + also_old <= spare", " <= spare")
    with pytest.raises(Lost):
        for seed in range(10):
            simulate(two_of_five_forget_and_a_third_falls_silent, seed, (5, 5))
