"""An ingest node that starts while storage has no majority takes feeders, and holds for them."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from skywatch.cluster import edits
from skywatch.cluster.config import Lost
from skywatch.cluster.registry import Change
from skywatch.core.intake.records import EXCESS, empty_batch
from skywatch.formats.receptions import Header, encode_entry
from skywatch.live.ingest.recording import parcels
from tests.live.ingest.simulation import keys_of, simulate
from tests.live.ingest.virtual_time import now
from tests.support.cluster import uuid_of

OUTAGES = {"no majority": "bc", "no server": "abc"}


async def restart(cluster, end="crash"):
    await getattr(cluster, end)(0)
    cluster.start(0)
    await asyncio.sleep(5)


async def send(cluster, row, serials):
    link = cluster.dial(row, 0)
    assert link, "it takes no feeders"
    for serial in serials:
        assert cluster.write(link, row, serial, now())
        await asyncio.sleep(0.3)
    link.socket.close()
    await asyncio.sleep(1.1)


async def repair(cluster):
    cluster.world.stopped.clear()
    await cluster.settle()
    await asyncio.sleep(3)


def recorded(cluster, row, *, judged=False):
    receptions = cluster.receptions()
    if judged:
        receptions = receptions[receptions["flags"] & EXCESS == 0]
    return sorted(serial for receiver, serial in keys_of(receptions) if receiver == row)


@pytest.mark.parametrize("end", ["crash", "stop"])
@pytest.mark.parametrize("disk", ["kept", "old"])
@pytest.mark.parametrize("outage", OUTAGES)
def test_all_is_recorded_once_through_two_restarts_in_one_outage(outage, disk, end, tmp_path):
    async def scenario(cluster):
        folder = cluster.config.data_dir(cluster.specs[0])
        await cluster.begin()
        cluster.world.stopped |= {*OUTAGES[outage]}
        await send(cluster, 0, range(5))
        shutil.copytree(folder, tmp_path / "old")
        await repair(cluster)
        await send(cluster, 0, range(5, 10))
        cluster.world.stopped |= {*OUTAGES[outage]}
        if disk == "old":
            shutil.copytree(tmp_path / "old", folder, dirs_exist_ok=True)
        for first in (10, 15):
            await restart(cluster, end)
            await send(cluster, 0, range(first, first + 5))
            assert "cannot record" in cluster.lives[0].node.problems()[0]
        await repair(cluster)
        assert not cluster.lives[0].node.alarms and not [*folder.glob("*.parcel")]

    cluster = simulate(scenario, 1, tmp_path)
    assert recorded(cluster, 0, judged=True) == [*range(20)]
    assert not cluster.breaches()


@pytest.mark.parametrize("outage", OUTAGES)
def test_it_keeps_newcomers_and_judges_no_revoked_feeder_by_an_old_registry(outage, tmp_path):
    async def scenario(cluster):
        await cluster.begin()
        await cluster.crash(0)
        cluster.world.stopped.add("a")
        await cluster.enrol(6)
        await cluster.edit(lambda registry: edits.revoke_receivers(registry, ["r1"]))
        cluster.world.stopped = {*OUTAGES[outage]}
        await restart(cluster)
        assert cluster.lives[0].node.registry.row_of(uuid_of("r1")) == 1
        await asyncio.gather(*(send(cluster, row, range(12)) for row in (0, 1, 6, 7)))
        await restart(cluster)
        await repair(cluster)

    cluster = simulate(scenario, 1, tmp_path)
    assert [len(recorded(cluster, row)) for row in (0, 1, 6, 7)] == [12, 12, 12, 0]
    assert [len(recorded(cluster, row, judged=True)) for row in (0, 1, 6)] == [12, 0, 12]


@pytest.mark.parametrize("copy", ["damaged", "missing"])
def test_with_no_copy_of_who_may_feed_it_waits_for_a_server(copy, tmp_path):
    async def scenario(cluster):
        await cluster.begin()
        path = cluster.config.data_dir(cluster.specs[0]) / "who-may-feed"
        path.write_bytes(path.read_bytes()[:-1]) if copy == "damaged" else path.unlink()
        cluster.world.stopped |= {*"abc"}
        await restart(cluster)
        assert not cluster.dial(0, 0)
        cluster.world.stopped.remove("a")
        await asyncio.sleep(8)
        await send(cluster, 0, range(5))
        await repair(cluster)

    assert recorded(simulate(scenario, 1, tmp_path), 0) == [*range(5)]


def test_a_run_records_its_own_parcels_even_if_it_numbered_them_too_low(tmp_path, monkeypatch):
    """As it would with a clock that had gone back."""

    async def scenario(cluster):
        await cluster.begin()
        await send(cluster, 0, range(10))
        cluster.world.stopped |= {*"bc"}
        await restart(cluster)
        await send(cluster, 0, range(10, 15))
        await repair(cluster)

    monkeypatch.setattr(parcels, "_PARCELS_PER_S", 0)
    assert recorded(simulate(scenario, 1, tmp_path), 0) == [*range(15)]


@pytest.mark.parametrize("fate", ["healed", "removed"])
def test_it_deposes_nobody_who_was_given_its_log_meanwhile(fate, tmp_path):
    async def scenario(cluster):
        await cluster.begin()
        layout, spec = cluster.config.layout, cluster.specs[0]
        cluster.world.isolate("a")
        await restart(cluster)
        lost = {"a": Lost(layout.machine("a"), [spec])} if fate == "healed" else {}
        nodes = [replace(spec, machine="b"), *cluster.specs[1:]]
        await cluster.edit(
            lambda _: Change(layout=replace(layout, version=2, nodes=nodes, lost=lost))
        )
        heir = await (await cluster.world.store("b").log("receptions-0")).take_over()
        cluster.world.cuts.clear()
        await asyncio.sleep(20)
        await heir.append(encode_entry(Header(0.0, now(), 0, 0), empty_batch(), 1))

    assert len(simulate(scenario, 1, tmp_path).entries(0)) == 1
