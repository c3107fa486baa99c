"""Times the engine on input for one address that grows along one axis at a time.

python -m benchmarks.overloads 600 6000 60000            microseconds a reception, at these sizes
python -m benchmarks.overloads 600 6000 --axes sharing

The figures in a row should be about level. The last is the longest tick, at the largest size.
"""

import argparse
import time

from skywatch.core.engine.engine import Engine
from tests.core.engine.overloads import AXES, burst

LONGEST_FLIGHT = 12_000  # messages
FLIGHTS = ("backlog", "repeats")


def timed(stage):
    """Returns the seconds of each busy tick, and how many receptions those took in."""
    engine, seconds, receptions = Engine(), [], 0
    for now, batch in stage.batches():
        began = time.thread_time()
        outcome, _ = engine.tick(batch, stage.model, now, now)
        if len(batch.receptions) > 8 or len(outcome.verdicts) > 2:
            seconds.append(time.thread_time() - began)
            receptions += len(batch.receptions)
    return seconds, receptions


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    axes = {axis.__name__: axis for axis in AXES}
    parser.add_argument("sizes", type=int, nargs="+")
    parser.add_argument("--axes", nargs="+", choices=axes, default=axes)
    options = parser.parse_args()
    timed(burst(300, hearers=3))  # which loads the compiled code
    print(f"{'':<24}", *(f"{size:>9}" for size in options.sizes), "  longest, s")
    for name in options.axes:
        sizes = [s for s in options.sizes if s <= LONGEST_FLIGHT or not name.endswith(FLIGHTS)]
        runs = [timed(axes[name](size)) for size in sizes]
        cells = [f"{1e6 * sum(seconds) / receptions:>9.1f}" for seconds, receptions in runs]
        print(f"{name:<24} {' '.join(cells):<{10 * len(options.sizes)}} {max(runs[-1][0]):>9.3f}")


if __name__ == "__main__":
    main()
