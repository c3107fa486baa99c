"""A real S3-compatible store on loopback: SeaweedFS, whose program is `weed`."""

import contextlib
import json
import random
import shutil
import socket
import subprocess
from pathlib import Path

import pytest

from skywatch.base.children import dying_with_parent
from skywatch.cluster.registry import ObjectStore
from skywatch.history.archive.bucket import Bucket
from skywatch.history.archive.s3 import StoreError
from tests.support.cluster import wait_until

needs_seaweed = pytest.mark.skipif(not shutil.which("weed"), reason="SeaweedFS is not installed")
KEY_ID, SECRET = "tester", "a-secret-for-tests"
_SERVICES = "master", "volume", "filer", "s3"


def _free_ports(count):
    """Below those of clusters and the kernel, so none is taken while it is down."""
    with contextlib.ExitStack() as stack:
        found = []
        for port in random.sample(range(7_000, 10_000), 200):
            with contextlib.suppress(OSError):
                stack.enter_context(socket.socket()).bind(("127.0.0.1", port))
                found.append(port)
        return found[:count]


class Seaweed:
    def __init__(self, folder):
        self._folder, self._process = folder, None
        folder.mkdir(exist_ok=True)
        key = {"accessKey": KEY_ID, "secretKey": SECRET}
        user = {"name": "tester", "credentials": [key], "actions": ["Admin"]}
        (folder / "s3.json").write_text(json.dumps({"identities": [user]}))
        names = [f"{each}.port{kind}" for each in _SERVICES for kind in ("", ".grpc")]
        self._ports = dict(zip(names, _free_ports(len(names)), strict=True))
        self.endpoint = f"http://127.0.0.1:{self._ports['s3.port']}"
        self.environment = {
            "AWS_ENDPOINT_URL": self.endpoint,
            "AWS_ACCESS_KEY_ID": KEY_ID,
            "AWS_SECRET_ACCESS_KEY": SECRET,
        }

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.kill()

    def place(self, url="s3://skywatch/test", local_hours=None):
        return ObjectStore(url, self.endpoint, "us-east-1", KEY_ID, SECRET, local_hours)

    def start(self):
        command = ["weed", "server", "-s3", "-dir=.", "-s3.config=s3.json", "-s3.port.iceberg=0"]
        command += ["-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"]
        command += ["-master.volumeSizeLimitMB=1024", "-volume.max=50", "-volume.minFreeSpace=0"]
        command += ["-master.raftHashicorp", "-master.electionTimeout=1s"]
        command += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
        command += [f"-{name}={port}" for name, port in self._ports.items()]
        with (self._folder / "log").open("a") as log:
            self._process = subprocess.Popen(
                command, cwd=self._folder, stdout=log, stderr=log, preexec_fn=dying_with_parent()
            )
        wait_until(self._works, 120, (self._folder / "log").read_text)

    def kill(self):
        self._process.kill()
        self._process.wait()
        for each in _SERVICES:
            port = self._ports[f"{each}.port.grpc"]
            Path(f"/tmp/seaweedfs-{each}-grpc-{port}.sock").unlink(missing_ok=True)

    def _works(self):
        """The first write makes the bucket."""
        assert self._process.poll() is None, (self._folder / "log").read_text()
        try:
            Bucket.at(self.place(), "ready").put("ready", "ready", bytes(1 << 16))
        except StoreError:
            return False
        return True
