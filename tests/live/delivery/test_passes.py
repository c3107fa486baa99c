import asyncio
from collections import deque

import pytest
from msgspec.structs import replace

from skywatch.base import edition
from skywatch.cluster.logs import INTERFERENCE
from skywatch.formats.reports import Place, decode_passes, encode_passes, total
from skywatch.formats.spells import Spell
from skywatch.live.delivery.passes import PassCounter, save
from skywatch.live.delivery.spells import Spells
from tests.live.delivery.outcomes import BEGAN, WEST, outcome, with_fix, without_fix
from tests.live.delivery.test_backlogs import NO_FIX, START, flight, outcomes, stalled
from tests.storage.log.fake import simulate


def test_a_flight_counts_once_in_a_cell_and_again_in_the_next_hour():
    async def scenario(world):
        counter, fixed, store = PassCounter(), with_fix(10), world.store()
        fixed["lat"], fixed["lon"] = WEST
        for now in range(BEGAN - 60, BEGAN + 61, 5):
            jammed = fixed["aircraft"][: 3 * (BEGAN - 30 < now < BEGAN)].tolist()
            counter.take_affected(dict.fromkeys(jammed, Place(now, *WEST, 1, None)), now)
            counter.take(replace(outcome(issued=now), fixed=fixed[len(jammed) :]))
        saving = asyncio.create_task(save(store, deque(counter.finished())))
        entries = (await store.ledger(INTERFERENCE)).read(1, 3)
        saved = [decode_passes(entry.data) async for entry in entries]
        saving.cancel()
        assert [each.time for each in saved] == [BEGAN - 60, BEGAN - 30, BEGAN]
        assert [each.counts[:, :2].tolist() for each in saved] == [[[10, 0]], [[0, 3]], [[10, 0]]]

    simulate(scenario, 1)


def test_a_new_dispatcher_counts_a_flight_again_only_in_its_next_cell():
    counted, fixed = [], with_fix(10)
    successor = PassCounter(BEGAN + 135, [Spell("000100", "no_fix", BEGAN, BEGAN + 120)])
    for start, counter in (BEGAN, PassCounter()), (BEGAN + 120, successor):
        for now in range(start, start + 121, 5):
            fixed["lat"], fixed["lon"] = at = WEST if now < BEGAN + 180 else (51.0, 5.0)
            counter.take(replace(outcome(issued=now), fixed=fixed, no_fix=without_fix(1, 0, now)))
            counter.take_affected({0x100: Place(now, *at, 1, None)}, now)
        entries = [each.counts for each in counter.finished()]
        counted.append(sum(each[:, :2].sum(axis=0) for each in entries).tolist())
    assert counted == [[11, 1], [11, 1]]


@pytest.mark.parametrize(("in_force", "width"), [(3, 10), (2, 2)])
def test_a_flight_counts_in_its_band_unless_its_level_is_unknown(monkeypatch, in_force, width):
    monkeypatch.setattr(edition, "in_force", in_force)
    counter, fixed = PassCounter(), with_fix(4)
    fixed["lat"], fixed["lon"] = WEST
    fixed["altitude_m"] = [0, -20, 3048, 12_000]
    for now in range(BEGAN, BEGAN + 31, 5):
        counter.take_affected({1: Place(now, *WEST, 1, 29_975)}, now)
        counter.take(replace(outcome(issued=now), fixed=fixed))
    saved = decode_passes(encode_passes(total(0, counter.finished())))
    assert saved.counts.tolist() == [[5, 1, 1, 0, 1, 0, 1, 1, 1, 0][:width]]


@pytest.mark.parametrize("fault", ["none", "backlog", "failover before", "failover after"])
def test_a_short_jam_is_on_the_map_whenever_it_is_learned_of(fault):
    frames = flight(NO_FIX, 25, 33)
    counter, spells, affected = PassCounter(), Spells(), 0
    entry_ends = (START + 27) // 30 * 30 + 30
    for each in outcomes(stalled(frames, 20, 50) if fault == "backlog" else frames):
        if each.issued == {"failover before": START + 21, "failover after": entry_ends - 1}.get(
            fault
        ):
            saved = [followed.spell for followed in spells.followed.values()]
            counter, spells = PassCounter(each.issued + 15, saved), Spells(saved, each.issued)
        spells.take(each, None)
        counter.take(each)
        counter.take_affected(spells.places(each.issued), each.issued)
        affected += sum(entry.counts[:, 1].sum() for entry in counter.finished())
    assert affected == 1
