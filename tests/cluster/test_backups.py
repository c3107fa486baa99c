import asyncio
import contextlib
import shutil

import pytest
from msgspec.structs import fields

from skywatch.base.errors import FormatError, InputError
from skywatch.base.packing import pack
from skywatch.cluster.backups.folder import LOGS_FILE, SavedLogs
from skywatch.cluster.backups.restore import WAITING, _whole, end_of_leap, load_if_waiting
from skywatch.cluster.config import Config, Layout, load_config
from skywatch.cluster.logs import upstream_rank
from skywatch.cluster.ownership import claim_data, confirm_data
from skywatch.cluster.planning.folders import local_folder, spread_folders, whole_folder
from skywatch.cluster.planning.plan import plan
from skywatch.cluster.registry import (
    FORMAT,
    Airspace,
    Author,
    Change,
    Hub,
    Invitation,
    Operator,
    Owner,
    Predecessor,
    Receiver,
    Registry,
    Settings,
    Token,
    pack_region,
)
from skywatch.cluster.supervision.stopped import reading
from tests.cluster.test_plan import machines
from tests.storage.log.fake import simulate


@pytest.fixture
def backup(tmp_path):
    with SavedLogs.writing(tmp_path, "one") as saved:
        saved.add_log("alerts", False)
        saved.add("alerts", 5, b"the fifth entry")
    return tmp_path


def test_an_update_that_fails_leaves_the_earlier_backup_whole(backup):
    with pytest.raises(TimeoutError), SavedLogs.writing(backup, "one") as saved:
        saved.begin_at("alerts", 9)
        saved.add("alerts", 9, b"the ninth entry")
        raise TimeoutError
    with SavedLogs.reading(backup) as saved:
        assert [saved.get("alerts", n) for n in saved.span("alerts")] == [b"the fifth entry"]


def test_another_clusters_backup_is_not_overwritten(backup):
    with pytest.raises(InputError, match="another cluster"), SavedLogs.writing(backup, "two"):
        pass


def test_a_damaged_entry_is_refused(backup):
    path = backup / LOGS_FILE
    path.write_bytes(path.read_bytes().replace(b"fifth", b"sixth"))
    with pytest.raises(FormatError, match="entry 5 of alerts"), SavedLogs.reading(backup) as saved:
        saved.get("alerts", 5)


def test_a_first_backup_that_failed_cannot_be_restored(tmp_path):
    with pytest.raises(TimeoutError), SavedLogs.writing(tmp_path, "one"):
        raise TimeoutError
    with pytest.raises(InputError, match="never finished"), SavedLogs.reading(tmp_path):
        pass


def test_every_field_of_the_registry_is_restored():
    layout = Layout("one", 0, [1], [], [])
    registry, restored = Registry(), Registry()
    everything = Change(
        predecessors=[Predecessor("zero", 7, 9000)],
        receivers={0: Receiver("r0", 60, 25, 0, b"uuid")},
        hubs=[Hub("north", b"hub", {b"source": b"uuid"})],
        operators=[Operator("west", pack_region({}))],
        tokens=[Token(b"token", "west", 1.0)],
        settings=Settings(30),
        layout=layout,
        listed={"r0": b"row"},
        restored=True,
        earlier_regions=[[Operator("east", pack_region({}))]],
        ever_enrolled=[b"withdrawn"],
        owners={"r0": Owner(b"key", 1.0, True, 1.0)},
        invitations=[Invitation(b"code", "club", 2, 9.0)],
        airspace={"fir": [Airspace("fir", "EETT", None, 0, None, None, b"shape")]},
        author=Author(1.0, "somebody"),
    )
    assert all(getattr(everything, field.name) for field in fields(Change))
    registry.apply(everything)
    restored.apply(_whole(registry, layout, everything.earlier_regions))
    assert vars(restored) == vars(registry)


