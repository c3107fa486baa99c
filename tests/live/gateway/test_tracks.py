"""Track points as programs get them."""

import time

import numpy as np
import pytest
from msgspec.structs import replace

from skywatch.base import edition
from skywatch.base.packing import digest
from skywatch.core.engine.outcome import with_verdicts
from skywatch.formats.tick import decode_without_verdicts
from tests.live.delivery.outcomes import EAST, WEST, outcome, point, verdict, without_fix
from tests.live.gateway.rig import Stream, tick_entry
from tests.live.gateway.test_queries import Api


async def test_points_resume_at_another_gateway_and_the_newest_is_in_the_traffic(rig):
    gateway, other = await rig.gateway(), await rig.gateway("b")
    api, stream = await Api.of(gateway), await Stream.open(gateway, "verdicts")
    now = round(time.time(), 3)
    points = np.concatenate([point(1, EAST, time=now), point(0xABC, WEST, time=now)])
    await rig.shards[0].say(no_fix=without_fix(1, now - 4, now), tracks=points)
    stream = await Stream.open(other, "verdicts", (await stream.next("no_fix")).id)
    first = await stream.next("tracks")
    assert first.data == [
        {
            **{"aircraft": "000abc", "callsign": None, "incident": None, "reason": "no_fix"},
            **{"time": now, "issued": first.data[0]["issued"], "lat": 50, "lon": 5},
            **{"radius_km": 0.25, "ground_speed_kt": 450, "track_deg": 90, "altitude_ft": 30_000},
        }
    ]
    stream = await Stream.open(gateway, "verdicts", first.id)
    unknown = dict.fromkeys(("speed_m_s", "track_deg", "altitude_m"), np.nan)
    await rig.shards[0].say(tracks=point(0xABC, (50.1, 5), time=now + 1, **unknown))
    (second,) = (await stream.next("tracks")).data
    assert (second["lat"], second["ground_speed_kt"], second["altitude_ft"]) == (50.1, None, None)
    assert (await api.ask("get", "/v1/traffic"))["tracks"] == [second]
    (feature,) = (await (await gateway.get("/v1/traffic.geojson")).json())["features"]
    assert feature["properties"] == second | {"position": "tracked"}


@pytest.mark.parametrize("in_force", [2, 3])
def test_a_ticks_tracks_can_be_read_without_its_verdicts(monkeypatch, in_force):
    monkeypatch.setattr(edition, "in_force", in_force)
    decided = replace(outcome([verdict(1, WEST)]), tracks=point(1, WEST))
    read = decode_without_verdicts(tick_entry(decided))
    assert digest(read) == digest(with_verdicts(decided, np.zeros(0, int)))
