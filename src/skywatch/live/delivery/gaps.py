"""Gaps: parts of an operator's region that have gone blind. The dispatcher's state holds them.

A gap is told when it opens, when it has doubled, halved or spread to other cells, and when it
ends. It is called restored only once its own cells are heard again, so neither a calibrator that
forgets what was lost nor a change of regions can restore it. It is then told at its worst.
"""

from collections.abc import Iterable, Iterator
from typing import Final

import msgspec
import numpy as np
import scipy
from msgspec.structs import replace

from skywatch.base import hexagons
from skywatch.base.jit import Array
from skywatch.cluster.registry import Operator
from skywatch.core.coverage.grades import FLOORS_FT, USUAL_S, Coverage, Grade
from skywatch.formats.alerts import next_seqs
from skywatch.formats.coverage import Gap, GapNotice, decode_coverage, encode_coverage
from skywatch.live.delivery.region_cells import RegionCells, middles
from skywatch.live.delivery.stories import circle, length, points

FEWEST_CELLS: Final = 5
"""Or a quarter of those that its region had. The rim of coverage comes and goes with one feeder."""

_APART_KM = 150.0  # lost cells that are further apart than this are in different gaps
_LISTED_S = 600.0  # after its end
_OUTSIDE = 0.05  # of a gap's cells, its circle leaves out this share
_UNNAMED = 0.25  # of its cells, whose airspace its last notice may not name
_PROBES = 100
_STILL_BLIND = 0.1  # of a gap's probes, when it counts as restored


class Gaps(msgspec.Struct):
    open: dict[str, dict[str, Gap]] = {}  # by operator and name
    seqs: dict[str, int] = {}  # each operator's last notice
    ended: dict[str, list[Gap]] = {}  # by operator

    def notify(self, operator: str, gap: Gap, floor: int) -> GapNotice:
        notice = GapNotice(gap, next_seqs(self.seqs, [operator], floor))
        self.note(notice)
        return notice

    def note(self, notice: GapNotice) -> None:
        """Take in a notice that this dispatcher or an earlier one made."""
        (operator,), gap = notice.seqs, notice.gap
        self.seqs |= notice.seqs
        self.open.setdefault(operator, {})[gap.gap] = gap
        if gap.state == "ended":
            del self.open[operator][gap.gap]
            self.ended[operator] = [*self.lately_ended(operator, gap.issued), gap]

    def lately_ended(self, operator: str, now: float) -> list[Gap]:
        return [gap for gap in self.ended.get(operator, ()) if gap.issued > now - _LISTED_S]

    def of(self, operator: str) -> dict[str, Gap]:
        return self.open.get(operator, {})

    def news(
        self, coverage: Coverage, operators: Iterable[Operator], regions: RegionCells
    ) -> list[tuple[str, Gap]]:
        """What each operator is to be told of this map. It changes nothing."""
        news, places = list[tuple[str, Gap]](), middles(coverage.cells)
        watched = {each.id: each for each in operators if not each.fleet()}
        for name in sorted(self.open.keys() - watched):  # it is a fleet now, or was revoked
            ended = (replace(gap, state="ended", ending="lapsed") for gap in self.of(name).values())
            news += ((name, replace(gap, issued=coverage.time)) for gap in ended)
        for operator in watched.values():
            rows = regions.rows(operator, coverage.cells)
            own = Coverage(coverage.time, coverage.cells[rows], coverage.grades[rows])
            told = [*self.of(operator.id).values()]
            news += ((operator.id, gap) for gap in _changes(coverage, own, places[rows], told))
        return news


def _changes(whole: Coverage, own: Coverage, places: Array, told: list[Gap]) -> Iterator[Gap]:
    lost = np.flatnonzero((own.grades == Grade.LOST).any(axis=1))
    patches, free = _patches(places[lost]), np.ones(len(lost), bool)
    fewest = np.clip(own.grades.any(axis=1).sum() / 4, 1, FEWEST_CELLS)
    for gap in told:
        members = np.isin(patches, patches[np.isin(own.cells[lost], [*gap.probes])])
        ended = replace(gap, state="ended", issued=own.time)
        if members.sum() < fewest and _blind_share(own, gap) <= _STILL_BLIND:
            is_heard = _blind_share(whole, gap) <= _STILL_BLIND
            restored = replace(_at_worst(ended), ending="restored")
            yield restored if is_heard else replace(ended, ending="lapsed")
        elif not members.any() and own.time > gap.issued + USUAL_S:
            yield replace(ended, ending="lapsed")
        elif (rows := lost[members & free]).size:
            now = replace(_gap(own, places, rows), gap=gap.gap, state="updated", since=gap.since)
            now = replace(now, worst=_at_worst(gap))
            untold = length(points(places[rows]) - points([(gap.lat, gap.lon)])) > gap.radius_km
            has_spread = untold.sum() >= _OUTSIDE * len(rows) + fewest
            named = decode_coverage(gap.lost).cells if gap.lost else own.cells
            has_shifted = (~np.isin(own.cells[rows], named)).sum() >= _UNNAMED * len(rows) + fewest
            if has_spread or now.area_km2 >= 2 * gap.area_km2 or now.top_ft() > gap.top_ft():
                yield replace(now, renewed=own.time)
            elif 2 * now.area_km2 <= gap.area_km2 or has_shifted:
                yield replace(now, renewed=gap.renewed)
        free &= ~members
    for patch, count in zip(*np.unique(patches[free], return_counts=True), strict=True):
        if count >= fewest:
            yield _gap(own, places, lost[patches == patch])


def _patches(places: Array) -> Array:
    """A number for each, which it shares with those near it."""
    if not len(places):
        return np.zeros(0, int)
    pairs = scipy.spatial.KDTree(points(places)).query_pairs(_APART_KM, output_type="ndarray")
    graph = scipy.sparse.coo_array((np.ones(len(pairs), bool), pairs.T), (len(places),) * 2)
    return np.asarray(scipy.sparse.csgraph.connected_components(graph, directed=False)[1])


def _blind_share(own: Coverage, gap: Gap) -> float:
    """Cells that are not on this map count as heard."""
    _, rows, probes = np.intersect1d(own.cells, [*gap.probes], True, return_indices=True)
    bands = np.array([*gap.probes.values()])[probes]
    return float((own.grades[rows, bands] <= Grade.LOST).sum() / len(gap.probes))


def _at_worst(gap: Gap) -> Gap:
    return replace(gap.at_worst([gap, gap.worst or gap]), probes={}, worst=None)


def _gap(own: Coverage, places: Array, rows: Array) -> Gap:
    lat, lon, radius_km = circle(points(places[rows]))
    bands = len(FLOORS_FT) - 1 - (own.grades[rows, ::-1] == Grade.LOST).argmax(axis=1)
    step = -(-len(rows) // _PROBES)
    return Gap(
        gap=f"gap-{own.cells[rows[0]]:x}-{int(own.time)}",
        state="opened",
        issued=own.time,
        since=own.time,
        lat=lat,
        lon=lon,
        radius_km=round(radius_km + hexagons.CELL_RADIUS_KM, 0),
        area_km2=len(rows) * hexagons.CELL_KM2,
        below_ft=(*FLOORS_FT, None)[bands.max() + 1],
        probes=dict(zip(own.cells[rows[::step]].tolist(), bands[::step].tolist(), strict=True)),
        lost=encode_coverage(Coverage(own.time, own.cells[rows], own.grades[rows])),
    )
