import asyncio

import pytest
from msgspec.structs import replace

from skywatch.cluster.logs import INTERFERENCE
from skywatch.formats.alerts import Notice
from skywatch.formats.reports import Account, Flight, Footprint, Place, decode_passes
from skywatch.formats.steps import Position, Step, encode_step
from skywatch.live.delivery.dispatch import Dispatcher
from skywatch.live.delivery.fixes import Fixes
from skywatch.live.delivery.flights import Flights
from skywatch.live.delivery.passes import PassCounter
from skywatch.live.gateway.history import AlertTables
from skywatch.storage.log import Entry
from tests.live.delivery.outcomes import BEGAN, EAST, WEST, outcome, verdict, with_fix, without_fix
from tests.live.delivery.test_area_events import ring
from tests.live.gateway.test_reports import tracked
from tests.storage.log.fake import simulate


def test_a_spoofed_flight_is_saved_seldom_and_ends_where_its_spoof_did():
    state, flights, saved = Dispatcher(), Flights(), []
    flights.take_alerts(state.dispatch(outcome(changes=(changes := ring(5, "opened")))))
    name = changes[0].aircraft
    for now in range(BEGAN, BEGAN + 130):
        rows = [verdict(int(name, 16), EAST, began=BEGAN, time=now)] * (now <= BEGAN + 100)
        points = tracked(without_fix(1, 0, now, first=int(name, 16)), 0)
        flights.take(replace(outcome(rows), tracks=points), None)
        for account in flights.review(state.areas, Fixes(), now):
            saved += [each for each in account.flights if each.aircraft == name]
    assert [each.until - BEGAN for each in saved] == [0, 61, 100]
    assert abs(saved[-1].last.time - saved[-1].until) <= 2


def test_a_merged_events_flights_go_to_its_heir_which_keeps_the_larger_footprint():
    state, tables = Dispatcher(), AlertTables(":memory:")
    name = state.dispatch(outcome(changes=ring(5, "opened")))[0].alert.area_event
    merged = replace(state.areas.describe(name, state.incidents(), BEGAN), merged_into="heir")
    accounts = [
        Account(name, [Flight("00000a", 1, 2)], Footprint([WEST] * 3, [])),
        Account("heir", [Flight("00000b", 1, 2)], Footprint([EAST] * 4, [])),
    ]
    step = Step(0, Position(0, []), [], {}, None, [Notice(merged, {})], accounts=accounts)
    tables.add([Entry(number=1, epoch=1, data=encode_step(step))])
    tables.audit()
    heir = tables.account("heir")
    assert [each.aircraft for each in heir.flights] == ["00000a", "00000b"]
    assert heir.footprint == accounts[1].footprint


def test_a_flight_counts_once_in_a_cell_and_again_in_the_next_hour():
    async def scenario(world):
        counter, fixed, store = PassCounter(), with_fix(10), world.store()
        fixed["lat"], fixed["lon"] = WEST
        for now in range(BEGAN - 60, BEGAN + 61, 5):
            jammed = fixed["aircraft"][: 3 * (BEGAN - 30 < now < BEGAN)].tolist()
            counter.take_affected(dict.fromkeys(jammed, Place(now, *WEST, 1, None)), now)
            counter.take(replace(outcome(issued=now), fixed=fixed[len(jammed) :]))
        saving = asyncio.create_task(counter.save(store))
        entries = (await store.ledger(INTERFERENCE)).read(1, 2)
        saved = [decode_passes(entry.data) async for entry in entries]
        saving.cancel()
        assert [each.time for each in saved] == [BEGAN - 60, BEGAN]
        assert [each.counts.tolist() for each in saved] == [[[10, 3]], [[10, 0]]]

    simulate(scenario, 1)


@pytest.mark.xfail(reason="coverage-gaps-wrong", strict=True, raises=AssertionError)
def test_a_new_dispatcher_does_not_count_a_flight_again():
    counted = 0
    for start in (BEGAN, BEGAN + 60):
        counter = PassCounter()
        for now in range(start, start + 61, 5):
            counter.take_affected({}, now)
            counter.take(replace(outcome(issued=now), fixed=with_fix(10)))
        counted += counter._full.get_nowait().counts[:, 0].sum()
    assert counted == 10
