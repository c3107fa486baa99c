"""A stream that resumes by its operator's acks starts again from alert 1.

Its gateway is paused for 0.4 s, just as the other saves the cluster's 1,000th ack. Control: the
pause is at the 990th.
"""

import contextlib
import json
import signal
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import harness
import operators
from harness import Cluster, Line, Sky

OPERATORS = [f"op{number}" for number in range(36)]
STREAMS = 12


def first_seqs_around_a_pause(cluster: Cluster, operator: str, seq: int) -> list[int]:
    """Where new streams of `all` start on gateway 0, while gateway 1 takes that ack."""
    firsts, done = list[int](), threading.Event()

    def resume() -> None:
        while not done.is_set():
            headers = {"Authorization": f"Bearer {cluster.token('all')}"}
            with contextlib.closing(cluster.connect(0, 15)) as link:
                link.request("GET", "/v1/alerts", None, headers)
                data = next(line for line in link.getresponse() if line.startswith(b"data: "))
                firsts.append(json.loads(data[6:])["seq"])

    threads = [threading.Thread(target=resume) for _ in range(STREAMS)]
    for thread in threads:
        thread.start()
    time.sleep(1)
    cluster.signal(cluster.named("gateway-0"), signal.SIGSTOP)
    try:
        time.sleep(0.05)
        acknowledge(cluster, operator, seq)
        time.sleep(0.3)
    finally:
        cluster.signal(cluster.named("gateway-0"), signal.SIGCONT)
        done.set()
    for thread in threads:
        thread.join()
    return firsts


def acknowledge(cluster: Cluster, operator: str, seq: int) -> None:
    answer = operators.ask(cluster, operator, 1, "/v1/alerts/ack", {"seq": seq}, 15)
    if answer[0] != 200:
        raise harness.SetupError(f"the ack got {answer}")


def trial(folder: Path, control: bool) -> list[str]:
    harness.REGIONS.update(dict.fromkeys(OPERATORS, harness.REGIONS["all"]))
    sky, broken = Sky(harness.ring(10, lambda row: [Line(row)]), seconds=32), []
    for index, flight in enumerate(sky.crowd(200)[:160]):
        flight.claim[flight.during(20 + index / 40, 32)] += (40.0 + index, 120.0)

    @contextlib.contextmanager
    def afterwards(cluster: Cluster) -> Iterator[None]:
        yield
        last = len(operators.alerts(cluster, "all", 1, "0", 2))
        if last * len(OPERATORS) < 5000:
            raise harness.SetupError(f"only {last} alerts")
        acknowledge(cluster, "all", last - 1)
        acks = ((operator, seq) for operator in OPERATORS for seq in range(1, last + 1))
        for count, (operator, seq) in zip(range(2, 5001), acks, strict=False):
            if count % 1000 != (990 if control else 0):
                acknowledge(cluster, operator, seq)
                continue
            firsts = first_seqs_around_a_pause(cluster, operator, seq)
            print(f"at ack {count}: {len(firsts)} streams started at {set(firsts)}")
            if wrong := [each for each in firsts if each != last]:
                broken.append(f"alert {last - 1} was acknowledged, but streams began at {wrong}")
                return

    harness.record(sky, folder, beside=afterwards, quiet_s=1)
    return broken


harness.main(trial)
