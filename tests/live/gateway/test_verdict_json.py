import json

import numpy as np
import pytest
import zstandard
from msgspec.structs import replace
from numpy.lib.recfunctions import require_fields

from skywatch.base import edition
from skywatch.base.packing import pack
from skywatch.cluster.registry import Registry
from skywatch.core.engine.outcome import (
    LOST,
    TRACK_POINT,
    UNTOLD,
    VERDICT,
    Outcome,
    TimeBasis,
    Verdict,
)
from skywatch.core.engine.tables import track_table, verdict_table
from skywatch.formats.narrow_ids import NarrowIds
from skywatch.formats.receptions import first_id_of
from skywatch.formats.routes import Recipients
from skywatch.formats.tick import Terms
from skywatch.live.delivery.answers import FORMAT, Answer, decode_answer, encode_answer
from skywatch.live.delivery.excerpts import Excerpt, Part, Query
from skywatch.live.gateway import track_json, verdict_json
from skywatch.live.gateway.sheets import Page, Sheet
from skywatch.live.gateway.verdict_json import verdict_array
from skywatch.migrations.verdict_columns import FROM_EDITION_3
from tests.live.delivery.outcomes import WEST, outcome, verdict
from tests.live.gateway.rig import events_of, make_tick, spelled

FLOATS = [name for name in VERDICT.names if VERDICT[name].kind == "f"]


def any_outcome(random, count):
    rows = np.zeros(count, VERDICT)
    for name in VERDICT.names:
        if name in FLOATS:
            values = random.normal(size=count) * 10.0 ** random.integers(-8, 5, count)
            values = np.where(random.random(count) < 0.2, values.round(), values)
            rows[name] = np.where(random.random(count) < 0.2, np.nan, values)
        else:
            values = random.integers(1 << 56, size=count) >> random.integers(56, size=count)
            rows[name] = values * (random.random(count) < 0.7)
    rows["time"], rows["used"] = random.uniform(0, 2e9, count), rows["used"] % 40
    rows["verdict"] %= len(Verdict)
    rows["time_basis"] %= len(TimeBasis)
    rows["seq"][::7] = UNTOLD
    ids = 10 ** random.integers(16, size=rows["used"].sum()) - random.integers(2)
    return Outcome(random.uniform(0, 2e9), f'e4-"{count}', rows, ids, np.zeros(0, LOST), [])


@pytest.mark.parametrize("counts", [[], [0], [1], [0, 3000, 0, 0, 1, 2000, 0]])
def test_the_json_is_the_verdict_table(counts):
    random = np.random.default_rng(0)
    outcomes = [any_outcome(random, count) for count in counts]
    rows = [row for each in outcomes for row in json.loads(verdict_array(each))]
    assert [*map(repr, rows)] == [*map(repr, verdict_table(*outcomes).to_pylist())]


def test_the_longest_verdict_fits_its_room():
    rows = np.frombuffer(bytearray(b"\xfe" * VERDICT.itemsize), VERDICT)
    for name in FLOATS:
        rows[name] = -8_888_888_888.123456
    rows[["late", "confirmed", "outvoted", "used"]] = True, False, False, 0
    longest = Outcome(2e9 / 3, "", rows, np.zeros(0, np.int64), np.zeros(0, LOST), [])
    assert len(verdict_array(longest)) < verdict_json._ROW_BYTES - 100


def test_the_json_of_track_points_is_the_track_table():
    random, points = np.random.default_rng(0), np.zeros(5000, TRACK_POINT)
    for name in TRACK_POINT.names:
        if TRACK_POINT[name].kind == "f":
            values = random.normal(size=5000) * 10.0 ** random.integers(-8, 6, 5000)
            points[name] = np.where(random.random(5000) < 0.2, values.round(), values)
        else:
            points[name] = random.integers(1 << 48, size=5000) * (random.random(5000) < 0.7)
    for name in "speed_m_s", "track_deg", "altitude_m":
        points[name][random.random(5000) < 0.2] = np.nan
    points["time"] = random.uniform(0, 2e9, 5000)
    decided = replace(any_outcome(random, 0), tracks=points)
    objects = track_json.track_objects(decided)
    assert [repr(json.loads(e)) for e in objects] == [*map(repr, track_table(decided).to_pylist())]
    assert not any(b":-0}" in each for each in objects)


