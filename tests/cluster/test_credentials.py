"""Rotating credentials under load, on a cluster that begins as an earlier release left it."""

import asyncio
import contextlib
import json
import shutil
import ssl
from dataclasses import replace
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec import structs

from skywatch.base.errors import SkywatchError
from skywatch.base.packing import pack, unpack
from skywatch.cli import credentials as commands
from skywatch.cluster.access import access_of
from skywatch.cluster.config import Config, Machine, load_config, tls_in
from skywatch.cluster.planning.certificates import Authority, new_key_in
from skywatch.cluster.planning.plan import plan
from skywatch.cluster.registry import FORMAT, Change
from skywatch.cluster.supervision.credentials import Standing, finish_exchange, list_keys
from skywatch.storage.log.access import ACCOUNT
from skywatch.storage.log.jetstream.connection import connection
from skywatch.testbed.simulator.saving import write_world
from skywatch.testbed.simulator.simulation import Simulation
from tests.cluster.live import SMALL, Run, check_export, check_order
from tests.cluster.test_machines import Fleet, get, servers_admitting
from tests.storage.log.fake import now, simulate
from tests.support.cluster import skywatch, wait_until, write_inputs


def as_an_earlier_release_left_it(folder, key):
    config, seed = load_config(folder), folder / "first-registry.bin"
    layout = structs.replace(config.layout, keys={})
    structs.replace(config, layout=layout).save()
    first = unpack(FORMAT, seed.read_bytes(), Change)
    seed.write_bytes(pack(FORMAT, structs.replace(first, layout=layout)))
    shutil.copy(key, folder / "tls")


async def while_connected(access, work):
    """Gives whether storage closed a connection that was made before the work."""
    async with connection(access, access.servers[0], ACCOUNT, broken := asyncio.Event()):
        await work
        return broken.is_set()


@pytest.mark.cluster
def test_every_credential_rotates_under_load_and_the_old_ones_open_nothing(tmp_path):
    simulation = Simulation(replace(SMALL, duration_s=900, attacks_per_minute=2))
    (tmp_path / "world").mkdir()
    write_world(tmp_path / "world", simulation)
    inputs = (
        "--receivers",
        tmp_path / "world/receivers.csv",
        "--operators",
        write_inputs(tmp_path)[1],
    )
    with contextlib.ExitStack() as stack:
        fleet, names = Fleet(tmp_path, stack), ("m1", "m2", "m3")
        hosts = [fleet.address(name, name[1]) for name in names]
        skywatch("init", *hosts, "--out", tmp_path, *inputs)
        for name in names:
            as_an_earlier_release_left_it(tmp_path / name, tmp_path / "ca-key.pem")
            fleet.serve(name)
        (tmp_path / "ca-key.pem").unlink()
        first, key = fleet.running["m1"], tmp_path / "safe.pem"
        first.wait_ready()
        assert "in a machine's folder" in first.run("credentials", "rotate", check=False).stderr
        first.run("credentials", "authority", "--out", key)
        shutil.copytree(tmp_path / "m2/tls", tmp_path / "copy/tls")
        old = access_of(structs.replace(load_config(tmp_path / "m2"), folder=tmp_path / "copy"))
        assert servers_admitting(old) == 3
        starts, run = [node["pid"] for node in first.nodes()], Run(first, simulation)

        def rotate():
            run.wait_for_second(3)
            first.run("credentials", "rotate", "--authority", key)
            run.wait_for_second(len(run.sent) + 3)
            run.enough.set()

        assert asyncio.run(while_connected(old, run.play(rotate, ca=old.tls.ca)))
        check_order(run)
        check_export(run, tmp_path)
        status = first.wait_ready()
        assert [node["pid"] for node in status["nodes"]] == starts
        assert not [*tmp_path.rglob("ca-key.pem")][1:]  # but for the copy
        assert "authority" not in str(status["alarms"])

        new = access_of(load_config(tmp_path / "m2"))
        assert servers_admitting(new) == 3
        shutil.copy(new.tls.passwords_file, old.tls.passwords_file)
        assert servers_admitting(old) == 0
        stranger = tls_in(tmp_path / "stranger")  # as whoever held the authority's key could make
        Authority.read(new.tls, key).enrol(Machine("m9", "127.0.0.1", 0), stranger)
        shutil.copy(new.tls.passwords_file, stranger.passwords_file)
        assert servers_admitting(new._replace(tls=stranger)) == 0
        with pytest.raises(OSError, match="401"):
            get(f"https://127.0.0.1:{fleet.port}/machine", stranger.client_context())
        shutil.copytree(tmp_path / "m2/tls", tmp_path / "forgetful/tls")
        (forgetful := tls_in(tmp_path / "forgetful")).passwords_file.unlink()
        assert servers_admitting(new._replace(tls=forgetful)) == 0

        operator = ssl.create_default_context(cafile=new.tls.ca)
        assert get(f"{status['api'][0]}/v1/operator", operator, first.token()) == 200
        lines = first.run("audit", "--format", "json").stdout.splitlines()
        actions = {record["action"] for record in map(json.loads, lines) if record["actor"]}
        assert {"authority.trusted", "credentials.rotation_begun", "machine.keys_set"} <= actions


