import asyncio
import math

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
from tests.live.delivery.outcomes import (
    BEGAN,
    EAST,
    WEST,
    outcome,
    point,
    verdict,
    with_fix,
    without_fix,
)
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
        entries = (await store.ledger(INTERFERENCE)).read(1, 3)
        saved = [decode_passes(entry.data) async for entry in entries]
        saving.cancel()
        assert [each.time for each in saved] == [BEGAN - 60, BEGAN - 30, BEGAN]
        assert [each.counts.tolist() for each in saved] == [[[10, 0]], [[0, 3]], [[10, 0]]]

    simulate(scenario, 1)


def test_a_new_dispatcher_counts_a_flight_again_only_in_its_next_cell():
    counted, fixed = [], with_fix(10)
    for start, counter in (BEGAN, PassCounter()), (BEGAN + 120, PassCounter(BEGAN + 135)):
        for now in range(start, start + 121, 5):
            fixed["lat"], fixed["lon"] = at = WEST if now < BEGAN + 180 else (51.0, 5.0)
            counter.take(replace(outcome(issued=now), fixed=fixed, no_fix=without_fix(1, 0, now)))
            counter.take_affected({0x100: Place(now, *at, 1, None)}, now)
        entries = [counter._full.get_nowait().counts for _ in range(counter._full.qsize())]
        counted.append(sum(each.sum(axis=0) for each in entries).tolist())
    assert counted == [[11, 1], [11, 1]]


@pytest.mark.parametrize(("sent_m", "levels_ft"), [(9144, (30_000, 30_000)), (math.nan, None)])
def test_a_level_from_before_the_jam_is_not_a_flights_level(sent_m, levels_ft):
    flights, listed = Flights(), without_fix(1, BEGAN, BEGAN + 4, altitude_m=sent_m)
    flights.take(replace(outcome(), no_fix=listed, tracks=point(0x100, WEST, time=BEGAN + 4)), None)
    flight = flights._followed[0x100].flight
    assert (flight.levels_ft, flight.last.altitude_ft) == (levels_ft, levels_ft and levels_ft[0])


def test_a_flight_is_not_affected_for_the_silence_before_its_next_position():
    flights = Flights()
    for after_s, regained in (10, False), (60, True):
        listed = without_fix(1, BEGAN, BEGAN + after_s, regained=regained)
        flights.take(replace(outcome(), no_fix=listed), None)
    assert flights._followed[0x100].flight.until == BEGAN + 12
