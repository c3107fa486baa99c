"""An event that is open while dispatchers of two releases follow one another."""

import msgspec
import pytest
from msgspec.structs import replace

from skywatch.base import edition
from skywatch.formats.alerts import Notice
from skywatch.formats.reports import Account, Flight, Footprint
from skywatch.formats.spells import LAPSES_S
from skywatch.formats.steps import Position, Step, decode_step, encode_step
from skywatch.live.delivery import steps
from skywatch.live.gateway.history import AlertTables
from skywatch.live.gateway.searches import SpellSearch
from skywatch.offline.dispatching import BothLoops
from skywatch.storage.log import Entry
from tests.live.delivery.airspace import Airspace, Disc
from tests.live.delivery.outcomes import EAST, WEST
from tests.storage.log.fake import simulate


def as_the_last_release_saves(data):
    """It knows nothing of these fields, and so drops them."""
    name, _, body = data.partition(b"\n")
    step = msgspec.msgpack.decode(body)
    del step["spells"], step["events"]
    for field in ("area_events", "spells", "thinned") if step["state"] else ():
        del step["state"][field]
    return name + b"\n" + msgspec.msgpack.encode(step)


@pytest.mark.parametrize("effect", ["no_fix", "spoofed"])
@pytest.mark.parametrize("checkpoint_steps", [5, 256])
def test_an_event_keeps_its_id_and_its_counts_through_an_upgrade(
    monkeypatch, effect, checkpoint_steps
):
    monkeypatch.setattr(edition, "in_force", 2)
    monkeypatch.setattr(steps, "CHECKPOINT_STEPS", checkpoint_steps)
    sky, entries = Airspace(200, 500), []
    sky.discs.append(Disc(0, 100, effect))
    for number in range(1, 13):
        sky.run(2.5)
        entries.append(as_the_last_release_saves(steps.encode(sky.steps[-1], sky.state, number)))
    (before,) = sky.described()
    assert {each[:8] for each in entries} == {b"alerts/3"}

    async def take_over(world):
        log = await world.store("a").log("alerts")
        writer = await log.take_over()
        for entry in entries:
            await writer.append(entry)
        sky.dispatching = BothLoops((await steps.recover(log, writer.last))[0])
        sky.rebuilt, _ = await steps.recover(log, writer.last)

    simulate(take_over, 0)
    (inherited,) = sky.described()
    for name in "area_event", "kind", "aircraft_count", "incident_count", "spoofed_from":
        assert getattr(inherited, name) == getattr(before, name)
    sky.run(30)
    assert {each.area_event for each in sky.state.spells.values()} <= {before.area_event, None}
    sky.discs.clear()
    sky.run(100)
    told = [(each.event.area_event, each.event.state, each.seqs) for each in sky.notices]
    assert told == [
        (before.area_event, "opened", {"west": 1}),
        (before.area_event, "ended", {"west": 2}),
    ]


def test_edition_3_saves_nothing_twice():
    sky = Airspace(200, 500)
    sky.discs.append(Disc(0, 100))
    sky.run(10)
    saved = [decode_step(steps.encode(each, sky.state, 1)) for each in sky.steps]
    assert any(each.events for each in saved)
    assert not any(each.jams or any(account.flights for account in each.accounts) for each in saved)


def test_a_merged_events_flights_go_to_its_heir_which_keeps_the_larger_footprint():
    (event,), tables = Airspace(200, 500, discs=[Disc(0, 150)]).described(), AlertTables(":memory:")
    accounts = [
        Account(event.area_event, [Flight("00000a", 1, 2)], Footprint([WEST] * 3, [])),
        Account("heir", [Flight("00000b", 1, 2)], Footprint([EAST] * 4, [])),
    ]
    notice = Notice(replace(event, merged_into="heir"), {})
    step = Step(0, Position(0, []), [], {}, None, [notice], accounts=accounts)
    tables.add([Entry(number=1, epoch=1, data=encode_step(step))])
    tables.audit()
    heir = tables.account("heir")
    assert [each.aircraft for each in heir.flights] == ["00000a", "00000b"]
    assert heir.footprint == accounts[1].footprint


def indexed(entries):
    tables = AlertTables(":memory:")
    for number, data in enumerate(entries, 1):
        tables.add([Entry(number=number, epoch=1, data=data)])
    tables.audit()
    return tables


def test_a_jam_that_goes_on_under_the_last_release_is_not_called_unheard(monkeypatch):
    monkeypatch.setattr(edition, "in_force", 2)
    sky = Airspace(200, 500)
    sky.discs.append(Disc(0, 100))
    sky.stuck[:] = True
    sky.run(150)
    entries = [as_the_last_release_saves(steps.encode(each, sky.state, 1)) for each in sky.steps]
    found, _ = indexed(entries).spells("west", SpellSearch())
    assert len(found) > 20 and not any(each.ending for each in found)


@pytest.mark.parametrize("goes_back", [False, True])
def test_every_spell_ends_though_the_last_release_took_a_turn(monkeypatch, goes_back):
    monkeypatch.setattr(edition, "in_force", 2)
    monkeypatch.setattr(steps, "CHECKPOINT_STEPS", 1)
    sky = Airspace(200, 500)
    sky.discs.append(Disc(0, 100, "degraded"))
    sky.run(30)
    checkpoint = steps.encode(sky.steps[-1], sky.state, 1)

    async def take_over(world):
        log = await world.store("a").log("alerts")
        writer = await log.take_over()
        await writer.append(as_the_last_release_saves(checkpoint) if goes_back else checkpoint)
        sky.dispatching = BothLoops((await steps.recover(log, writer.last))[0])
        sky.rebuilt, _ = await steps.recover(log, writer.last)

    simulate(take_over, 0)
    sky.discs.clear()
    stopped = sky.now
    sky.run(LAPSES_S + 5)
    tables = indexed(encode_step(each) for each in sky.steps)
    served = [each.until for each in tables.spells("west", SpellSearch())[0]]
    exported = [each.as_of(sky.now).until for each in sky.spells]
    assert served and sorted(served) == sorted(exported) and max(served) <= stopped + 2
    assert tables.spells("west", SpellSearch(since=stopped + 3)) == ([], None)
