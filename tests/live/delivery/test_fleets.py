"""An operator that is a list of aircraft."""

import numpy as np
import pytest
import shapely
from msgspec.structs import replace

from skywatch.base import edition
from skywatch.base.errors import InputError
from skywatch.cluster import edits
from skywatch.cluster.registry import Fleet, Registry
from skywatch.core.engine.callsigns import callsign_of
from skywatch.history.archive.tables.verdicts import ticks_table
from skywatch.live.delivery.fleets import callsign_codes
from skywatch.live.delivery.operators import read_operators
from skywatch.live.delivery.regions import Regions, digest_of
from skywatch.live.gateway.past_regions import PastRegions
from tests.live.airspace.skies import feature, written
from tests.live.delivery.outcomes import (
    EAST,
    NOWHERE,
    OPERATORS,
    WEST,
    change,
    lost,
    outcome,
    point,
    verdict,
    without_fix,
)


@pytest.fixture
def fleets(tmp_path):
    air = feature(None, id="air", addresses="4CA1FA, 00000b", callsign_prefixes=["fin", "OHL"])
    local = feature(shapely.box(10, 40, 20, 60), id="local", callsign_prefixes="F", addresses=None)
    return read_operators(written(tmp_path, air, local))


def flight(aircraft, callsign, at=NOWHERE, revision=0, **fields):
    row = verdict(aircraft, at, **fields)
    row["callsign"], row["revision"] = callsign_codes([callsign]), revision
    return row


ROWS = [
    flight(0x4CA1FA, None),
    flight(1, "FIN7A", EAST),
    flight(2, "FI7", WEST),
    flight(3, "XFIN1"),
    flight(11, "OHLVA"),
    flight(4, "FIN12345", WEST, heard=EAST, began=7),
]


def test_callsigns_are_coded_as_the_engine_reads_them():
    assert [callsign_of(code) for code in callsign_codes(["Z9 A0", None])] == ["Z9 A0", None]


def test_a_fleet_is_sent_every_kind_of_row_of_its_own_aircraft_and_no_other(fleets):
    changes = [change(5, "opened", EAST), replace(change(6, "opened", EAST), callsign="FIN1")]
    decided = replace(
        outcome(ROWS, changes, gone=[lost(2, WEST), lost(11, NOWHERE), lost(1, WEST, "FIN1")]),
        no_fix=without_fix(3, 0, 1, first=10),
        degraded=without_fix(3, 0, 1, first=11),
        tracks=np.concatenate([point(9, WEST), point(9, WEST, callsign=ROWS[1]["callsign"])]),
    )
    routes = Regions([*OPERATORS, *fleets]).route(decided)
    own = {name: getattr(routes, name).of("air").tolist() for name in routes.__struct_fields__}
    assert own == {
        "verdicts": [0, 1, 4, 5],
        "lost": [1, 2],
        "incidents": [1],
        "no_fix": [1],
        "tracks": [1],
        "degraded": [0],
        "belated": [],
    }
    assert routes.verdicts.of("local").tolist() == [1, 5]
    assert routes.verdicts.of("west").tolist() == [2, 5]


def test_an_export_has_only_the_fleets_rows(fleets):
    past, decided = PastRegions("air"), outcome(ROWS)
    past.note(fleets)
    own = past._has(digest_of(fleets[0].region), ticks_table([(1, decided)], None))
    assert np.flatnonzero(own).tolist() == [0, 1, 4, 5]


def test_the_file_is_read_as_people_write_it(fleets):
    assert fleets[0].fleet() == Fleet((11, 0x4CA1FA), ("FIN", "OHL"))
    assert OPERATORS[0].fleet() is None


@pytest.mark.parametrize(
    ("properties", "cause"),
    [
        ({"addresses": [400123]}, "six hex digits in quotes, not 400123"),
        ({"addresses": 400123}, "six hex digits in quotes"),
        ({"addresses": ["4ca1f"]}, "six hex digits"),
        ({"callsign_prefixes": ["FIN*"]}, "letters or digits"),
        ({"addresses": []}, "a fleet needs 1 to"),
        ({}, "must be a Polygon"),
    ],
)
def test_a_bad_fleet_is_refused_and_never_taken_for_all_aircraft(tmp_path, properties, cause):
    with pytest.raises(InputError, match=cause):
        read_operators(written(tmp_path, feature(None, id="air", **properties)))


def test_a_fleet_is_refused_while_the_last_release_may_route(fleets, monkeypatch):
    monkeypatch.setattr(edition, "in_force", 2)
    with pytest.raises(InputError, match="upgrade --finish"):
        edits.put_operators(Registry(), fleets)
