"""Makes the sample of a release's stored data, with nothing but that release's commands and API.

    python -m tests.cluster.released.make PATH/TO/skywatch tests/cluster/released/COMMIT.tar.xz

| in the sample | is |
| --- | --- |
| `receivers.csv`, `operators.geojson`, `model/` | the cluster's inputs; the model is from `score` |
| `backup/`, `receptions.parquet` | a backup taken under traffic, and its export |
| `cluster/`, `cluster.parquet` | the folder of `up`, stopped a little later, and its export |
| `received.json` | a token, and what its operator had received and marked before the backup |
"""

import asyncio
import contextlib
import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

from skywatch.client import Client
from tests.support.cluster import wait_until, write_operators

WORLD = {"receivers": 14, "aircraft": 7, "other_frames": 1, "routine_faults": "false"}
ATTACKS = {"quiet_s": 12, "attacks": '[{"kind": 1, "size": 200}]', "attacks_per_minute": 2}
FED_S = 136  # four segments, of which the last holds a checkpoint, and then some more
INPUTS = ("--receivers", "receivers.csv", "--operators", "operators.geojson")
ROLES = ("--role=read", "--role=mark", "--role=deliver")


class Release:
    def __init__(self, program, folder):
        self.program, self.folder = program, folder

    def run(self, *arguments, check=True):
        command = [self.program, *arguments]
        return subprocess.run(command, cwd=self.folder, check=check, capture_output=True, text=True)

    @contextlib.contextmanager
    def running(self, *arguments):
        with subprocess.Popen([self.program, *arguments], cwd=self.folder) as process:
            try:
                yield
            finally:
                process.terminate()

    @contextlib.contextmanager
    def up(self, name, *options):
        asking = ("status", "--dir", name, "--json")
        with self.running("up", "--dir", name, *INPUTS, *options):
            wait_until(lambda: not self.run(*asking, check=False).returncode, 300)
            yield json.loads(self.run(*asking).stdout)


def simulation(**settings):
    changes = (f"--set={name}={value}" for name, value in (WORLD | settings).items())
    return "simulate", "honest", "--out", "world", *changes


async def operate(client):
    verdicts, alerts, cursor = [], [], None

    async def take_alerts():
        async for alert in client.alerts(after=0):
            alerts.append(alert)

    taking, until = asyncio.create_task(take_alerts()), time.monotonic() + FED_S
    async with contextlib.aclosing(client.verdicts()) as events:
        async for event in events:
            if event.kind == "verdicts":
                verdicts += event.data
                cursor = cursor or {"id": event.id, "after": len(verdicts)}
            if time.monotonic() > until:
                break
    taking.cancel()
    marking = {"incidents": [alerts[0]["incident"]], "mark": "acknowledged"}
    await client.ack(1)
    await client.request("POST", "/v1/marks", marking)
    received = {"alerts": alerts, "verdicts": verdicts, "verdict_cursor": cursor}
    return received | {"acknowledged": 1, "marking": marking}


def make(release):
    folder = release.folder
    release.run(*simulation(duration_s=600))
    shutil.copy(folder / "world/receivers.csv", folder)
    write_operators(folder / "operators.geojson", ["world"])
    release.run("score", "world/recording.parquet", *INPUTS, "--out=world", "--save-model=model")
    with release.up("cluster", "--model=model") as status:
        token = release.run("token", "world", *ROLES, "--dir=cluster").stdout.strip()
        feeds = (f"--feed={address}" for address in status["feed"])
        with release.running(*simulation(duration_s=600, seed=1, attack_s=600, **ATTACKS), *feeds):
            received = asyncio.run(operate(Client(status["api"], token)))
            release.run("backup", "--dir=cluster", "--out=backup")
    (folder / "received.json").write_text(json.dumps({"token": token} | received))
    shutil.copytree(folder / "cluster", folder / "stopped")  # so that the export leaves no trace
    release.run("export", "receptions", "--dir=stopped", "--out=cluster.parquet")
    release.run("restore", "backup", "--out=restored")
    with release.up("restored"):
        release.run("export", "receptions", "--dir=restored", "--out=receptions.parquet")
    for name in ("world", "stopped", "restored", "cluster/run", "cluster/logs"):
        shutil.rmtree(folder / name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        make(Release(sys.argv[1], Path(scratch)))
        with tarfile.open(sys.argv[2], "w:xz", preset=9) as sample:
            for path in sorted(Path(scratch).iterdir()):
                sample.add(path, path.name)
