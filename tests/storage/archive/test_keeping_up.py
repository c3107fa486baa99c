"""Archivers that are slow, or have much to copy, neither hold each other up nor repeat work."""

import asyncio
import errno
import re
from collections import Counter
from statistics import median

import pytest

from skywatch.cluster.right_of_way import RightOfWay
from skywatch.storage.archive import builder, node, sharing, writing
from skywatch.storage.archive.shelf import Shelf
from skywatch.storage.archive.sources import Unavailable
from tests.storage.log.fake import FakeBus


class Downloads:
    """Watches, and slows, what one archiver asks of the others' shelves."""

    def __init__(self, monkeypatch, machine):
        self.delay_s = lambda request: 0
        self.donors, self.at_once, self._asked = Counter(), [], 0
        request = FakeBus.request

        async def watched(bus, subject, data, timeout_s, at=""):
            if bus.store.machine != machine or not subject.startswith("archive.read"):
                return await request(bus, subject, data, timeout_s)
            self.donors[at] += 1
            self._asked += 1
            self.at_once.append(self._asked)
            try:
                async with asyncio.timeout(timeout_s):
                    await asyncio.sleep(self.delay_s(data))
                    return await request(bus, subject, data, timeout_s)
            finally:
                self._asked -= 1

        monkeypatch.setattr(FakeBus, "request", watched)


def slow_parts(monkeypatch, seconds_by_machine):
    add = writing.Writing.add

    async def slow(self, *part):
        await asyncio.sleep(seconds_by_machine.get(self._node.machine, 0))
        await add(self, *part)

    monkeypatch.setattr(writing.Writing, "add", slow)


def shelved(rig, machine):
    return {int(path.name[:8]) for path in rig.shelf(machine).glob("segments/*/*")}


@pytest.mark.parametrize("congested", [False, True])
def test_a_refill_asks_both_donors_for_much_at_once_unless_answers_are_slow(
    run, monkeypatch, congested
):
    async def story(rig):
        await asyncio.sleep(190)
        rig.pipeline.kill()
        rig.skipped_s = 100
        await asyncio.sleep(2)
        downloads = Downloads(monkeypatch, "c")
        downloads.delay_s = lambda _: 0.3 if congested else 0.05
        rig.empty_the_disk("c")
        await asyncio.sleep(20)
        assert min(downloads.donors[m] for m in "ab") > downloads.donors.total() / 4
        assert median(downloads.at_once) <= 2 if congested else median(downloads.at_once) > 6

    run(story)


def test_status_says_how_much_is_left_until_nothing_is(run, monkeypatch):
    async def story(rig):
        await asyncio.sleep(310)
        Downloads(monkeypatch, "c").delay_s = lambda _: 0.5
        rig.empty_the_disk("c")
        old, estimates = shelved(rig, "a"), []
        await asyncio.sleep(1)
        while problems := rig.nodes["c"].problems():
            said = r"lacks \d+ .* about [\d.]+ GB to copy, in about 0:00:(\d+)"
            if found := re.fullmatch(said, problems[0]):
                estimates.append(rig.now() + int(found[1]))
            await asyncio.sleep(1)
        assert shelved(rig, "c") >= old
        assert abs(estimates[-1] - rig.now()) < 10

    run(story)


def test_new_segments_go_ahead_of_a_refill_that_is_slow(run, monkeypatch):
    async def story(rig):
        await asyncio.sleep(160)
        rig.skipped_s = 3 * 86_400
        rig.archivers["b"].kill()
        old = [b"/%08d-" % number for number in shelved(rig, "a")]
        downloads = Downloads(monkeypatch, "c")
        downloads.delay_s = lambda request: 1.9 * any(name in request for name in old)
        rig.empty_the_disk("c")
        before = await rig.first("receptions-0")
        await asyncio.sleep(100)
        assert await rig.first("receptions-0") > before
        assert max(shelved(rig, "c")) == max(shelved(rig, "a"))
        assert "lacks" in rig.nodes["c"].problems()[0]

    run(story)


