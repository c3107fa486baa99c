"""Times the analyst's commands on 150 s of peak, start-up included. It needs 32 cores and 15 GB.

    python benchmarks/commands.py FOLDER [SEED]

The first run only makes the inputs, in FOLDER. It uses little but the command line, so another
release's Python can run this file too. Three groups of commands run at once, on cores of their own.
"""

import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pyarrow.parquet as pq

SKYWATCH = [sys.executable, "-m", "skywatch"]
PEAK = ["peak", "--set", "duration_s=150", "--set", "quiet_s=60"]
TIMES = {}


def skywatch(*arguments, **environment):
    command = [*SKYWATCH, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, env=os.environ | environment)


def timed(name, *arguments, **environment):
    began = time.perf_counter()
    result = skywatch(*arguments, **environment)
    seconds = f"{time.perf_counter() - began:.2f}"
    TIMES[name] = f"failed: {result.stderr.strip()[-70:]}" if result.returncode else seconds


def make(folder, seed):
    """This also runs every command once, so that all is compiled."""

    def recordings():
        skywatch("simulate", *peak, folder / "peak")
        skywatch("simulate", "mixed", "--set", "duration_s=20", "--out", folder / "short")
        script = Path(__file__).with_name("importing.py")
        command = [sys.executable, script, folder / "captures", "40", seed]
        (folder / "captures.txt").write_bytes(subprocess.check_output(command))
        run(folder, files, range(16))

    peak = [*PEAK, "--set", f"seed={seed}", "--out"]
    with ThreadPoolExecutor() as threads:
        made = threads.submit(recordings)
        skywatch("bench", *peak, folder / "live")
        run(folder, stored, range(16, 28))
        made.result()


def run(folder, group, cores):
    os.sched_setaffinity(0, cores)
    with tempfile.TemporaryDirectory(dir=folder) as out:
        group(folder, Path(out))


def scoring(world, out):
    return (
        "score",
        world / "recording.parquet",
        "--receivers",
        world / "receivers.csv",
        "--out",
        out,
    )


def files(folder, out):
    timed("--help", "--help")
    timed("score", *scoring(folder / "peak", out))
    timed("simulate", "simulate", *PEAK, "--out", out)
    captures = (folder / "captures.txt").read_text().split()
    timed("import beast", "import", "beast", "--out", out, *captures)


def first_use(folder, out):
    timed("first score", *scoring(folder / "short", out), NUMBA_CACHE_DIR=str(out))


def stored(folder, out):
    live = folder / "live"
    where = ["--dir", live / "cluster"]
    inputs = ["--receivers", live / "receivers.csv", "--operators", live / "operators.geojson"]
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    with subprocess.Popen([*SKYWATCH, "up", *where, *inputs], **quiet) as up:
        try:
            while (status := skywatch("status", "--json", *where)).returncode:
                assert up.poll() is None
            ask(where, json.loads(status.stdout)["api"][0], out / "export.parquet")
        finally:
            up.terminate()


def ask(where, api, out):
    def export(name, kind, *options):
        timed(name, "export", kind, *where, "--out", out, *options)

    export("export alerts", "alerts")
    alerts = pq.read_table(out).to_pylist()
    opened = [each for each in alerts if each["state"] == "opened" and each["operators"]]
    alert = random.choice(opened)
    second = ["--since", int(alert["time"]), "--until", int(alert["time"]) + 1]
    export("export receptions, one second", "receptions", *second)
    export("export receptions, one aircraft", "receptions", "--aircraft", alert["aircraft"])
    export("export receptions, one incident", "receptions", "--incident", alert["incident"])
    timed("replay one", "replay", *where, alert["verdict_id"])
    timed("replay 1,000", "replay", *where, "--sample", 1000)
    waits = [evidence(where, api, each) for each in random.sample(opened, 3)]
    TIMES["evidence"] = f"{statistics.median(waits):.2f}, at most {max(waits):.2f}"
    export("export receptions", "receptions")


def evidence(where, api, alert):
    token = skywatch("token", *where, alert["operators"][0]).stdout.strip()
    url = f"{api}/v1/incidents/{alert['incident']}/evidence"
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    began = time.perf_counter()
    with urllib.request.urlopen(request) as answer:
        assert json.load(answer)["samples"]
    return time.perf_counter() - began


def main(folder, seed="1000"):
    if not (folder := Path(folder)).exists():
        folder.mkdir(parents=True)
        make(folder, seed)
        return
    groups = {files: range(16), stored: range(16, 28), first_use: range(28, 32)}
    try:
        with ThreadPoolExecutor() as threads:
            list(threads.map(partial(run, folder), groups, groups.values()))
    finally:
        for name, seconds in sorted(TIMES.items()):
            print(f"{name}: {seconds}")


if __name__ == "__main__":
    main(*sys.argv[1:])
