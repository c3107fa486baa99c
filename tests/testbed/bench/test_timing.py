import math
import subprocess
import sys

import numpy as np
import psutil
import pyarrow as pa
import pytest

from skywatch.cluster.config import Machine
from skywatch.cluster.planning.plan import plan as lay_out
from skywatch.live.scoring.stragglers import STAGES
from skywatch.testbed.bench.phases import (
    ANY,
    finishes,
    problems_ending,
    settled_after,
    shards_on_time,
)
from skywatch.testbed.bench.plan import Plan, Span
from skywatch.testbed.bench.times import MachineTimes, ProcessTimes, process_times
from skywatch.testbed.bench.watcher import ASKED, placed
from skywatch.testbed.bench.ways import traced_ways
from skywatch.testbed.simulator.scenario import Scenario

ASKS = np.arange(0.0, 200, 5)


@pytest.mark.parametrize(
    ("seen", "after_s"),
    [
        ([], 0),
        ([5], 0),
        ([10, 15, 40], 35),  # it came back too soon to have been over
        ([10, 15, 100], 10),
        ([*range(10, 200, 5)], math.inf),
    ],
)
def test_a_trouble_is_over_once_it_stays_away(seen, after_s):
    assert settled_after(np.array(seen, float), ASKS, Span(10, 150)) == after_s


def test_a_machine_that_never_finishes_is_not_left_out():
    seconds = {f"m{n}": float(n) for n in range(1, 10)} | {"stuck": math.inf}
    assert finishes(seconds) == {"of": 10, "half": 5, "90%": 9, "last": None, "slowest": "stuck"}


def test_each_problem_is_put_on_its_machine():
    layout = lay_out([Machine(f"m{n}", f"10.0.0.{n}", 7400) for n in (1, 2, 3)], 100)
    problems = [
        "ingest-1: 7 older receptions are still to be recorded",
        "m3: does not answer",
        "storage on m1 is cut off",
        "the replica on m2 is behind: alerts_a and 4 more",
        "no leader: alerts_a",
    ]
    assert [row[:2] for row in placed(problems, layout)] == [
        ("m2", "ingest"),
        ("m3", "machine"),
        ("m1", "storage"),
        ("m2", "storage"),
        ("", "machine"),
    ]


@pytest.mark.parametrize(
    ("stolen_s", "thread_s", "cause"),
    [(0, 1, "waiting for others"), (0, 4.5, "more work"), (8, 1, "a slower machine")],
)
def test_the_last_machine_is_named_with_its_cause(tmp_path, stolen_s, thread_s, cause):
    plan = Plan(Scenario(), tmp_path, 0.0)

    def write(table, rows):
        plan.write(table, 0, pa.Table.from_pylist(rows))

    problems = [(at, "", ASKED, "") for at in ASKS] + [
        (at, machine, "ingest", f"{1000 * at:,.0f} older receptions wait")
        for machine, until in {"m1": 20, "m2": 60, "m3": 30}.items()
        for at in ASKS[until > ASKS]
    ]
    names = "time", "machine", "role", "problem"
    write("problems", [dict(zip(names, row, strict=True)) for row in problems])
    write("layout", [{"shards": 1, "victims": "m1 m2"}])
    reading = {"machine": "m2", "time": 5.0}
    write("machines", [reading | MachineTimes(2, 0, 0, 0, stolen_s, 10)._asdict()])
    node = {"node": "ingest-1", "role": "ingest", "memory_bytes": 0.0}
    write("usage", [reading | node | ProcessTimes(main_thread_s=thread_s)._asdict()])

    found = problems_ending(plan, Span(0, 200))

    assert found.keys() == {ANY, "ingest: # older receptions wait"}
    for row in found.values():
        assert (row["half"], row["last"], row["slowest"]) == (30, 60, "m2")
        assert (row["cause"], row["had_the_fault"]) == (cause, True)


def test_a_shard_is_on_time_once_its_verdicts_are():
    times = np.repeat(np.arange(0, 100, 0.01), 2)
    shards = np.arange(len(times)) % 2
    waits_s = np.where(times < np.where(shards, 42, 12), 6.0, 1.0)
    found = shards_on_time(shards, times, waits_s, Span(10, 100))
    assert (found["half"], found["last"], found["slowest"]) == (5, 35, "shard 1")


def test_the_slowest_verdicts_have_stages_of_their_own():
    grown = {
        "sampled_verdicts 0.45": 980,
        "sampled_verdict_seconds feed 0.45": 392,
        "sampled_verdicts 10.0": 20,
        "sampled_verdict_seconds feed 10.0": 20,
        "sampled_verdict_seconds log 10.0": 120,
    }
    columns = {"time": [10] * 5, "name": [*grown], "grown": [*grown.values()]}
    counts = {name: np.array(column) for name, column in columns.items()}
    nothing = dict.fromkeys(STAGES, 0.0)
    assert traced_ways(counts, Span(0, 10)) == {
        "typical": nothing | {"all": 0.4, "feed": 0.4},
        "slowest_1%": nothing | {"all": 7.0, "feed": 1.0, "log": 6.0},
    }
    assert traced_ways(counts, Span(10, 20)) == {}


def test_a_worker_thread_s_time_is_not_the_main_thread_s():
    program = (
        "import threading, time\n"
        "def spin():\n"
        "    while time.thread_time() < 0.5: sum(range(10_000))\n"
        "worker = threading.Thread(target=spin); worker.start(); worker.join()\n"
        "print(time.thread_time(), flush=True); input()"
    )
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", program], **pipes) as child:
        main_thread_s = float(child.stdout.readline())
        times = process_times(psutil.Process(child.pid))
        child.communicate(b"\n")
    assert times.main_thread_s == pytest.approx(main_thread_s, abs=0.05)
    assert times.cpu_s == pytest.approx(main_thread_s + 0.5, abs=0.1)