def test_a_slow_author_has_no_rival_and_its_parts_are_copied_as_it_goes(run, monkeypatch):
    authors, build = [], builder.Builder.build

    async def counted(self):
        authors.append(self._node.machine)
        return await build(self)

    async def story(rig):
        await asyncio.sleep(130)
        assert not (await rig.newest()).number
        for machine in "bc":
            assert list(rig.shelf(machine).glob("incoming/*/*.parquet"))
        await asyncio.sleep(120)
        assert (await rig.newest()).number == 1
        assert set(authors) == {"a"}

    slow_parts(monkeypatch, {"a": 30})
    monkeypatch.setattr(builder.Builder, "build", counted)
    run(story)


def test_an_author_has_no_rival_while_it_seeks_its_first_part(run, monkeypatch):
    claim = builder.Builder._claim_receptions

    async def slow(self):
        await asyncio.sleep(60 if self._node.machine == "a" else 0)
        return await claim(self)

    async def story(rig):
        await asyncio.sleep(100)
        assert (await rig.newest()).author == "archiver-a"

    monkeypatch.setattr(builder.Builder, "_claim_receptions", slow)
    run(story)


def test_slow_trimming_does_not_hold_up_the_next_segment(run, monkeypatch):
    async def story(rig):
        await asyncio.sleep(100)
        assert (await rig.newest()).number == 3

    monkeypatch.setattr(node, "trim", lambda *_: asyncio.sleep(60))
    run(story)


@pytest.mark.parametrize(
    ("error", "within_s"), [(OSError("no space left"), 120), (Unavailable("a share"), 400)]
)
def test_an_author_that_never_finishes_is_replaced(run, monkeypatch, error, within_s):
    finish = sharing.Crew.finish

    async def failing(self):
        if self._node.machine == "a":
            raise error
        return await finish(self)

    async def story(rig):
        await asyncio.sleep(within_s)
        assert (await rig.newest()).author == "archiver-b"

    monkeypatch.setattr(sharing.Crew, "finish", failing)
    run(story)


def test_a_slow_helper_takes_fewer_shares_and_none_is_written_twice(run, monkeypatch):
    shares, write_share = [], sharing.write_share

    async def slow(writer, shelf, share):
        shares.append((writer.machine, share.place))
        await asyncio.sleep(9 if writer.machine == "b" else 2)
        return await write_share(writer, shelf, share)

    async def story(rig):
        await asyncio.sleep(55)
        assert (await rig.newest()).number == 1
        taken = Counter(machine for machine, _ in shares)
        assert 0 < taken["b"] < min(taken["a"], taken["c"])
        assert sorted(place for _, place in shares) == [*range(len(shares))]

    monkeypatch.setattr(sharing, "SHARED_FROM_RECEIVERS", 1)
    monkeypatch.setattr(sharing, "write_share", slow)
    run(story)


def test_an_author_whose_disk_was_full_is_well_once_it_has_room(run, monkeypatch):
    stage, free = Shelf.stage, {"bytes": 0}

    def stage_if_there_is_room(shelf, name, contents):
        if not free["bytes"]:
            raise OSError(errno.ENOSPC, "No space left on device")
        stage(shelf, name, contents)

    async def story(rig):
        await asyncio.sleep(60)
        assert "No space" in rig.nodes["a"].problems()[0]
        free["bytes"] = 1 << 30
        await asyncio.sleep(3)
        assert not rig.nodes["a"].problems()
        await asyncio.sleep(10)
        assert shelved(rig, "a")

    monkeypatch.setattr(Shelf, "stage", stage_if_there_is_room)
    monkeypatch.setattr(Shelf, "free_bytes", lambda _shelf: free["bytes"])
    run(story)


def test_an_archive_that_needs_most_of_the_time_keeps_up_while_verdicts_are_always_late(
    run, monkeypatch
):
    monkeypatch.setattr(RightOfWay, "is_claimed", lambda _: True)
    slow_parts(monkeypatch, dict.fromkeys("abc", 7))

    async def story(rig):
        await asyncio.sleep(1200)
        log = "receptions-0"
        left = len(rig.world.entries(log)) - (await rig.newest()).ends[log]
        assert left < 3 * builder.MOST_ENTRIES

    run(story)
