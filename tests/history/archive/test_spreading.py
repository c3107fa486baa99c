"""Where the copies are, as machines come and go."""

import asyncio
import re
import shutil
from collections import Counter
from statistics import median
from unittest.mock import Mock

import pytest

from skywatch.cluster.config import Layout, Machine, NodeSpec, Role
from skywatch.cluster.health import SHARE_OF
from skywatch.history.archive import backlog, mirror, node, planning
from skywatch.history.archive.backlog import Backlog
from skywatch.history.archive.building import Builder
from skywatch.history.archive.catalogue import Catalogue, Segment
from skywatch.history.archive.folder import Folder
from skywatch.history.archive.placement import COPIES, holders
from skywatch.history.archive.ration import DATACENTER_BYTES_PER_S, Ration
from skywatch.storage.log.jetstream.keepers import COPYING
from tests.storage.log.fake import FakeBus, now, simulate


class Downloads:
    """Watches, and slows, what one archiver asks of the others' folders."""

    def __init__(self, monkeypatch, machine):
        self.delay_s = lambda request: 0
        self.asked, self.at_once, self._waiting = Counter(), [], 0
        request = FakeBus.request

        async def watched(bus, subject, data, timeout_s, at=""):
            if bus.store.machine != machine or not subject.startswith("archive.read"):
                return await request(bus, subject, data, timeout_s)
            self.asked[at] += 1
            self._waiting += 1
            self.at_once.append(self._waiting)
            try:
                async with asyncio.timeout(timeout_s):
                    await asyncio.sleep(self.delay_s(data))
                    return await request(bus, subject, data, timeout_s)
            finally:
                self._waiting -= 1

        monkeypatch.setattr(FakeBus, "request", watched)


def archivers(count):
    return [NodeSpec(f"archiver-{i}", Role.ARCHIVER, 0, f"m{i}", {}) for i in range(count)]


def assert_each_copy_is_in_its_place(rig):
    specs = rig.layout.with_role(Role.ARCHIVER)
    for segment in rig.segments():
        found = {machine for machine in rig.archivers if segment.number in rig.held(machine)}
        assert found == {spec.machine for spec in holders(specs, segment.number, {})}
    assert not rig.problems()


@pytest.mark.parametrize("machines", [4, 6, 12, 24])
def test_no_machine_has_much_over_its_share_of_twenty_minutes_at_its_load(machines):
    specs, segments = archivers(machines), 10 * machines
    shares = Counter(each.name for n in range(1, segments + 1) for each in holders(specs, n, {}))
    assert max(shares.values()) <= 1.3 * COPIES * segments / machines


def test_a_new_machine_takes_copies_and_no_others_move():
    for number in range(500):
        before, after = ({each.name for each in holders(archivers(n), number, {})} for n in (7, 8))
        assert after - before <= {"archiver-7"}


def test_copies_move_as_machines_are_added_and_removed(run):
    async def story(rig):
        await asyncio.sleep(280)
        rig.pipeline.kill()
        await asyncio.sleep(40)
        for machines in ("abcde", "bcde", "cdef", "def"):
            rig.set_machines(machines)
            assert rig.problems()
            await asyncio.sleep(20)
            assert_each_copy_is_in_its_place(rig)
            await rig.assert_nothing_is_lost(rig.history("elsewhere"))

    run(story)


def test_a_reader_that_started_before_machines_were_added_finds_what_moved_to_them(run):
    async def story(rig):
        history = rig.history("elsewhere")
        await asyncio.sleep(280)
        rig.pipeline.kill()
        await asyncio.sleep(40)
        for machines in ("abcdef", "cdef", "def"):
            rig.set_machines(machines)
            await asyncio.sleep(20)
        await rig.assert_nothing_is_lost(history)

    run(story)


def test_leavers_keep_and_serve_their_copies_until_the_others_show_their_shares(run):
    async def story(rig):
        def shown():
            return {rig.nodes[machine].facts[SHARE_OF] for machine in "def"}

        await asyncio.sleep(400)
        rig.pipeline.kill()
        await asyncio.sleep(40)
        before = {machine: rig.held(machine) for machine in "abc"}
        assert set.intersection(*before.values())
        for machine in "abc":
            rig.archivers[machine].kill()
        rig.change_layout(leaving=[*"abc"])
        await asyncio.sleep(30)
        assert shown() == {0}
        for machine in "abc":
            rig.archivers[machine].revive()
        await asyncio.sleep(60)
        assert shown() == {rig.layout.version}
        assert {machine: rig.held(machine) for machine in "abc"} == before
        rig.set_machines("def")
        await rig.assert_nothing_is_lost(rig.history("elsewhere"))

    run(story, machines="abcdef")


def test_new_segments_have_three_copies_while_a_machine_is_dead(run):
    async def story(rig):
        rig.archivers["d"].kill()
        await asyncio.sleep(280)
        rig.pipeline.kill()
        await asyncio.sleep(40)
        copies = Counter(number for machine in "abce" for number in rig.held(machine))
        assert len(copies) > 8 and set(copies.values()) == {COPIES}
        rig.archivers["d"].revive()
        await asyncio.sleep(40)
        assert_each_copy_is_in_its_place(rig)

    run(story, machines="abcde")


