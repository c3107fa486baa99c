"""A place that lacks messages delays the operators there, and no other."""

import numpy as np
import pytest
import shapely
from msgspec.structs import replace

from skywatch.base import squares
from skywatch.cluster.registry import pack_region
from skywatch.formats.tick import Lack
from skywatch.live.gateway.heard import squares_of
from tests.live.gateway.rig import Stream, bearer


def around(lat, lon):
    return squares.as_runs(squares.within(squares.squares_at(np.array([lat]), np.array([lon])), 0))


async def test_streams_and_answers_are_delayed_only_there(rig):
    gateway, commit = await rig.gateway(), rig.shards[1].commit
    west, east = [await Stream.open(gateway, "verdicts", token=name) for name in ("west", "east")]
    await east.next("status", delayed=False)

    async def lacking(tick):
        lack = Lack(tick.progress.now + 1, around(50.0, 15.0))
        progress = replace(tick.progress, overdue_until=lack.until, lacks=[lack])
        return await commit(replace(tick, progress=progress))

    rig.shards[1].commit = lacking
    since = (await east.next("status", delayed=True, partial=False)).data["time"]
    while (await west.next("status", delayed=False)).data["time"] < since + 0.5:
        pass
    assert (await (await gateway.get("/v1/traffic", headers=bearer("east"))).json())["delayed"]
    rig.shards[1].commit = commit
    await east.next("status", delayed=False)


@pytest.mark.parametrize(
    ("box", "inside", "outside"),
    [
        ((8.4, 50.1, 8.45, 50.15), (50.1, 8.4), (50.1, 12.0)),
        ((170, -50, 180, -30), (-40.0, -179.5), (-40.0, -175.0)),
        ((-180, 60, 180, 90), (89.9, 0.0), (55.0, 0.0)),
    ],
)
def test_a_region_has_every_square_that_it_touches(box, inside, outside):
    runs = squares_of(pack_region(shapely.box(*box).__geo_interface__))
    assert squares.overlap(runs, around(*inside)) and not squares.overlap(runs, around(*outside))
