"""The archive in an object store that fails in every way. tests/cluster has a real one."""

import asyncio
import itertools
import shutil

import pytest
from msgspec.structs import replace
from obstore.exceptions import GenericError
from obstore.store import MemoryStore

from skywatch.base.errors import FormatError, SkywatchError
from skywatch.base.packing import pack
from skywatch.cluster.backups.folder import ARCHIVE_FOLDER, SavedLogs
from skywatch.cluster.registry import FORMAT, Change
from skywatch.history.archive.bucket import Bucket
from skywatch.history.archive.catalogue import Segment
from skywatch.history.archive.folder import Folder
from skywatch.history.archive.manifest import File, Manifest, Part
from skywatch.history.archive.relocating import _require_all
from skywatch.history.archive.s3 import StoreError
from skywatch.history.archive.shelf import put
from skywatch.history.archive.sources import Sources, Unavailable
from skywatch.history.backups.making import copy_cluster
from skywatch.history.backups.places import opened, updating
from skywatch.history.backups.taking import take
from tests.history.archive.stores import DIRECT, DURABLE, PLACE, Died
from tests.live.ingest.made_up import AIRCRAFT


def configure(rig, **settings):
    rig.registry.apply(Change(settings=replace(rig.registry.settings, **settings)))


def alarms(rig):
    return [alarm for node in rig.nodes.values() for alarm in node.alarms.values()]


def on_disks(rig):
    return set().union(*map(rig.held, rig.archivers))


def in_store(rig):
    bucket = Bucket.at(PLACE, "test")
    return {each.number for each in rig.segments() if bucket.manifest(bucket.name_of(each))}


def upload(bucket, text):
    contents = {name: f"{name} {text}".encode() for name in "ab"}
    files = {name: File.of(name, data) for name, data in contents.items()}
    put(bucket, "one", Manifest([Part("whole", {}, files)]), contents.get)


@pytest.mark.parametrize("fate", [Died, GenericError])
def test_no_interleaving_of_a_dying_upload_and_a_rival_leaves_the_store_without(store, fate):
    bucket = Bucket.at(PLACE, "test")
    for rival_at, dies_at in itertools.product(range(22), repeat=2):
        store.memory, store.before = MemoryStore(), lambda request: None
        upload(bucket, "first")
        rival, requests = Bucket.at(DIRECT, "test"), itertools.count()

        def before(_, rival=rival, requests=requests, steps=(rival_at, dies_at)):
            assert rival.manifest("one")
            if (step := next(requests)) == steps[0]:
                upload(rival, "rival")
            if step == steps[1] or (step > steps[1] and fate is Died):
                raise fate("died")

        store.before = before
        try:
            upload(bucket, "second")
        except (Died, StoreError):
            assert min(rival_at, dies_at) < 21  # so the steps cover a whole upload
        assert rival.sound_bytes("one")
        upload(rival, "last")
        assert len(store.paths()) == 3 and rival.read("one", "a") == b"a last"


def test_a_number_that_is_given_again_is_not_taken_for_stored(store):
    bucket, segment = Bucket.at(PLACE, "test"), Segment(2, "day/00000002", time=5.0)
    assert bucket.name_of(segment) != bucket.name_of(replace(segment, time=65.0))


def test_the_machines_keep_everything_until_the_store_is_declared_durable(run, store):
    async def story(rig):
        await asyncio.sleep(100)
        configure(rig, object_store=PLACE)
        await asyncio.sleep(200)
        stored = in_store(rig)
        assert len(stored) > 6 and all(stored <= rig.held(machine) for machine in "abc")
        assert len(store.paths("00000002")) == len([*rig.folder("a").glob("*/*/00000002/*")])

        configure(rig, object_store=DURABLE)
        await asyncio.sleep(100)
        assert stored.isdisjoint(on_disks(rig)) and on_disks(rig)
        assert not rig.problems() and not alarms(rig)
        await rig.assert_nothing_is_lost(rig.history("elsewhere"))

        configure(rig, object_store=PLACE)
        await asyncio.sleep(60)
        configure(rig, object_store=None)
        assert all(stored <= rig.held(machine) for machine in "abc") and not rig.problems()
        await rig.assert_nothing_is_lost(rig.history())

    run(story)


