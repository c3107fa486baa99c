from collections import Counter

import pytest
from msgspec.structs import replace

from skywatch.base.errors import InputError
from skywatch.cluster.access import access_of
from skywatch.cluster.config import Config, Machine, Role
from skywatch.cluster.planning import changes
from skywatch.cluster.planning.changes import (
    relieved,
    with_balance,
    with_machine,
    with_replacement,
    with_scrape_digest,
    with_shards,
)
from skywatch.cluster.planning.folders import local_machines, spread_folders
from skywatch.cluster.planning.plan import plan, plan_successor
from tests.cluster.settling import settled


def without_machine(layout, name):
    return changes.without_machine(relieved(layout, name), name)


def machines(count):
    return [Machine(f"m{index}", f"10.0.0.{index}", 7400) for index in range(count)]


def loopback():
    return [Machine(name, "127.0.0.1", 12000) for name in "abc"]


def addresses(layout):
    return [layout.address(node, port) for node in layout.nodes for port in node.ports]


@pytest.mark.parametrize("shards", [6, 9, 12, 15, 18])
def test_the_nodes_that_work_are_spread_evenly(shards):
    hosts = [replace(each, datacenter="abc"[n % 3]) for n, each in enumerate(machines(24))]
    layout = plan(hosts, 60_000, shards)
    busy = (Role.SCORER, Role.CALIBRATOR, Role.DISPATCHER, Role.LEARNER)
    nodes = [node for node in layout.nodes if node.role in busy]
    working = Counter(n.machine for n in nodes if n.role is not Role.SCORER or n.name[-1] != "c")
    assert len(working) == 18 and max(working.values()) - min(working.values()) <= 1


SIZES = [(loopback(), 1), (loopback(), 4000), (loopback(), 50_000), (machines(12), 50_000)]


@pytest.mark.parametrize(("hosts", "receivers"), SIZES)
def test_every_job_survives_the_loss_of_any_machine(hosts, receivers):
    layout = plan(hosts, receivers)
    for dead in hosts:
        left = [node for node in layout.nodes if node.machine != dead.name]
        assert {node.role for node in left} == set(Role)
        assert {n.index for n in left if n.role is Role.SCORER} == set(range(layout.shards))


@pytest.mark.parametrize(("hosts", "receivers"), SIZES)
def test_names_and_addresses_are_unique(hosts, receivers):
    layout = plan(hosts, receivers)
    assert len({node.name for node in layout.nodes}) == len(layout.nodes)
    assert len(set(addresses(layout))) == len(addresses(layout))


def test_a_dead_machines_shards_go_to_different_machines():
    layout = plan(machines(12), 50_000, shards=24)
    groups = [layout.group(Role.SCORER, shard) for shard in range(layout.shards)]
    pairs = [(writer.machine, standby.machine) for writer, standby, _reserve in groups]
    assert set(Counter(active for active, _ in pairs).values()) == {2}
    assert len(set(pairs)) == len(pairs)


