"""Archivers that die, restart, crawl or lose their disks. The rig checks every trim meanwhile."""

import asyncio
import errno
import itertools
import shutil

import pytest

from skywatch.cluster.right_of_way import RightOfWay
from skywatch.history.archive import building, folder, node, planning, trimming
from skywatch.history.archive.manifest import File, Manifest, Part, encode_manifest
from skywatch.history.archive.sources import Unavailable
from tests.history.archive.rig import STEP_S
from tests.storage.log.fake import FakeBus


def slow_writers(monkeypatch, seconds_by_machine):
    """Returns the list of the machines that begin each segment."""
    build, writers = building.Builder.build, []

    async def slow(self, before):
        writers.append((before.number + 1, self._node.machine))
        await asyncio.sleep(seconds_by_machine.get(self._node.machine, 0))
        await build(self, before)

    monkeypatch.setattr(building.Builder, "build", slow)
    return writers


async def untrimmed_s(rig):
    return STEP_S * (len(rig.world.entries("receptions-0")) - await rig.first("receptions-0"))


@pytest.mark.parametrize(("seed", "machines"), [*enumerate(["abc", "abcdef"] * 2)])
def test_every_entry_can_be_read_back_after_random_faults(run, seed, machines):
    async def story(rig):
        await rig.world.torment(list(rig.archivers.values()), 200)
        await asyncio.sleep(100)
        assert await untrimmed_s(rig) < 70
        assert not rig.problems()
        await rig.assert_nothing_is_lost(rig.history("elsewhere" if seed > 1 else None))

    run(story, seed, machines=machines, shards=1 + seed % 2)


def test_a_second_attempt_to_finish_a_segment_does_not_destroy_it(tmp_path):
    """The first was cancelled, but its thread went on."""
    own, name = folder.Folder(tmp_path), "2027-01-01/00000001"
    manifest = encode_manifest(Manifest([Part("whole", {}, {"entries": File.of("a", b"data")})]))
    own.stage(name, {"a": b"data"})
    own.finish(name, manifest)
    with pytest.raises(FileNotFoundError):
        own.finish(name, manifest)
    assert own.sound_bytes(name) == 4


@pytest.mark.parametrize("gap", [23, 29, 31])
def test_a_kill_at_any_step_on_the_disk_loses_nothing(run, monkeypatch, gap):
    """Every so many steps, so that over the segments the kills fall on each kind of step."""

    async def story(rig):
        steps, killed = itertools.count(), set()

        def fatal(name, step):
            def maybe(path, *more, **options):
                if deadly and next(steps) % gap == 0:
                    machine = path.relative_to(rig.config.folder).parts[1][-1]
                    killed.add(name)
                    rig.archivers[machine].kill()
                    revivals.put_nowait(machine)
                    raise asyncio.CancelledError
                return step(path, *more, **options)

            return maybe

        async def revive():
            while machine := await revivals.get():
                await asyncio.sleep(1)
                rig.archivers[machine].revive()

        deadly, revivals = True, asyncio.Queue()
        reviving = asyncio.create_task(revive())
        for owner, name in ((folder, "write_private"), (folder, "sync"), (folder.shutil, "rmtree")):
            monkeypatch.setattr(owner, name, fatal(name, getattr(owner, name)))
        await asyncio.sleep(400)
        deadly = False
        assert {"write_private", "sync"} <= killed
        assert await untrimmed_s(rig) < 100
        rig.pipeline.kill()
        await asyncio.sleep(50)
        reviving.cancel()
        assert rig.files("a") == rig.files("b") == rig.files("c")
        assert not list(rig.config.folder.glob("data/*/incoming/*"))
        await rig.assert_nothing_is_lost(rig.history())

    run(story)