@pytest.mark.parametrize("fault", ["down", "full", "garbling", "forgetting"])
def test_a_failing_store_is_reported_and_costs_nothing(run, store, fault):
    async def story(rig):
        configure(rig, object_store=DURABLE)
        await asyncio.sleep(150)
        store.fault, before = fault, len(rig.segments())
        await asyncio.sleep(200)
        rig.archivers["a"].kill()
        rig.archivers["a"].revive()
        await asyncio.sleep(40)
        since = set(range(before + 1, len(rig.segments()) - 1))
        assert len(since) > 3 and all(since <= rig.held(machine) for machine in "abc")
        assert not rig.problems() and "the object store lacks" in alarms(rig)[0]
        assert await rig.first("receptions-0") > rig.segments()[before + 1].ends["receptions-0"]
        if fault == "down":
            with pytest.raises(Unavailable, match="cannot list the object store: down"):
                await rig.assert_nothing_is_lost(rig.history())
        store.fault = None
        await asyncio.sleep(100)
        assert since.isdisjoint(on_disks(rig)) and not alarms(rig)
        await rig.assert_nothing_is_lost(rig.history())

    run(story)


def test_a_long_address_does_not_crowd_out_the_cause(store):
    def refuse(request):
        address = f"https://s3.eu-north-1.example.com/bucket?prefix={'long%2F' * 50}"
        raise GenericError(
            f"Generic S3 error: Error performing list request: Error performing GET {address} in "
            "8.8ms - Server returned non-2xx status code: 403 Forbidden: <Code>Skewed</Code>"
        )

    store.before = refuse
    with pytest.raises(StoreError, match=r"at https://s3\.eu-north-1\.example\.com: .*403.*Skewed"):
        Bucket.at(PLACE, "test").manifest("one")


@pytest.mark.parametrize("lost", ["/receptions-", "/manifest.json"])
def test_a_reader_is_told_that_the_stores_only_copy_is_damaged(run, store, lost):
    async def story(rig):
        configure(rig, object_store=DURABLE)
        await asyncio.sleep(200)
        store.rot(lost)
        with pytest.raises(Unavailable, match="nor does the object store"):
            await rig.assert_nothing_is_lost(rig.history())

    run(story)


def test_what_the_store_has_lost_since_is_mended_before_a_copy_is_dropped(run, store):
    async def story(rig):
        configure(rig, object_store=PLACE)
        await asyncio.sleep(200)
        store.memory.delete(store.paths("00000002"))
        store.rot("/receptions-")
        configure(rig, object_store=DURABLE)
        await asyncio.sleep(100)
        assert min(on_disks(rig)) > 4
        await rig.assert_nothing_is_lost(rig.history())

    run(story)


def test_another_archiver_sends_for_a_dead_one_and_an_empty_disk_takes_only_the_recent(run, store):
    async def story(rig):
        configure(rig, object_store=DURABLE)
        await asyncio.sleep(100)
        rig.archivers["a"].kill()
        shutil.rmtree(rig.folder("a"))
        await asyncio.sleep(400)
        assert len(in_store(rig)) >= len(rig.segments()) - 2
        rig.archivers["a"].revive()
        await asyncio.sleep(60)
        assert min(on_disks(rig)) > len(rig.segments()) - 6 and not rig.problems()
        await rig.assert_nothing_is_lost(rig.history())

    run(story, machines="abcde")


def test_the_retention_thins_the_stores_segments(run, store):
    async def story(rig):
        rig.suspect = AIRCRAFT[0]
        configure(rig, object_store=DURABLE, retention_days=1)
        await asyncio.sleep(300)
        bucket, first = Bucket.at(PLACE, "test"), rig.segments()[1]
        whole = bucket.sound_bytes(name := bucket.name_of(first))
        rig.let_days_pass(3)
        await asyncio.sleep(200)
        assert len(bucket.versions(name)) == 1 and bucket.manifest(name).thinned
        assert bucket.sound_bytes(name) < whole
        log = await rig.history().log("receptions-0")
        heads = {head async for each in log.batches(1, 8) for head in each.receptions["head"]}
        assert {head & 0xFFFFFF for head in heads} == {AIRCRAFT[0]}

    run(story)


def test_a_retention_that_is_lifted_while_the_store_is_down_thins_nothing(run, store):
    async def story(rig):
        configure(rig, object_store=DURABLE, retention_days=1)
        await asyncio.sleep(300)
        store.fault = "down"
        rig.let_days_pass(3)
        await asyncio.sleep(100)
        configure(rig, retention_days=None)
        store.fault = None
        await asyncio.sleep(200)
        bucket = Bucket.at(PLACE, "test")
        assert not any(bucket.manifest(bucket.name_of(s)).thinned for s in rig.segments()[:4])

    run(story)