def test_the_longest_track_point_fits_its_room():
    points = np.frombuffer(bytearray(b"\xd7" * TRACK_POINT.itemsize), TRACK_POINT)
    for name in "time", "lat", "lon", "radius_m", "speed_m_s", "track_deg", "altitude_m":
        points[name] = -8_888_888_888.123456
    points["no_fix"], points["callsign"] = False, 0x041041041041
    (longest,) = track_json.track_objects(replace(outcome([], issued=2e9 / 3), tracks=points))
    assert len(longest) < track_json._POINT_BYTES - 50


def test_operators_share_a_verdict_and_each_is_shown_it_under_its_own_limit():
    tick = make_tick(outcome([verdict(address, WEST) for address in range(5)]))
    tick.outcome.verdicts["verdict"] = Verdict.CLEAN
    tick.outcome.verdicts["resolution_km"] = [40, 1, 5, 40, 40]
    tick.outcome.verdicts["late"][4] = True
    sent = {"fine": [1, 2, 3, 4], "elsewhere": [0], "any": [1, 2, 3, 4], "middling": [2, 3]}
    routes = replace(tick.routes, verdicts=Recipients.each(sent))
    progress = replace(tick.progress, terms=Terms({"fine": 2, "middling": 10}, 1, b""))
    page = Page(Query(0, dict.fromkeys(["fine", "any", "middling"], 0)), Excerpt(0))
    page.excerpt.extend(page.query, replace(tick, routes=routes, progress=progress))
    assert len(page.excerpt.parts[0].outcome.verdicts) == 4
    sheet, kinds = Sheet({0: page}, page.query.operators, Registry()), ("verdicts", "late")
    shown = {
        name: [[row["resolution_km"] for row in spelled(sheet, name, kind)] for kind in kinds]
        for name in sent
        if events_of(sheet, name)
    }
    assert shown == {
        "fine": [[1, None, None], [None]],
        "any": [[1, 5, 40], [40]],
        "middling": [[5, None], []],
    }


def test_the_last_release_and_this_one_can_read_each_others_verdict_rows():
    """Gateways take rows as bytes, from writers that may have the other release."""
    kept = [name for name in VERDICT.names if name not in (*FROM_EDITION_3, "waited_s")]
    released = np.dtype([(name, VERDICT[name]) for name in kept], align=True)
    assert released.itemsize == VERDICT.itemsize == 104
    assert all(released.fields[name] == VERDICT.fields[name] for name in kept)
    sent = any_outcome(np.random.default_rng(0), 50)
    earlier = replace(sent, verdicts=require_fields(sent.verdicts, released))
    excerpt = Excerpt(1, parts=[Part(1, earlier, make_tick(outcome([])).routes)])
    (part,) = decode_answer(pack(FORMAT, Answer("a", excerpt))).excerpt.parts
    unstated = dict.fromkeys(FROM_EDITION_3)
    expected = [row | unstated for row in json.loads(verdict_array(sent))]
    assert part.outcome.verdicts.dtype == VERDICT
    assert json.loads(verdict_array(part.outcome)) == expected


@pytest.mark.parametrize("squeezed", [False, True])
@pytest.mark.parametrize("in_force", [2, 3])
def test_an_answer_keeps_any_ids_and_is_as_the_last_release_reads_it(
    monkeypatch, in_force, squeezed
):
    monkeypatch.setattr(edition, "in_force", in_force)
    random, routes = np.random.default_rng(0), make_tick(outcome([])).routes
    sent = [any_outcome(random, count) for count in (300, 0, 5000, 1)]
    sent[2].receptions[:] = random.integers(-(1 << 63), 1 << 63, len(sent[2].receptions))
    excerpt = Excerpt(4, parts=[Part(n, each, routes) for n, each in enumerate(sent, 1)])
    data = encode_answer(Answer("a", excerpt), squeezed=squeezed)
    if in_force == 2:
        assert (zstandard.decompress(data) if squeezed else data).startswith(b"excerpt/1\n")
    for part, each in zip(decode_answer(data).excerpt.parts, sent, strict=True):
        assert pack(FORMAT, part.outcome) == pack(FORMAT, each)


def test_the_ids_of_a_tick_take_three_bytes_each():
    random = np.random.default_rng(0)
    firsts = first_id_of(np.arange(24)) + random.integers(1 << 40, size=24)
    ids = random.permutation((firsts[:, None] + random.integers(400_000, size=(24, 5000))).ravel())
    narrow = NarrowIds.of(ids)
    assert len(pack(FORMAT, narrow)) < 3.05 * len(ids)
    assert np.array_equal(narrow.widened(), ids)
    with pytest.raises(ValueError, match="do not belong together"):
        replace(narrow, highs=narrow.highs[:-1]).widened()
