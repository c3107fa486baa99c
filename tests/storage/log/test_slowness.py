import asyncio
import random
from itertools import groupby
from types import SimpleNamespace

import pytest

from skywatch.storage.log import Store
from skywatch.storage.log.server import slowness
from skywatch.storage.log.server.slowness import LOOK_S, SLOW_S, WELL_LOOKS, Delays, Judge
from skywatch.testbed.storage.waiting import background
from tests.storage.log.fake import now, simulate

QUICK, SLOW = Delays(0.001, 0.002, 0.004), Delays(disk=0.4)
SLOW_LOOKS = round(SLOW_S / LOOK_S)


def watcher(world, machine, folder, computing="", server=None):
    """Machines a to c store. Its own `server` answers as that function does."""
    servers = {name: SimpleNamespace(ask=server, client=None) for name in "abc" * bool(server)}
    names = "abc" + computing
    links = SimpleNamespace(slow=frozenset(), all=servers, domains={m: m for m in names})
    links.access = SimpleNamespace(computing=dict.fromkeys(computing), home_of=lambda m: m)
    store = SimpleNamespace(bus=world.store("a").bus, links=links)
    return slowness.Slowness(store, machine, folder, lambda: bool(server))


def causes(looks, others=(QUICK, QUICK)):
    judge = Judge()
    return [judge.look(own, others) or judge.cause for own in looks]


def test_a_machine_is_slow_after_a_few_looks_and_well_only_after_many():
    found = causes([SLOW] * 10 + [QUICK] * WELL_LOOKS)
    assert found[: SLOW_LOOKS - 1] == [None] * (SLOW_LOOKS - 1)
    assert set(found[SLOW_LOOKS - 1 : -2]) == {"disk"} and found[-1] is None


def test_a_machine_that_is_slow_now_and_then_does_not_flap():
    assert set(causes([SLOW, QUICK, QUICK] * 30)) == {None}
    assert set(causes([SLOW] * 5 + [SLOW, *[QUICK] * 9] * 10)[5:]) == {"disk"}


def test_a_machine_that_is_stalled_in_bursts_is_slow_but_one_pause_is_not():
    def is_slow_after(looks):
        judge = Judge()
        for own, taken_s in looks:
            judge.look(own, (QUICK, QUICK), taken_s)
        return bool(judge.cause)

    stalled, well = (Delays(processor=0.3), 1.3), (QUICK, LOOK_S)
    assert is_slow_after([stalled, well] * 4)
    assert is_slow_after([stalled, well, well] * 6)
    assert not is_slow_after([(Delays(processor=0.0121), LOOK_S), well] * 50)
    assert not is_slow_after([(Delays(processor=20), 60), stalled, well])


