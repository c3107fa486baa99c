"""A second look reads a few receivers' copies, and need not hold the others'."""

import asyncio
import shutil
from collections import Counter, defaultdict
from types import SimpleNamespace

import numpy as np
import pytest

from skywatch.cluster.right_of_way import RightOfWay
from skywatch.core.intake.records import joined
from skywatch.core.second_look.extents import Extents
from skywatch.core.second_look.planning import Look
from skywatch.history.archive import export
from skywatch.history.archive.opening import Archive
from skywatch.history.archive.tables import linking
from skywatch.live.learning import looker
from tests.history.archive.test_giving_up import give_up_second


def as_a_look_reads(rig, entries, monkeypatch):
    monkeypatch.setattr(looker, "History", lambda *_: rig.history())
    node = SimpleNamespace(
        config=None, store=rig.store, registry=None, way=RightOfWay(), newest_layout=rig.layout
    )
    logged = looker._Logged(node, Look(0, 2**40, set()), None, set(), defaultdict(Extents))
    logged.entries = entries
    return logged


def test_the_archive_gives_all_of_those_receivers_copies_and_no_others(run):
    async def story(rig):
        await asyncio.sleep(140)
        rig.pipeline.kill()
        last = (await export.extent_of(rig.store, rig.layout)).archived.ends["receptions-0"] // 2

        async def read(receivers):
            log = await rig.history().log("receptions-0")
            return joined([each async for each in log.batches(1, last, None, receivers)]).receptions

        whole = await read(None)
        some = np.unique(whole["receiver"])[::2]
        own = whole[np.isin(whole["receiver"], some)]
        assert 0 < len(own) < len(whole)
        assert (await read(frozenset(some.tolist()))).tolist() == own.tolist()

    run(story)


@pytest.mark.xfail(reason="archive-looks-take-minutes", strict=True, raises=AssertionError)
def test_a_few_receivers_copies_are_read_without_decoding_the_rest(run, monkeypatch):
    restored, decoded, wanted = linking.restored, [], []

    async def story(rig):
        await asyncio.sleep(140)
        rig.pipeline.kill()
        last = (await export.extent_of(rig.store, rig.layout)).archived.ends["receptions-0"] // 2
        monkeypatch.setattr(linking, "restored", lambda t: decoded.append(len(t)) or restored(t))
        log = await rig.history().log("receptions-0")
        wanted.extend([len(e.receptions) async for e in log.batches(1, last, None, frozenset([0]))])

    run(story)
    assert sum(decoded) < 5 * sum(wanted)


def test_a_look_opens_each_segment_once_though_the_logs_are_needed_from_different_times(
    run, monkeypatch
):
    load, opened, ids = Archive._load, Counter(), []

    async def story(rig):
        await asyncio.sleep(300)
        rig.pipeline.kill()
        heard = (await export.extent_of(rig.store, rig.layout)).heard
        first, second = heard["receptions-0"], heard["receptions-1"]
        entries = {0: (1, first), 1: (second // 2, second)}
        logs = [(await rig.history().log(f"receptions-{n}")).batches(*entries[n]) for n in entries]
        whole = joined([batch for log in logs async for batch in log]).receptions

        async def take(batch):
            ids.extend(batch.receptions["id"].tolist())

        monkeypatch.setattr(
            Archive, "_load", lambda *given: opened.update([given[1].number]) or load(*given)
        )
        logged = as_a_look_reads(rig, entries, monkeypatch)
        await logged.read(frozenset(whole["receiver"].tolist()), take)
        assert sorted(ids) == sorted(whole["id"].tolist())
        assert len(opened) > 8 and set(opened.values()) == {1}

    run(story)


def test_a_look_reads_on_past_a_segment_that_was_given_up(run, monkeypatch):
    async def story(rig):
        await asyncio.sleep(300)
        for machine, archiver in rig.archivers.items():
            archiver.kill()
            shutil.rmtree(rig.folder(machine) / "segments" / rig.segments()[1].name)
            archiver.revive()
        await asyncio.sleep(30)
        await give_up_second(rig)
        await asyncio.sleep(30)
        ends = (each.ends.get("receptions-0", 0) for each in rig.segments()[:4])
        first, second, _, fourth = ends
        logged, batches = as_a_look_reads(rig, {0: (1, fourth)}, monkeypatch), []

        async def take(batch):
            batches.append(batch)

        await logged.read(frozenset(range(1000)), take)
        assert first < second and len(batches) == fourth - (second - first)
        aircraft = frozenset((joined(batches).receptions["head"] & 0xFFFFFF).tolist())
        assert len(await logged.verdicts(aircraft))

    run(story)