def test_each_restore_leaps_past_what_any_earlier_one_can_have_numbered():
    now, busy_hour = 1_800_000_000.0, 3_000_000
    first = end_of_leap(0, now)
    of_its_backup = end_of_leap(first, now + 3600)
    of_the_first_backup_again = end_of_leap(0, now + 7200)
    assert first + busy_hour < of_its_backup < of_the_first_backup_again - busy_hour
    assert of_the_first_backup_again < 2**53


@pytest.mark.parametrize(
    ("last_leap", "now"), [(0, 60.0), (1_800_000_000_000, 60.0), (1_900_000_000_000, 1.8e9)]
)
def test_a_clock_that_is_behind_still_leaps_and_not_twice_to_one_place(last_leap, now):
    ends = {end_of_leap(last_leap, now) for _ in range(3)}
    assert len(ends) == 3 and min(ends) > max(last_leap, 10**12) + 10**7


def test_logs_are_cut_before_the_logs_that_they_refer_to():
    names = ["archive", "alerts", "shard-1-0", "shard-0-0", "checkpoints-0-0", "calibration"]
    names += ["cells", "receptions-0", "registry"]
    assert sorted(set(names), key=upstream_rank) == names


def test_up_refuses_the_folder_of_a_restore_that_did_not_finish(tmp_path):
    (tmp_path / WAITING).mkdir()
    with pytest.raises(InputError, match="did not finish"):
        local_folder(tmp_path, 10)


def test_a_restore_that_was_never_started_is_not_read(tmp_path):
    (tmp_path / WAITING).mkdir()
    with pytest.raises(InputError, match="`skywatch up` once"):
        asyncio.run(reading(config_of("new", tmp_path)).__aenter__())


def config_of(cluster_id, folder):
    return Config(folder=folder, layout=Layout(cluster_id, 1, [1], [], []), password="")


def test_a_disk_is_refused_to_another_cluster_until_it_is_emptied(tmp_path):
    old, new = config_of("old", tmp_path), config_of("new", tmp_path)
    claim_data(old)
    (tmp_path / "data/storage-0/jetstream").mkdir(parents=True)
    claim_data(old)
    with pytest.raises(InputError, match="another cluster"):
        claim_data(new)
    shutil.rmtree(tmp_path / "data/storage-0")
    claim_data(new)
    (tmp_path / "data/storage-0/jetstream").mkdir(parents=True)
    claim_data(new)


def test_the_disk_of_an_earlier_release_goes_to_the_cluster_that_its_registry_names(tmp_path):
    (tmp_path / "data/storage-0/jetstream").mkdir(parents=True)
    old, new, registry = config_of("old", tmp_path), config_of("new", tmp_path), Registry()
    registry.apply(Change(layout=old.layout))
    claim_data(new)
    with pytest.raises(InputError, match="another cluster"):
        confirm_data(new, registry)
    claim_data(old)
    confirm_data(old, registry)
    with pytest.raises(InputError, match="another cluster"):
        claim_data(new)


@pytest.mark.parametrize("stored", ["old", "new"])
def test_a_waiting_backup_is_deleted_only_once_its_own_cluster_is_in_storage(tmp_path, stored):
    (tmp_path / WAITING).mkdir()

    async def scenario(world):
        store, change = world.store("a"), Change(layout=config_of(stored, tmp_path).layout)
        await (await store.ledger("registry")).append(pack(FORMAT, change))
        await load_if_waiting(config_of("new", tmp_path), store)

    with pytest.raises(InputError) if stored == "old" else contextlib.nullcontext():
        simulate(scenario, 0)
    assert (tmp_path / WAITING).exists() == (stored == "old")


def test_an_earlier_releases_disk_is_refused_to_a_restore_before_any_node_starts(tmp_path):
    layout = plan(machines(3), 10)
    whole_folder(tmp_path / "whole", layout)
    for config in (load_config(tmp_path / "whole"), *spread_folders(tmp_path, layout, None)):
        (config.folder / "data/storage-0/jetstream").mkdir(parents=True)
        with pytest.raises(InputError):
            claim_data(config)