@pytest.mark.parametrize("count", [18, 24, 48])
def test_in_a_larger_one_the_six_that_store_run_nothing_else_but_their_archivers(count):
    layout = plan(machines(count), 50_000 * (count - 6) // 12)
    for machine in layout.machines:
        roles = Counter(node.role for node in layout.nodes if node.machine == machine.name)
        if machine.name in layout.servers:
            assert roles == dict.fromkeys((Role.STORAGE, Role.KEEPER, Role.ARCHIVER), 1)
        else:
            busy = [roles[role] for role in (Role.INGEST, Role.SCORER, Role.GATEWAY, Role.ARCHIVER)]
            assert busy == [1, 3, 1, 1]
            assert roles.total() <= 9


@pytest.mark.parametrize("count", [6, 12, 17])
def test_a_large_cluster_gives_every_machine_the_same_busy_nodes(count):
    layout = plan(machines(count), 50_000 * count // 12)
    for machine in layout.machines:
        roles = Counter(node.role for node in layout.nodes if node.machine == machine.name)
        busy = [roles[role] for role in (Role.INGEST, Role.SCORER, Role.GATEWAY, Role.ARCHIVER)]
        assert busy == [1, 3, 1, 1]
        assert roles.total() <= 10


def test_a_cluster_planned_with_three_archivers_gets_one_on_every_machine():
    full = plan(machines(5), 10_000)
    old = replace(full, nodes=full.nodes[:-2])
    assert with_balance(old).nodes == with_balance(full).nodes == full.nodes


def test_adding_a_machine_moves_nothing_until_the_reshard():
    before = plan(machines(3), 4000)
    grown = with_machine(before, machines(4)[3])
    assert grown.nodes[: len(before.nodes)] == before.nodes
    after = with_shards(grown, 4)
    assert (after.version, after.generation, after.shards) == (3, 1, 4)
    assert len({after.group(Role.SCORER, shard)[0].machine for shard in range(4)}) == 4


def test_a_replacement_takes_the_same_nodes_to_its_own_address():
    before = plan(machines(3), 10)
    after = with_replacement(before, Machine("m1", "10.9.9.9", 9000))
    assert [node.name for node in after.nodes] == [node.name for node in before.nodes]
    assert after.addresses(Role.STORAGE, "client") == [
        "10.0.0.0:7401",
        "10.9.9.9:9001",
        "10.0.0.2:7401",
    ]


@pytest.mark.parametrize("count", [4, 5, 12])
def test_a_removed_machines_jobs_keep_their_ranks_and_stay_apart(count):
    before = plan(machines(count), 10_000)
    for gone in before.machines:
        assert not relieved(before, gone.name).workers(gone.name)
        after = without_machine(before, gone.name)
        assert {node.machine for node in after.nodes} == {m.name for m in after.machines}
        assert len(after.machines) == count - 1
        assert len(after.with_role(Role.GATEWAY)) >= 3
        assert len(set(addresses(after))) == len(addresses(after))
        for node in before.workers(gone.name):
            if node.role not in (Role.GATEWAY, Role.ARCHIVER):
                old, new = (each.group(node.role, node.index) for each in (before, after))
                assert [each.name for each in new] == [each.name for each in old]
                assert len({each.machine for each in new}) == len(new)
        grown = with_machine(after, Machine("new", "10.9.9.9", 7400))
        assert len({node.name for node in grown.nodes}) == len(grown.nodes)


def test_impossible_layouts_are_refused():
    with pytest.raises(InputError, match="at least 3"):
        plan(machines(2), 10)
    layout = plan(machines(3), 10)
    with pytest.raises(InputError, match="add one first"):
        without_machine(layout, "m1")
    with pytest.raises(InputError, match="two machines are named m1"):
        with_machine(layout, Machine("m1", "elsewhere", 7400))
    with pytest.raises(InputError, match="100 apart"):
        with_machine(layout, Machine("m9", "10.0.0.1", 7450))


def test_one_machines_folder_cannot_enrol_another_machine(tmp_path):
    spread_folders(tmp_path, plan(machines(3), 10), None)
    assert [*tmp_path.rglob("ca-key.pem")] == [tmp_path / "ca-key.pem"]


def test_more_shards_than_the_machines_can_run_are_refused():
    layout = plan(machines(3), 100)
    assert with_shards(layout, 24).shards == 24
    with pytest.raises(InputError, match="at most 24"):
        with_shards(layout, 80)
    with pytest.raises(InputError, match="at most 24"):
        plan(machines(3), 100, shards=25)


def test_a_removed_machines_name_gets_another_storage_server_and_a_replaced_one_the_same(tmp_path):
    def server_name(layout):
        return access_of(Config(folder=tmp_path, layout=layout, password="")).server("m4").name

    four = [Machine(f"m{n}", f"10.0.0.{n}", 7400) for n in range(1, 5)]
    layouts = [plan(four, 10)]
    for _ in range(2):
        layouts.append(settled(with_machine(without_machine(layouts[-1], "m4"), four[-1])))
    first, second, third = map(server_name, layouts)
    assert first == "m4" and len({first, second, third}) == 3
    assert server_name(with_replacement(layouts[-1], Machine("m4", "10.0.0.9", 7400))) == third


@pytest.mark.parametrize(("receivers", "each"), [(10, 1), (4000, 1), (20_000, 2), (40_000, 3)])
def test_every_machine_has_as_many_feed_addresses_as_machines_are_exchanged(receivers, each):
    layout = plan(machines(3), receivers)
    for n in range(4):
        grown = with_machine(layout, Machine(f"new{n}", f"10.1.0.{n}", 7400))
        layout = without_machine(grown, grown.machines[0].name)
        hosts = [feed.partition(":")[0] for feed in layout.addresses(Role.INGEST, "feed")]
        assert sorted(hosts) == sorted(each * [machine.host for machine in layout.machines])
        assert len(layout.with_role(Role.INGEST)) == len(grown.with_role(Role.INGEST))
    restored = plan_successor(layout, machines(3))
    feeds = restored.addresses(Role.INGEST, "feed")
    assert len(feeds) == 3 * each < len(restored.with_role(Role.INGEST))


def test_a_restored_cluster_takes_the_same_scrape_token():
    layout = with_scrape_digest(plan(machines(3), 10), b"digest")
    assert plan_successor(layout, machines(3)).scrape_digest == layout.scrape_digest != ""


def test_48_machines_on_one_host_have_ports_for_the_largest_network():
    layout = plan(local_machines(48, 3), 600_000)
    assert len({*addresses(layout)}) == len(addresses(layout)) > 300