@pytest.mark.parametrize("together", [False, True])
def test_it_keeps_up_though_no_archiver_runs_for_15_s(run, together):
    async def story(rig):
        for machine in "abc" * 25:
            for each in "abc" if together and machine == "a" else "" if together else machine:
                rig.archivers[each].kill()
                rig.archivers[each].revive()
            await asyncio.sleep(4)
        assert await untrimmed_s(rig) < 70
        await rig.assert_nothing_is_lost(rig.history())

    run(story)


def test_status_fails_on_the_age_of_the_oldest_unarchived_entry_across_restarts(run, monkeypatch):
    async def story(rig):
        await asyncio.sleep(100)
        assert not rig.problems()
        monkeypatch.setattr(planning.Planner, "plan", lambda *_: asyncio.sleep(0))
        await asyncio.sleep(450)
        for archiver in rig.archivers.values():
            archiver.kill()
            archiver.revive()
        await asyncio.sleep(10)
        age_s = rig.now() - rig.segments()[-1].through
        assert rig.problems() == [f"the oldest unarchived entry is {age_s:.0f} s old"] * 3

    run(story)


def test_it_carries_on_with_one_archiver_dead_and_trims_nothing_with_two(run):
    async def story(rig):
        await asyncio.sleep(70)
        rig.archivers["a"].kill()
        await asyncio.sleep(150)
        assert await untrimmed_s(rig) < 70
        rig.archivers["c"].kill()
        await asyncio.sleep(8)
        before = await rig.first("receptions-0")
        await asyncio.sleep(350)
        assert await rig.first("receptions-0") == before
        assert "no other archiver has taken a copy" in rig.nodes["b"].problems()[0]
        rig.archivers["a"].revive()
        await asyncio.sleep(40)
        assert await untrimmed_s(rig) < 70
        rig.pipeline.kill()
        await asyncio.sleep(40)
        shutil.rmtree(rig.folder("b"))
        await rig.assert_nothing_is_lost(rig.history())

    run(story)


