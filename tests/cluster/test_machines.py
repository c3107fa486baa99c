"""A cluster with a supervisor for each machine, and TLS between them."""

import asyncio
import contextlib
import shutil
import signal
import socket
import ssl
import urllib.request
from dataclasses import replace

import pytest

from skywatch.client import Client, RefusedError
from skywatch.cluster.access import access_of, connect, current_registry
from skywatch.cluster.config import load_config
from skywatch.cluster.planning.ports import BLOCK, free_block
from skywatch.storage.log.access import ACCOUNT
from skywatch.storage.log.jetstream.connection import BROKEN, connection
from skywatch.testbed.simulator.saving import write_world
from skywatch.testbed.simulator.simulation import Simulation
from tests.cluster.live import SMALL, Run, check_export, check_order
from tests.support.cluster import Cluster, skywatch, wait_until, write_inputs

pytestmark = pytest.mark.cluster

MOVING_ROLES = ("ingest", "scorer", "calibrator", "learner", "dispatcher")


class Fleet:
    """Machine mN has the address 127.0.0.N."""

    def __init__(self, folder, stack):
        self.folder, self.port, self.running = folder, free_block(), {}
        self._stack = stack
        # So that no cluster that starts meanwhile finds this block free.
        stack.enter_context(socket.create_server(("127.0.0.1", self.port + BLOCK - 1)))

    def address(self, name, number):
        return f"{name}=127.0.0.{number}:{self.port}"

    def serve(self, name, *options):
        self.running[name] = self._stack.enter_context(
            Cluster(self.folder / name, "serve", *options)
        )


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    folder = tmp_path_factory.mktemp("spread")
    receivers, operators = write_inputs(folder)
    with contextlib.ExitStack() as stack:
        fleet = Fleet(folder, stack)
        hosts = [fleet.address(f"m{number}", number) for number in (1, 2, 3)]
        skywatch(
            "init", *hosts, "--out", folder, "--receivers", receivers, "--operators", operators
        )
        fleet.serve("m1")
        fleet.serve("m2")
        fleet.serve("m3", "--data", folder / "disk")
        fleet.running["m1"].wait_ready()
        yield fleet


def get(url, context, token=""):
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    with urllib.request.urlopen(request, context=context, timeout=30) as response:
        return response.status


def servers_admitting(access):
    async def admits(server):
        with contextlib.suppress(*BROKEN):
            async with connection(access, server, ACCOUNT):
                return True
        return False

    return sum(asyncio.run(admits(server)) for server in access.servers)


def operator_context(fleet):
    return ssl.create_default_context(cafile=fleet.folder / "m1/tls/ca.pem")


def test_operators_get_tls_and_only_members_reach_a_supervisor(fleet):
    token = fleet.running["m2"].token()
    for url in fleet.running["m3"].wait_ready()["api"]:
        assert url.startswith("https://")
        assert get(f"{url}/v1/alerts", operator_context(fleet), token) == 200
    metrics = f"https://127.0.0.2:{fleet.port}/metrics"
    assert get(metrics, load_config(fleet.folder / "m1").tls.client_context()) == 200
    with pytest.raises(OSError):
        get(metrics, operator_context(fleet))
    assert any((fleet.folder / "disk" / "storage-2").iterdir())


async def test_the_client_trusts_only_the_authority_that_it_is_given(fleet):
    machine = fleet.running["m1"]
    urls, made = machine.wait_ready()["api"], machine.run("token", "world")
    assert not made.stderr
    token, ca = made.stdout.strip(), fleet.folder / "m1/tls/ca.pem"
    assert (await anext(Client(urls, token, ca=ca).verdicts())).kind == "status"
    with pytest.raises(RefusedError, match=r"tls/ca\.pem"):
        await anext(Client(urls, token).verdicts())


def test_a_dead_machine_is_replaced_at_another_address(fleet):
    first, token = fleet.running["m1"], fleet.running["m1"].token()
    fleet.running["m2"].stop(signal.SIGKILL)
    shutil.rmtree(fleet.folder / "m2")
    assert "m2: does not answer" in first.status()["problems"]
    mistaken = "machines", "replace", fleet.address("m3", 5), "--out", fleet.folder / "m2"
    assert "m3 is running" in first.run(*mistaken, check=False).stderr
    replacing = "machines", "replace", fleet.address("m2", 5), "--out", fleet.folder / "m2"
    assert "m2 may hold receptions" in first.run(*replacing, check=False).stderr
    first.run(*replacing, "--lose-backlog")
    fleet.serve("m2")
    url = next(url for url in first.wait_ready()["api"] if "127.0.0.5" in url)
    assert get(f"{url}/v1/alerts", operator_context(fleet), token) == 200


def test_an_add_that_fails_changes_nothing(fleet, tmp_path):
    first, unwritable = fleet.running["m1"], fleet.folder / "m1" / "cluster.json" / "m9"
    for machine, out in ((fleet.address("m9", 9), unwritable), (fleet.address("m3", 3), tmp_path)):
        assert first.run("machines", "add", machine, "--out", out, check=False).returncode
    assert len(current_registry(load_config(first.folder)).layout.machines) == 3
    assert not any(tmp_path.iterdir())


def test_a_machine_is_added_and_takes_on_scorers(fleet):
    first = fleet.running["m1"]
    unserved = load_config(first.folder)
    first.run("machines", "add", fleet.address("m4", 4), "--out", fleet.folder / "m4")
    first.run("reshard", 2)
    fleet.serve("m4")
    assert f"127.0.0.4:{fleet.port + 3}" in first.wait_ready()["feed"]
    assert len(first.active("scorer")) == 2
    assert first.nodes(role="scorer", machine="m4")

    async def reached():
        async with connect(unserved) as (store, _):
            return sorted(store.links.all)

    assert asyncio.run(reached()) == ["m1", "m2", "m3", "m4"]


def test_a_machine_is_removed_under_load_and_never_starts_again(fleet, tmp_path):
    first, leaving = fleet.running["m1"], fleet.running["m3"]
    simulation = Simulation(replace(SMALL, duration_s=600, attacks_per_minute=2))
    write_world(tmp_path, simulation)
    first.run("receivers", "add", tmp_path / "receivers.csv")
    jobs = {node["name"] for node in first.wait_ready()["nodes"] if node["role"] in MOVING_ROLES}
    shutil.copytree(leaving.folder, tmp_path / "m3")
    run = Run(first, simulation)

    def remove():
        run.wait_for_second(3)
        first.run("machines", "remove", "m3")
        run.wait_for_second(len(run.sent) + 3)
        run.enough.set()

    asyncio.run(run.play(remove, ca=first.folder / "tls/ca.pem"))
    nodes = first.wait_ready()["nodes"]
    assert {node["machine"] for node in nodes} == {"m1", "m2", "m4"}
    assert jobs <= {node["name"] for node in nodes}
    check_order(run)
    check_export(run, tmp_path)
    first.run("replay", "--sample", 100)

    assert leaving.process.wait(60)
    gone = access_of(load_config(tmp_path / "m3"))
    wait_until(lambda: servers_admitting(gone) == 0)
    assert "m3 has been removed" in leaving.log_text()
    assert "m3 has been removed" in skywatch("serve", "--dir", tmp_path / "m3", check=False).stderr
    assert "at least 3 machines" in first.run("machines", "remove", "m2", check=False).stderr