def test_a_copy_that_belongs_elsewhere_stays_while_a_rightful_one_is_damaged(run):
    async def story(rig):
        await asyncio.sleep(100)
        segment = rig.segments()[1]
        rightful = [each.machine for each in holders(rig.layout.nodes[:4], segment.number, {})]
        (other,) = set("abcd") - set(rightful)
        place = f"segments/{segment.name}"
        shutil.copytree(rig.folder(rightful[0]) / place, rig.folder(other) / place)
        for machine in rightful:
            file = next((rig.folder(machine) / place).glob("receptions-*"))
            file.write_bytes(file.read_bytes()[::-1])
        rig.archivers[other].kill()
        rig.archivers[other].revive()
        await asyncio.sleep(60)
        await rig.assert_nothing_is_lost(rig.history())

    run(story, machines="abcd")


@pytest.mark.parametrize("congested", [False, True])
def test_a_refill_asks_both_holders_for_much_at_once_unless_answers_are_slow(
    run, monkeypatch, congested
):
    async def story(rig):
        await asyncio.sleep(400)
        rig.pipeline.kill()
        await asyncio.sleep(40)
        downloads = Downloads(monkeypatch, "c")
        downloads.delay_s = lambda _: 0.3 if congested else 0.05
        rig.empty_the_disk("c")
        await asyncio.sleep(20)
        assert min(downloads.asked[m] for m in "ab") > downloads.asked.total() / 4
        assert median(downloads.at_once) <= 2 if congested else median(downloads.at_once) > 6

    run(story)


def test_status_says_how_much_is_left_until_nothing_is(run, monkeypatch):
    async def story(rig):
        await asyncio.sleep(310)
        Downloads(monkeypatch, "c").delay_s = lambda _: 0.5
        rig.empty_the_disk("c")
        old, estimates = rig.held("a"), []
        await asyncio.sleep(1)
        while problems := rig.nodes["c"].problems():
            said = r"lacks \d+ .* about [\d.]+ GB to copy, in about 0:00:(\d+)"
            if found := re.fullmatch(said, problems[0]):
                estimates.append(rig.now() + int(found[1]))
            await asyncio.sleep(1)
        assert rig.held("c") >= old
        assert abs(estimates[-1] - rig.now()) < 10

    run(story)


def test_new_segments_go_ahead_of_a_refill_that_is_slow(run, monkeypatch):
    async def story(rig):
        await asyncio.sleep(250)
        rig.let_days_pass(3)
        rig.archivers["b"].kill()
        old = [b"/%08d" % number for number in rig.held("a")]
        downloads = Downloads(monkeypatch, "c")
        downloads.delay_s = lambda request: 1.9 * any(name in request for name in old)
        rig.empty_the_disk("c")
        before = await rig.first("receptions-0")
        await asyncio.sleep(80)
        assert await rig.first("receptions-0") > before
        assert max(rig.held("c")) == max(rig.held("a"))
        assert "lacks" in rig.nodes["c"].problems()[0]

    run(story)


@pytest.mark.xfail(reason="refill-holds-verdicts", raises=AssertionError, strict=True)
def test_status_passes_within_120_s_of_an_empty_disk_however_large_the_archive(run, monkeypatch):
    async def story(rig):
        await asyncio.sleep(2000)
        Downloads(monkeypatch, "c").delay_s = lambda _: 1.8
        rig.empty_the_disk("c")
        await asyncio.sleep(120)
        assert not rig.nodes["c"].problems()

    run(story)


@pytest.mark.parametrize(("places", "seconds"), [("xxxy", 6), ("xyzz", 3), ("xxxx", 0)])
def test_the_archivers_that_refill_in_one_data_centre_share_its_ration(places, seconds):
    """All but the third are refilling. The first waits for three seconds' worth."""
    machines = [Machine(f"m{i}", "", 0, datacenter=place) for i, place in enumerate(places)]
    layout = Layout("cafe", 1, [1], machines, specs := archivers(len(places)))

    async def scenario(world):
        backlogs = []
        for spec in specs:
            node = Mock(machine=spec.machine, newest_layout=layout, store=world.store("a"))
            node.name = spec.name
            backlogs.append(Backlog(node, await Catalogue.open(node.store), None, Segment()))
            backlogs[-1].update(refilling=spec is not specs[2])
        running = [asyncio.create_task(each.run()) for each in backlogs]
        await backlogs[0].all_heard()
        ration, began = Ration(backlogs[0].sharers), now()
        await asyncio.gather(*(ration.take(DATACENTER_BYTES_PER_S) for _ in range(4)))
        for task in running:
            task.cancel()
        return now() - began

    assert simulate(scenario, seed=0) == pytest.approx(seconds, abs=0.01)