def test_a_link_that_is_slow_only_under_load_is_tried_ever_more_seldom():
    judge, found = Judge(), []
    for _ in range(1000):
        judge.look(QUICK if judge.cause else Delays(network=2.0), (QUICK, QUICK))
        found.append(judge.cause)
    spells = [len(list(looks)) // WELL_LOOKS for cause, looks in groupby(found) if cause]
    assert spells[:4] == [2, 4, 8, 8]


def test_a_look_takes_little_longer_on_a_machine_that_wakes_late(monkeypatch, tmp_path):
    sleep = asyncio.sleep

    async def scenario(world):
        own = watcher(world, "a", tmp_path)
        with monkeypatch.context() as patch:
            patch.setattr(slowness.Slowness, "_disk_s", lambda *_: 0.0)
            patch.setattr(asyncio, "sleep", lambda seconds: sleep(seconds + 0.2))
            patch.setattr(slowness.time, "process_time", lambda: 0.0)
            began = now()
            assert (await own._look(closely=True)).processor == pytest.approx(0.2, abs=0.01)
            assert now() - began < slowness.LOOK_S + 0.35

    simulate(scenario, 0)


@pytest.mark.parametrize("seed", range(20))
def test_an_idle_machine_is_cleared_if_all_are_woken_late_alike(tmp_path, monkeypatch, seed):
    sleep, draw = asyncio.sleep, random.Random(seed)

    async def scenario(world):
        watchers = [watcher(world, machine, tmp_path) for machine in "abc"]
        for _ in range(SLOW_LOOKS):
            watchers[0].judge.look(SLOW, (QUICK, QUICK))
        async with background(*(each.watch() for each in watchers)), asyncio.timeout(120):
            while watchers[0].judge.cause:
                await sleep(1)

    monkeypatch.setattr(asyncio, "sleep", lambda s: sleep(s + draw.gammavariate(0.4, 0.05)))
    monkeypatch.setattr(slowness, "random", draw)
    monkeypatch.setattr(slowness.time, "process_time", lambda: 0.0)
    monkeypatch.setattr(slowness.Slowness, "_disk_s", lambda *_: 0.0)
    simulate(scenario, seed)


@pytest.mark.parametrize(
    ("stolen", "found"), [((6, 1, 0), "host"), ((3, 0, 0), None), ((6, 5, 7), None)]
)
def test_a_machine_is_slow_if_its_host_alone_takes_much_of_its_time(
    tmp_path, monkeypatch, stolen, found
):
    """In tenths. Its wake-ups are on time, as they are when the host's turns are short."""
    shares = dict(zip("abc", stolen, strict=True))

    def ticks():
        share, passed = shares.get(asyncio.current_task().get_name(), 0), round(10 * now())
        return [(10 - share) * passed, *[0] * 6, share * passed]

    async def watch(world, machine, watchers):
        asyncio.current_task().set_name(machine)
        watchers[machine] = watcher(world, machine, tmp_path)
        await watchers[machine].watch()

    async def scenario(world):
        watchers = {}
        async with background(*(watch(world, machine, watchers) for machine in "abc")):
            await asyncio.sleep(5)
        assert [watchers[machine].judge.cause for machine in "abc"] == [found, None, None]

    assert len(slowness._ticks()) == 8 and sum(slowness._ticks()) > 0
    monkeypatch.setattr(slowness, "_ticks", ticks)
    monkeypatch.setattr(slowness.time, "process_time", lambda: 0.0)
    simulate(scenario, 0)


@pytest.mark.parametrize(
    ("answers_s", "slow_already", "found"),
    [
        ((0.06, 0.002, 0.002), "", "a"),
        ((0.06, 0.002, 0.002), "d", "ad"),
        ((0.06, 0.05, 0.04), "", ""),
        ((None, 0.002, 0.002), "", ""),
    ],
)
def test_a_server_that_answers_late_is_slow_whatever_the_machines_that_compute_are(
    tmp_path, monkeypatch, answers_s, slow_already, found
):
    """Its keeper is woken on time. One that never answers is dead, which is another matter."""

    def server(answer_s):
        return lambda *_: asyncio.sleep(answer_s or 0.1, [b""] * bool(answer_s))

    async def scenario(world):
        servers = dict(zip("abc", map(server, answers_s), strict=True))
        watchers = [watcher(world, m, tmp_path, "d", servers.get(m)) for m in "abcd"]
        for _ in range(SLOW_LOOKS * len(slow_already)):
            watchers[-1].judge.look(SLOW, (QUICK, QUICK))
        async with background(*(each.watch() for each in watchers)):
            await asyncio.sleep(4)
        return watchers[1]._store.links.slow

    monkeypatch.setattr(slowness.time, "process_time", lambda: 0.0)
    monkeypatch.setattr(slowness.Slowness, "_disk_s", lambda *_: 0.0)
    monkeypatch.setattr(slowness.Slowness, "_stolen_s", lambda *_: 0.0)
    assert simulate(scenario, 0) == {*found}


@pytest.mark.parametrize("others", [(), (SLOW, SLOW)])
def test_no_machine_is_slow_unless_the_others_are_quicker(others):
    assert set(causes([SLOW] * 20, others)) == {None}


async def test_only_the_keeper_probes_until_a_server_or_the_keeper_falls_silent(servers):
    async def until(condition):
        async with asyncio.timeout(30):
            while not condition():
                await asyncio.sleep(0.05)

    async def until_it_stops_probing():
        async with asyncio.timeout(30):
            while True:
                links.round_trips_s.clear()
                await asyncio.sleep(0.5)
                if not links.round_trips_s:
                    return

    await servers.healthy()
    async with Store.connect(servers.access, "a") as store:
        links = store.links
        async with Store.connect(servers.access, "a") as keeper:
            keeper.links.is_prober, keeper.links.slow = True, frozenset("c")
            await until_it_stops_probing()
            assert links.slow == {"c"} and [each.server.machine for each in links.usable()] == [
                *"abc"
            ]
            for frozen in "ba":
                servers.freeze(frozen)
                await until(lambda frozen=frozen: not links.all[frozen].responsive)
                assert store.bus.connected
                servers.thaw(frozen)
                await until(lambda frozen=frozen: links.all[frozen].steady)
                await until_it_stops_probing()
        await until(lambda: len(links.round_trips_s) == 3)
