"""CPU that routing, dispatching and the gateways spend on a second of verdicts, sockets aside.

python benchmarks/delivery.py
"""

import time
from collections.abc import Callable
from functools import partial

import numpy as np
import shapely

from skywatch.cluster.registry import Operator, pack_region
from skywatch.core.engine.outcome import LOST, VERDICT, Outcome, Verdict
from skywatch.formats.tick import Bookmark, Progress, Tick, decode_tick, encode_tick
from skywatch.live.delivery.dispatch import Dispatcher
from skywatch.live.delivery.regions import Regions
from skywatch.live.gateway.encoding import Audience, encode_verdicts
from skywatch.live.gateway.pages import Page

GATEWAYS = 3
LOADS = {  # verdicts a second, receptions in each, operators, shards
    "peak": (36_000, 6, 40, 3),
    "growth": (60_000, 33, 200, 24),
}


def make_operators(count: int, rng: np.random.Generator) -> list[Operator]:
    """They tile a continent, with 200 or so corners each and a tenth of overlap."""
    sky = shapely.box(-30, 20, 50, 70)
    seeds = shapely.multipoints(rng.uniform((-30, 20), (50, 70), (count, 2)))
    cells = shapely.intersection(shapely.get_parts(shapely.voronoi_polygons(seeds)), sky)
    grown = shapely.buffer(cells, 0.025 * np.sqrt(shapely.area(cells)), quad_segs=50)
    return [
        Operator(f"op{n}", pack_region(shape.__geo_interface__)) for n, shape in enumerate(grown)
    ]


def make_outcome(count: int, copies: int, rng: np.random.Generator) -> Outcome:
    now, rows = time.time(), np.zeros(count, VERDICT)
    rows["head"] = 0x8D000000 + rng.integers(1 << 24, size=count)
    rows["body"], rows["seq"] = rng.integers(1 << 56, size=count), rng.integers(9999, size=count)
    rows["lat"] = rows["route_lat"] = rng.uniform(20, 70, count)
    rows["lon"] = rows["route_lon"] = rng.uniform(-30, 50, count)
    for name in ("route_true_lat", "route_true_lon", "true_lat", "true_lon", "true_radius_km"):
        rows[name] = np.nan
    rows["time"], rows["resolution_km"] = now - rng.random(count), rng.uniform(1, 9, count)
    rows["verdict"], rows["used"] = Verdict.CLEAN, copies
    receptions = (1 << 44) + rng.integers(1 << 20, size=count * copies)
    return Outcome(now, "e1-0123456789abcdef", rows, receptions, np.zeros(0, LOST), [])


def dispatch(entry: bytes) -> None:
    tick = decode_tick(entry)
    Dispatcher().dispatch(tick.outcome, tick.routes)


def serve(audiences: list[Audience], entry: bytes) -> None:
    for gateway in range(GATEWAYS):
        page, connected = Page(1, decode_tick(entry)), audiences[gateway::GATEWAYS]
        rows = {each: page.tick.routes.verdicts.of(each.operator) for each in connected}
        page.encoded = encode_verdicts(page.tick.outcome, rows)
        for audience in connected:
            page.share(audience)


def cores(work: Callable[..., object], second: list) -> str:
    runs = []
    for _ in range(6):
        start = time.process_time()
        for item in second:
            work(item)
        runs.append(time.process_time() - start)
    return f"{min(runs[1:]):.3f} to {max(runs[1:]):.3f} cores"


def main() -> None:
    rng = np.random.default_rng()
    for name, (rate, copies, operator_count, shards) in LOADS.items():
        operators = make_operators(operator_count, rng)
        regions, audiences = Regions(operators), [Audience(each.id, 100) for each in operators]
        outcomes = [make_outcome(rate // shards // 10, copies, rng) for _ in range(shards * 10)]
        progress = Progress(0, 0, {}, 1, Bookmark(0, 0))
        entries = [encode_tick(Tick(progress, each, regions.route(each))) for each in outcomes]
        print(f"{name}: routing {cores(regions.route, outcomes)}")
        print(f"{name}: dispatcher {cores(dispatch, entries)}")
        print(f"{name}: {GATEWAYS} gateways {cores(partial(serve, audiences), entries)}")


if __name__ == "__main__":
    main()