def test_a_backup_in_a_store_survives_a_failed_run_and_is_mended(run, store, tmp_path):
    async def back_up(rig, recheck=False):
        with updating(PLACE, tmp_path, recheck) as backup:
            await copy_cluster(rig.config, rig.store, backup, rig.registry)

    def restored(name):
        with opened(PLACE, tmp_path) as backup:
            take(backup, tmp_path / name)
        with SavedLogs.reading(tmp_path / name) as saved:
            return saved.spans()

    async def story(rig):
        change = Change(dict(enumerate(rig.registry.receivers)))
        await (await rig.store.ledger("registry")).append(pack(FORMAT, change))
        configure(rig, object_store=DURABLE)
        await asyncio.sleep(200)
        await back_up(rig)
        first = restored("first")
        assert 2 not in on_disks(rig)
        assert Folder(tmp_path / "first" / ARCHIVE_FOLDER).sound_bytes(rig.segments()[1].name)
        await asyncio.sleep(100)
        store.fault = "garbling"
        with pytest.raises(StoreError):
            await back_up(rig)
        store.fault = None
        assert restored("same") == first

        store.rot(f"backup/test/segments/{rig.segments()[1].name}")
        with pytest.raises(FormatError, match="missing or damaged"):
            restored("damaged")
        await back_up(rig, recheck=True)
        assert restored("later")["alerts"].stop > first["alerts"].stop

    run(story)


def test_a_move_is_refused_if_the_new_store_lacks_only_the_newest_segment(run, store):
    async def story(rig):
        configure(rig, object_store=DURABLE)
        await asyncio.sleep(200)
        rig.pipeline.kill()
        await asyncio.sleep(150)
        sources = Sources.of_cluster(rig.config, rig.store, rig.registry)
        assert not on_disks(rig)
        await _require_all(rig.store, sources)
        store.memory.delete(store.paths((newest := rig.segments()[-1]).name))
        with pytest.raises(SkywatchError, match=newest.name):
            await _require_all(rig.store, sources)

    run(story)


def test_the_store_is_not_waited_for_while_a_machine_has_the_segment(run, store):
    async def story(rig):
        await asyncio.sleep(200)
        segment, asked = rig.segments()[1], []
        holders = [machine for machine in "abcde" if segment.number in rig.held(machine)]
        path, other = f"segments/{segment.name}", min(set("abcde") - set(holders))
        shutil.copytree(rig.folder(holders[0]) / path, rig.folder(other) / path)
        for machine in holders:
            shutil.rmtree(rig.folder(machine) / path)

        async def bucket():
            asked.append(True)

        archivers = [each for each in rig.layout.nodes if each.name.startswith("archiver")]
        sources = Sources(rig.store.bus, [], lambda: archivers, bucket=bucket)
        assert await sources.fetch(segment, lambda part: part.files) and not asked

    run(story, machines="abcde")


def test_old_segments_are_read_again_though_new_ones_come_faster(run, store, monkeypatch):
    monkeypatch.setattr("skywatch.history.archive.uploading.SCRUB_PAUSE_S", 45)

    async def story(rig):
        configure(rig, object_store=PLACE)
        await asyncio.sleep(200)
        store.rot("00000001")
        await asyncio.sleep(450)
        assert 1 in in_store(rig)

    run(story)


def test_what_a_durable_store_loses_later_is_found_and_what_another_loses_is_mended(run, store):
    async def story(rig):
        configure(rig, object_store=PLACE)
        await asyncio.sleep(150)
        store.rot("00000002")
        await asyncio.sleep(300)
        assert 2 in in_store(rig) and not alarms(rig)

        configure(rig, object_store=DURABLE)
        rig.pipeline.kill()
        await asyncio.sleep(100)
        (path,) = store.paths("00000002")[-1:]
        sound = store.memory.get(path).bytes()
        store.rot(path)
        await asyncio.sleep(20 * len(rig.segments()) + 100)
        rig.archivers["a"].kill()
        rig.archivers["a"].revive()
        await asyncio.sleep(10)
        assert "lost or damaged 1 segments" in alarms(rig)[0] and "00000002" in alarms(rig)[0]
        store.memory.put(path, bytes(sound))
        await asyncio.sleep(30)
        assert not alarms(rig)

    run(story)
