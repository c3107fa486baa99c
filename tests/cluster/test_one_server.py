"""A network starts on one server, and grows to three machines with its data."""

import contextlib
import dataclasses

import pytest

from skywatch.base.errors import InputError
from skywatch.cluster.config import CONFIG_FILE, Role
from skywatch.cluster.planning import changes, plan
from skywatch.cluster.planning.healing import unfinished
from skywatch.testbed.simulator.saving import write_world
from skywatch.testbed.simulator.simulation import Simulation
from tests.cluster.live import SMALL, Run, check_export, check_order
from tests.cluster.settling import settled
from tests.cluster.test_datacenters import assert_any_one_could_be_lost, machines
from tests.cluster.test_machines import Fleet
from tests.cluster.test_plan import addresses
from tests.support.cluster import skywatch, wait_until, write_operators


@pytest.mark.parametrize("receivers", [40, 20_000])
def test_one_machine_has_all_the_work_and_its_lodgers_leave_as_others_come(receivers):
    first, *others = machines("abc")
    layout = plan.plan([first], receivers)
    assert layout.servers == ["m0", "m0-copy2", "m0-copy3"] and not unfinished(layout)
    assert {node.role for node in layout.nodes if node.machine == "m0"} == {*Role}
    assert not any(layout.workers(lodger.name) for lodger in layout.lodgers)
    ports = [*addresses(layout), *(each.address(each.port) for each in layout.machines)]
    assert len({*ports}) == len(ports) and all("7400" <= it[-4:] < "7500" for it in ports)
    for lodgers, machine in zip((1, 0), others, strict=True):
        layout = settled(changes.with_machine(layout, machine))
        assert len(layout.servers) == 3 and len(layout.lodgers) == lodgers
    assert_any_one_could_be_lost(layout)


def test_a_machine_that_was_added_by_mistake_can_be_removed_but_the_first_cannot():
    first, second = machines([None] * 2)
    layout = changes.with_machine(plan.plan([first], 40), second)
    for name in ("m0", "m0-copy2"):
        with pytest.raises(InputError, match="add one first"):
            changes.with_leaver(layout, name)
    layout = settled(changes.relieved(layout, "m1", ["m1"]), ["m1"])
    assert [*layout.places] == ["m0", "m0-copy2", "m0-copy3"] and not unfinished(layout)


@pytest.mark.cluster
async def test_one_server_serves_over_tls_and_grows_to_three_machines_under_load(tmp_path):
    simulation = Simulation(dataclasses.replace(SMALL, duration_s=900, attacks_per_minute=6))
    write_world(tmp_path, simulation)
    operators = write_operators(tmp_path / "world.geojson", ["world"])
    with contextlib.ExitStack() as stack:
        fleet = Fleet(tmp_path / "fleet", stack)
        inputs = "--receivers", tmp_path / "receivers.csv", "--operators", operators
        skywatch("init", fleet.address("m1", 1), "--out", fleet.folder, *inputs)
        fleet.serve("m1")
        first = fleet.running["m1"]
        alone = first.wait_ready()
        assert alone["may_fail"] == 0 and "m1 holds most replicas" in " ".join(alone["alarms"])
        refusal = first.run("machines", "safe", "m1", "--wait", check=False)
        assert refusal.returncode == 1 and "m1 holds most replicas" in refusal.stderr
        run = Run(first, simulation)

        def disturb():
            run.wait_for_second(10)
            for number in (2, 3):
                name = f"m{number}"
                first.run(
                    "machines", "add", fleet.address(name, number), "--out", fleet.folder / name
                )
                fleet.serve(name)
            grown = first.wait_ready()
            assert {node["machine"] for node in grown["nodes"]} == {"m1", "m2", "m3"}
            assert grown["may_fail"] == 1 and grown["safe_to_restart"] == ["m1", "m2", "m3"]
            wait_until(lambda: not any(first.folder.glob(f"lodgers/*/{CONFIG_FILE}")))
            wait_until(lambda: not any(first.folder.glob("data/lodgers/*")))
            run.enough.set()

        await run.play(disturb, ca=first.folder / "tls/ca.pem")
        check_order(run)
        first.stop()
        run.cluster = fleet.running["m2"]
        check_export(run, tmp_path)
        run.cluster.run("replay", "--sample", 20)
