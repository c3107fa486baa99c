"""Routes at a border, after a stall, and in a takeover."""

import asyncio
import tracemalloc

import numpy as np
import pytest
import shapely

from skywatch.cluster.registry import Change, Operator, pack_region
from skywatch.live.delivery import routing
from skywatch.live.delivery.regions import Regions
from tests.live.delivery.outcomes import NOWHERE, lost, operator, outcome, verdict
from tests.live.delivery.test_fleets import fleets, flight  # noqa: F401
from tests.live.delivery.test_routing import Writer


@pytest.mark.parametrize(("lon", "name"), [(140.004701, "east"), (140.004699, "west")])
@pytest.mark.parametrize("shift", [0, 6e-6])
def test_a_claim_a_hand_from_a_border_goes_to_its_own_side_and_so_does_its_lost(lon, name, shift):
    border, at = 140.0047 + shift, (35.0, lon + shift)
    sides = [operator("west", 130, 30, border, 40), operator("east", border, 30, 150, 40)]
    routes = Regions(sides).route(outcome([verdict(1, at)], gone=[lost(1, at)]))
    assert routes.verdicts.operators == [name] and name in routes.lost.operators


def test_the_memory_for_a_tick_does_not_grow_with_rows_times_polygons():
    west, south = np.indices((100, 100)).reshape(2, -1) / 10
    islands = shapely.multipolygons(shapely.box(west, south, west + 0.05, south + 0.05))
    many = Regions([Operator("islands", pack_region(islands.__geo_interface__))])
    rows = outcome([verdict(n, (n / 200 + 0.001, 5.02)) for n in range(2000)])
    tracemalloc.start()
    sent = many.route(rows).verdicts.of("islands")
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert len(sent) == 1000 and peak_bytes < 2e6


async def test_a_takeover_does_not_wait_for_the_dispatchers_state(fleets, monkeypatch):  # noqa: F811
    writer = await Writer().start()
    writer.registry.apply(Change(operators=fleets))
    await writer.tick([flight(1, "FIN1")])
    monkeypatch.setattr(routing, "recover", lambda *_: asyncio.Event().wait())
    writer.fail_over()
    assert await writer.tick(gone=[lost(1, NOWHERE, "FIN1")]) == [{}, {"air": [0]}]
    assert writer.routing.is_ready_for(outcome([flight(1, "FIN1")]))
    writer.routing.close()