def test_with_a_third_of_the_archivers_down_a_new_segment_is_asked_only_of_those_with_it(
    run, monkeypatch
):
    request, answers = FakeBus.request, []

    async def noted(bus, subject, data, timeout_s, at=""):
        if not subject.startswith("archive.read"):
            return await request(bus, subject, data, timeout_s)
        answers.append(b"")
        place = len(answers) - 1
        answers[place] = await request(bus, subject, data, timeout_s)
        return answers[place]

    async def story(rig):
        await asyncio.sleep(5)
        for machine in "ijkl":
            rig.archivers[machine].kill()
        await asyncio.sleep(60)
        monkeypatch.setattr(FakeBus, "request", noted)
        await asyncio.sleep(300)
        assert len(answers) > 100
        assert answers.count(b"") < 0.1 * len(answers)

    run(story, machines="abcdefghijkl")


def test_among_many_archivers_no_segment_waits_long_for_one_that_has_died(run, monkeypatch):
    build, began = Builder.build, {}

    async def slowly(builder, before):
        await asyncio.sleep(15)
        await build(builder, before)
        began.setdefault(before.number + 1, builder._node.now() - 15)

    async def story(rig):
        await asyncio.sleep(100)
        for machine in sorted(rig.archivers)[1::3]:
            rig.archivers[machine].kill()
        await asyncio.sleep(100)
        listed = (each for each in rig.segments() if each.time < rig.now() - 60)
        waits_s = [began.get(each.number, rig.now()) - each.time for each in listed]
        assert len(waits_s) > 20
        assert max(waits_s) < 30 and median(waits_s) < 2

    monkeypatch.setattr(Builder, "build", slowly)
    monkeypatch.setattr(node, "SEGMENT_S", 4)
    monkeypatch.setattr(planning, "_WORTH_A_SEGMENT", 1)
    run(story, machines="abcdefghijklmnopqrstuvwx")


def test_a_data_centre_that_copies_replicas_writes_and_refills_no_segment(run, monkeypatch):
    build, writers, copying = Builder.build, set(), {"a"}

    async def ask_keeper(_bus, machine):
        return [COPYING] * (machine in copying)

    async def noted(builder, before):
        writers.add(builder._node.machine)
        await build(builder, before)

    async def story(rig):
        places = dict(zip("abcdef", "xyzxyz", strict=True))
        servers = [NodeSpec(f"storage-{m}", Role.STORAGE, 0, m, {}) for m in "abc"]
        machines = [Machine(m, m, 0, place) for m, place in places.items()]
        rig.change_layout(machines=machines, nodes=[*rig.layout.nodes, *servers])
        await asyncio.sleep(400)
        assert {places[machine] for machine in writers} == {"y", "z"}
        rig.pipeline.kill()
        await asyncio.sleep(200)
        held = rig.held("d")
        rig.empty_the_disk("d")
        await asyncio.sleep(30)
        assert len(rig.held("d")) < len(held) / 2
        copying.clear()
        await asyncio.sleep(30)
        assert rig.held("d") >= held

    monkeypatch.setattr(Builder, "build", noted)
    monkeypatch.setattr(backlog, "ask_keeper", ask_keeper)
    run(story, machines="abcdef")


def test_a_returned_data_centre_refills_over_both_links_at_their_rate(run, monkeypatch):
    places, request = dict(zip("abcdef", "xyzxyz", strict=True)), FakeBus.request
    bytes_per_s, came = 15_000, Counter()

    async def far_apart(bus, subject, data, timeout_s, at=""):
        answer = await request(bus, subject, data, timeout_s)
        if subject.startswith("archive.read") and bus.store.machine == "a":  # that of a and d
            await asyncio.sleep(0.02 if places[at] == "y" else 0.08)
            came[places[at]] += len(answer) * (b"manifest" not in data)
        return answer

    async def story(rig):
        rig.change_layout(machines=[Machine(m, m, 0, place) for m, place in places.items()])
        await asyncio.sleep(900)
        rig.pipeline.kill()
        await asyncio.sleep(200)
        held = {machine: rig.held(machine) for machine in "ad"}
        monkeypatch.setattr(FakeBus, "request", far_apart)
        for machine in "ad":
            rig.empty_the_disk(machine)
        began = now()
        while any(rig.held(machine) < held[machine] for machine in "ad"):
            await asyncio.sleep(0.1)
        shares = [came[place] / (now() - began) / bytes_per_s for place in "yz"]
        assert all(0.8 < share < 1.1 for share in shares), shares

    monkeypatch.setattr(mirror, "LINK_BYTES_PER_S", bytes_per_s)
    run(story, machines="abcdef")


def test_a_segment_that_takes_long_to_write_is_copied_only_by_its_holders(run, monkeypatch):
    build, finish, copies = Builder.build, Folder.finish, Counter()

    async def slowly(builder, before):
        await asyncio.sleep(27)
        await build(builder, before)

    def counted(folder, name, manifest):
        copies[name] += 1
        finish(folder, name, manifest)

    async def story(_rig):
        await asyncio.sleep(300)
        assert len(copies) > 5 and max(copies.values()) == COPIES

    monkeypatch.setattr(Builder, "build", slowly)
    monkeypatch.setattr(Folder, "finish", counted)
    monkeypatch.setattr(mirror, "NEW_BYTES_PER_S", 10_000)
    run(story, machines="abcdef")