@pytest.mark.parametrize("disk", ["empty", "old", "flipped bits", "truncated"])
def test_an_archiver_mends_its_disk_from_the_others(run, disk, tmp_path):
    async def story(rig):
        await asyncio.sleep(40)
        shutil.copytree(rig.folder("a"), tmp_path / "old")
        await asyncio.sleep(65)
        rig.archivers["a"].kill()
        if disk in ("empty", "old"):
            shutil.rmtree(rig.folder("a"))
        if disk == "old":
            shutil.copytree(tmp_path / "old", rig.folder("a"))
        for path in sorted(rig.folder("a").glob("segments/*/*/*"))[::3] if disk != "old" else []:
            data = bytearray(path.read_bytes())
            data[len(data) // 2] ^= 1
            path.write_bytes(data[:100] if disk == "truncated" else data)
        await rig.assert_nothing_is_lost(rig.history())
        rig.pipeline.kill()
        rig.archivers["a"].revive()
        await asyncio.sleep(40)
        assert rig.files("a") == rig.files("b") != {}
        assert not rig.problems()

    run(story)


def test_a_segment_that_nobody_has_is_an_error_and_never_a_gap(run):
    async def story(rig):
        await asyncio.sleep(110)
        for machine in "abc":
            min(rig.folder(machine).glob("segments/*/*/receptions-*")).unlink()
        with pytest.raises(Unavailable):
            await rig.assert_nothing_is_lost(rig.history())

    run(story)


def test_a_new_segment_whose_only_copy_is_damaged_is_written_again(run):
    async def story(rig):
        await asyncio.sleep(20)
        for machine in "bc":
            rig.archivers[machine].kill()
        await asyncio.sleep(30)
        max(rig.folder("a").glob("segments/*/*/receptions-*")).write_bytes(b"damaged")
        for machine in "bc":
            rig.archivers[machine].revive()
        await asyncio.sleep(200)
        assert await untrimmed_s(rig) < 70
        await rig.assert_nothing_is_lost(rig.history())

    run(story)


def test_each_segment_is_written_once_while_its_writer_keeps_pace(run, monkeypatch):
    writers = slow_writers(monkeypatch, dict.fromkeys("abcdef", 20))

    async def story(rig):
        await asyncio.sleep(400)
        numbers, machines = zip(*writers, strict=True)
        assert len(numbers) == len(set(numbers)) > 10
        assert len(set(machines)) > 3

    run(story, machines="abcdef")


def test_a_writer_that_never_finishes_holds_up_nothing_for_long(run, monkeypatch):
    slow_writers(monkeypatch, {"a": 1e6})

    async def story(rig):
        await asyncio.sleep(node.SLOW_S + 100)
        assert await untrimmed_s(rig) < 100

    run(story)


def test_a_slow_machine_leaves_the_writing_to_another(run, monkeypatch):
    monkeypatch.setattr(FakeBus, "slow", property(lambda bus: bus.store.machine == "a"))
    writers = slow_writers(monkeypatch, {})

    async def story(rig):
        await asyncio.sleep(130)
        assert {machine for number, machine in writers if number > 1} == {"b"}
        assert rig.held("a") == rig.held("b")

    run(story)


def test_it_goes_on_after_the_clock_was_set_back(run):
    async def story(rig):
        await asyncio.sleep(70)
        rig.skipped_s = -3600
        await asyncio.sleep(150)
        assert await untrimmed_s(rig) < 70

    run(story)


def test_slow_trimming_does_not_hold_up_the_next_segment(run, monkeypatch):
    monkeypatch.setattr(trimming, "trim", lambda *_: asyncio.sleep(60))

    async def story(rig):
        await asyncio.sleep(110)
        assert rig.held("c") == {1, 2, 3, 4}

    run(story)


def test_an_archiver_whose_disk_is_full_is_passed_over_until_it_has_room(run, monkeypatch):
    write, full = folder.write_private, {"a"}

    def write_if_there_is_room(path, content):
        if any(f"archiver-{machine}" in path.parts for machine in full):
            raise OSError(errno.ENOSPC, "No space left on device")
        write(path, content)

    async def story(rig):
        await asyncio.sleep(130)
        assert "No space" in rig.nodes["a"].problems()[0]
        assert await untrimmed_s(rig) < 70
        full.clear()
        await asyncio.sleep(10)
        assert not rig.problems()
        assert rig.held("a") == rig.held("b")

    monkeypatch.setattr(folder, "write_private", write_if_there_is_room)
    run(story)


def test_it_keeps_up_while_verdicts_are_always_late(run, monkeypatch):
    monkeypatch.setattr(RightOfWay, "is_claimed", lambda _: True)
    slow_writers(monkeypatch, dict.fromkeys("abc", 25))

    async def story(rig):
        await asyncio.sleep(900)
        assert await untrimmed_s(rig) < 200

    run(story)


@pytest.mark.xfail(reason="disks-fill-untrimmed", strict=True, raises=AssertionError)
def test_the_logs_stay_bounded_with_one_archiver_left(run):
    async def story(rig):
        await asyncio.sleep(70)
        for machine in "ac":
            rig.archivers[machine].kill()
        await asyncio.sleep(350)
        assert await untrimmed_s(rig) < 150

    run(story)


@pytest.mark.parametrize("its_disk_is_lost", [False, True])
def test_untrimmed_logs_lose_nothing_whatever_becomes_of_a_lone_archiver(run, its_disk_is_lost):
    """The two worlds are the same for as long as it is alone."""

    async def story(rig):
        await asyncio.sleep(70)
        for machine in "ac":
            rig.archivers[machine].kill()
        await asyncio.sleep(350)
        if its_disk_is_lost:
            rig.empty_the_disk("b")
        for machine in "ac":
            rig.archivers[machine].revive()
        await asyncio.sleep(200)
        assert await untrimmed_s(rig) < 150
        await rig.assert_nothing_is_lost(rig.history())

    run(story)
