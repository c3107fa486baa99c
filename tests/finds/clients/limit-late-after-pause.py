"""Verdicts made after a limit was lowered are `clean` beyond it, if the scorers were paused then.

The control pauses nothing.
"""

import time

from harness import CONTROL, Cluster, Stream, box, frozen, main, wait_until


def check() -> list[str]:
    with Cluster.up([box("op")], attacks_per_minute=0) as cluster:
        stream = Stream(cluster.api[0] + "/v1/verdicts", cluster.token("op"))
        cluster.feed()
        wait_until(lambda: any(v["verdict"] == "clean" for v in stream.verdicts()), 90, "a clean")
        broken = []
        for _ in range(4):
            with frozen([] if CONTROL else cluster.processes("scorer")):
                file = cluster.operators_file([box("op", resolution_km=0.1)])
                cluster.run("operators", "add", file)
                lowered = time.time()
                time.sleep(4)
            time.sleep(6)
            later = [v for v in stream.verdicts() if v["issued"] > lowered + 1]
            coarse = [v for v in later if v["verdict"] == "clean" and v["resolution_km"] > 0.1]
            said = f"{len(coarse)} of {len(later)} later verdicts are clean beyond the limit"
            print(said)
            broken += [said] * bool(coarse)
            cluster.run("operators", "add", cluster.operators_file([box("op")]))
            time.sleep(3)
        return broken


main(check)
