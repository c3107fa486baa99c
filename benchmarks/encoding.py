"""What a tick costs to cut out, pack and encode, with no sockets.

python -m benchmarks.encoding
"""

import time
from itertools import product

import numpy as np

from benchmarks.delivery import LOADS, make_operators, make_ticks
from skywatch.cluster.registry import Operator, Registry, pack_region
from skywatch.formats.steps import Position
from skywatch.live.delivery.answers import Answer, decode_answer, encode_answer
from skywatch.live.delivery.excerpts import Excerpt, Query
from skywatch.live.gateway.events import Place
from skywatch.live.gateway.sheets import Page, Sheet
from tests.support.cluster import WORLD

ROUNDS = 30


def main() -> None:
    print("load    worldwide   a gateway's round: at the writers   at the gateway")
    for name, worldwide in product(("peak", "growth", "world"), (0, 1)):
        load, world = LOADS[name], pack_region({"type": "Polygon", "coordinates": WORLD})
        regional = make_operators(load.operators, np.random.default_rng(0))
        operators = [Operator(f"world{n}", world) for n in range(worldwide)]
        query = Query(0, {each.id: 0 for each in operators + regional[:: load.gateways]})
        ticks, runs = make_ticks(load, operators + regional, load.shards), []
        layout = load.layout
        for _ in range(ROUNDS):
            began, excerpts = time.process_time(), [Excerpt(0) for _ in ticks]
            for excerpt, tick in zip(excerpts, ticks, strict=True):
                excerpt.extend(query, tick)
            sent = [encode_answer(Answer("a", each), squeezed=True) for each in excerpts]
            cut = time.process_time()
            pages = [Page(query, decode_answer(each).excerpt) for each in sent]
            sheet = Sheet(dict(enumerate(pages)), query.operators, Registry())
            for operator in query.operators:
                place = Place(layout, Position(0, [0] * load.shards))
                while not sheet.events(operator, place, 256 << 10)[1]:
                    pass
            runs.append((cut - began, time.process_time() - cut))
        writers_ms, gateway_ms = 1000 * np.median(runs, axis=0)
        print(f"{name:8}{worldwide:9}{writers_ms:33.1f} ms{gateway_ms:14.1f} ms")


if __name__ == "__main__":
    main()