@pytest.mark.cluster
def test_an_upgrade_shuts_out_a_removed_machine_with_no_rotation(tmp_path):
    receivers, operators = write_inputs(tmp_path)
    with contextlib.ExitStack() as stack:
        fleet, names = Fleet(tmp_path, stack), ("m1", "m2", "m3")
        hosts = [fleet.address(name, name[1]) for name in names]
        inputs = "--receivers", receivers, "--operators", operators
        skywatch("init", *hosts, "--out", tmp_path, *inputs)
        for name in names:
            as_an_earlier_release_left_it(tmp_path / name, key := tmp_path / "ca-key.pem")
        member = access_of(load_config(tmp_path / "m3"))
        removed = member._replace(tls=tls_in(tmp_path / "m9"))
        Authority.read(member.tls, key).enrol(Machine("m9", "127.0.0.1", 0), removed.tls)
        for name in names:
            fleet.serve(name)
        wait_until(lambda: all(load_config(tmp_path / name).layout.keys for name in names), 120)
        status = fleet.running["m1"].wait_ready()
        wait_until(lambda: not servers_admitting(removed))
        assert servers_admitting(member) == 3
        assert "removed machines" not in str(status["alarms"])
        with pytest.raises(OSError, match="401"):
            get(f"https://127.0.0.1:{fleet.port}/machine", removed.tls.client_context())


def test_no_key_is_listed_while_a_machine_has_yet_to_give_its_own(tmp_path):
    layout = plan([Machine(f"m{n}", f"10.0.0.{n}", 7400) for n in range(3)], 100)
    config, listed = Config(folder=tmp_path, layout=layout, machine="m0", password="p"), {}

    async def request(machine, *_):
        if machine.name == "m2" and now() < 30:
            raise SkywatchError("m2 does not answer")
        return Standing(f"key of {machine.name}", 0)

    async def edit(proposal, _author):
        listed.update(proposal(SimpleNamespace(layout=layout)).layout.keys)

    survey = SimpleNamespace(
        supervisor=SimpleNamespace(config=config), peers=SimpleNamespace(request=request)
    )
    simulate(lambda _world: list_keys(survey, SimpleNamespace(edit=edit), layout), 0)
    assert listed == {f"m{n}": [f"key of m{n}"] for n in range(3)}


@pytest.mark.parametrize("was_key_replaced", [False, True])
def test_an_exchange_of_keys_that_a_power_cut_interrupted_is_finished(tmp_path, was_key_replaced):
    tls, machine, authority = tls_in(tmp_path), Machine("a", "a.test", 0), Authority.create("test")
    authority.enrol(machine, tls)
    key = new_key_in(tls.key if was_key_replaced else tls.key.with_name("next-key.pem"))
    tls.cert.with_name("next-cert.pem").write_bytes(certificate := authority.certify(machine, key))
    finish_exchange(tls)
    assert tls.cert.read_bytes() == certificate
    assert tls.client_context()


def test_a_new_authority_that_no_machine_heard_of_can_be_made_again(tmp_path, monkeypatch):
    config, out = mock.Mock(folder=tmp_path / "a", tls=tls_in(tmp_path / "a")), tmp_path / "new.pem"
    config.layout.cluster_id = "test"
    Authority.create("test").enrol(Machine("a", "a.test", 0), config.tls)
    failing = mock.AsyncMock(side_effect=SkywatchError("no majority"))
    monkeypatch.setattr(commands, "is_served", lambda _config: True)
    monkeypatch.setattr(commands, "_with_rotation", failing)
    for _ in range(2):
        with pytest.raises(SkywatchError, match="no majority"):
            commands.authority_.callback(config, out)
