"""A cluster with a supervisor for each machine, and TLS between them."""

import contextlib

import pytest

from skywatch.cluster.ports import free_block
from tests.support.cluster import Cluster, skywatch, write_inputs

pytestmark = pytest.mark.cluster


@pytest.fixture(scope="module")
def machines(tmp_path_factory):
    folder, port = tmp_path_factory.mktemp("spread"), free_block()
    receivers, operators = write_inputs(folder)
    hosts = [f"m{number}=127.0.0.{number}:{port}" for number in (1, 2, 3)]
    skywatch("init", *hosts, "--out", folder, "--receivers", receivers, "--operators", operators)
    with contextlib.ExitStack() as stack:

        def serve(name):
            running[name] = stack.enter_context(Cluster(folder / name, "serve"))

        running = {"serve": serve}
        for name in ("m1", "m2", "m3"):
            serve(name)
        running["m1"].wait_ready()
        yield running
