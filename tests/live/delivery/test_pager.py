"""Whatever the history, filters, outages, failovers and clocks, the right pages stand.

SKYWATCH_SEEDS=1000:1500 runs other histories.
"""

import asyncio
import os
import time
from collections import Counter, defaultdict
from random import Random

import aiohttp
import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from skywatch.cluster.registry import Webhook
from skywatch.live.delivery.paging import books, formats, pager
from skywatch.live.delivery.paging.books import Books, Line
from skywatch.live.delivery.paging.pages import Page
from skywatch.testbed.storage.servers import free_ports
from tests.feed.test_real_programs import running
from tests.live.delivery.histories import LENGTH_S, Crash, History, pagers, random_hook
from tests.live.delivery.test_paging import ALERTMANAGER
from tests.live.gateway.rig import WAIT_S
from tests.storage.log.fake import World

SEEDS = range(*map(int, os.environ.get("SKYWATCH_SEEDS", "0:20").split(":")))


class Run:
    """An address that is added at a random time, and followed in simulated time."""

    def __init__(self, seed, form):
        self.random = random = Random(seed)
        self.history, self.hook = (
            History("west", 1_800_000_000).fill(random),
            random_hook(random, form),
        )
        self.added = self.seconds = self.troubled = random.choice([-100, random.uniform(0, 500)])
        self.outage_odds, self.crash_odds = random.choice([0, 0.15]), random.choice([0, 0.15])
        self.standing, self.changes, self.needed = set(), Counter(), defaultdict(int)

    def wait(self, seconds):
        for _ in range(seconds):
            self.seconds += 1
            self.history.run_to(self.seconds)
            needed = self.history.needing_pages(self.hook, self.seconds)
            self.needed = {name: self.needed.get(name, 0) + 1 for name in needed}

    def may_crash(self, odds):
        if self.random.random() < odds:
            self.wait(self.random.randint(0, 60))
            self.troubled = self.seconds
            raise Crash

    async def post(self, pages):
        if self.random.random() < self.outage_odds:
            self.wait(self.random.randint(1, 200))
            self.troubled = self.seconds
        self.may_crash(self.crash_odds)
        for page in pages:
            is_end = bool(page.until)
            assert not is_end or self.changes[page.id, False], "an end of what was never paged"
            if self.hook.format == "slack" or is_end == (page.id in self.standing):
                self.changes[page.id, is_end] += 1
            (self.standing.discard if is_end else self.standing.add)(page.id)
        self.may_crash(self.crash_odds)

    async def follow(self):
        history, ledger = self.history, await World(0).store("a").ledger("pages")
        history.run_to(self.seconds)
        start = pagers(history, self.hook, ledger, lambda: history.at(self.seconds), self.post)
        sender = await start()
        while self.seconds < max(LENGTH_S + 100, self.troubled + 30):
            try:
                while await sender.turn():
                    pass
                if self.seconds > self.troubled + pager.LONE_AFTER_S + 1:
                    due = {name for name, s in self.needed.items() if s > pager.LONE_AFTER_S + 1}
                    assert due <= self.standing <= history.going_on()
                self.wait(1)
                self.may_crash(self.crash_odds / 20)
            except Crash:
                sender = await start()


@pytest.mark.parametrize("form", ["slack", "alertmanager"])
@pytest.mark.parametrize("seed", SEEDS)
async def test_each_thing_that_needs_a_person_gets_one_page_and_one_end(seed, form):
    await (run := Run(seed, form)).follow()
    hook, paged = run.hook, {name for name, _ in run.changes}
    assert not run.standing
    for name, (_, ends) in run.history.spans.items():
        is_wanted = hook.coverage if name.startswith("gap") else hook.area_events
        assert (name in paged) == (is_wanted and ends > run.added)
    once = set(paged)
    for name, each in run.history.spoofs.items():
        matters = hook.filters.unconfirmed or each.confirmed <= each.closes
        matters &= not hook.filters.min_offset_km or each.far <= each.closes
        is_member = each.event and hook.area_events and not each.is_stray
        opens, ends = run.history.spans.get(each.event, (0, 0))
        if not matters or each.closes <= run.added:
            assert name not in paged
        elif not is_member or each.closes < each.joins or each.last_false > ends:
            assert name in paged
            if is_member and form == "alertmanager" and each.opens < opens:
                once.remove(name)  # alone, then in its event, and then alone again
        elif each.opens >= opens - 5 and not run.crash_odds:
            assert name not in paged
    if not run.crash_odds:
        assert all(run.changes[name, False] == run.changes[name, True] == 1 for name in once)


async def test_a_victim_that_flies_in_waits_for_the_notice_of_its_event():
    history, posted = History("west", 1_800_000_000), []
    history.add_event("area-0", 100, 500)
    history.add_spoof(Random(0), 0, "area-0", joins=0, closes=400)
    hook = Webhook("", "", area_events=True, format="slack")

    async def post(pages):
        posted.extend(page.kind for page in pages)

    ledger = await World(0).store("a").ledger("pages")
    sender = await pagers(history, hook, ledger, lambda: history.at(100 + seconds), post)()
    for seconds in range(20):
        history.run_to(99 + seconds)
        await sender.turn()
    assert posted == ["area_event"]


@pytest.mark.parametrize("form", ["slack", "alertmanager"])
@pytest.mark.parametrize("fails_over", [False, True])
async def test_a_jam_that_begins_to_spoof_pages_once_more(form, fails_over):
    history, paged = History("west", 1_800_000_000), set()
    history.add_event("area-0", 10, 500, kind="jamming", spoofed_count=0)
    for opens in 60, 60, 60, 100, 300:
        history.add_spoof(Random(0), opens, "area-0", joins=0, closes=opens + 150)
    hook = Webhook("", "", area_events=True, format=form)

    async def post(pages):
        paged.update((page.kind, page.id) for page in pages)

    ledger = await World(0).store("a").ledger("pages")
    start = pagers(history, hook, ledger, lambda: history.at(seconds), post)
    sender = await start()
    for seconds in range(0, 520, 5):
        history.run_to(seconds)
        sender = await start() if fails_over and not seconds % 40 else sender
        await sender.turn()
    assert sorted(kind for kind, _ in paged) == ["area_event", "incident"]


@pytest.mark.skipif(not ALERTMANAGER, reason="prometheus-alertmanager is not installed")
async def test_a_real_alertmanager_ends_up_with_those_pages_and_notifies_only_of_news(
    tmp_path, monkeypatch
):
    """Each operator is one group, as a whole Alertmanager is by default. A second lasts 10 ms."""
    for name in ("LONE_AFTER_S", "REMIND_S", "REPEAT_ENDS_S"):
        monkeypatch.setattr(pager, name, getattr(pager, name) / 100)
    notified, app, (port,) = defaultdict(list), web.Application(), free_ports(1)
    api = f"http://127.0.0.1:{port}/api/v2/alerts"

    async def take(request):
        body = await request.json()
        states = {(each["labels"]["id"], each["status"]) for each in body["alerts"]}
        notified[body["groupLabels"]["operator"]].append(states)
        return web.Response()

    async def follow(seed, http):
        random, name, began = Random(seed), f"op{seed}", time.time()
        skew_s, stops = random.choice([-30, 0, 0.02, 1, 3]), random.uniform(300, LENGTH_S)
        history = History(name, began + skew_s, second=0.01).fill(random)
        hook, sent, changes = random_hook(random, "alertmanager"), {}, []

        def now():
            return time.time() + skew_s

        async def post(pages):
            await asyncio.sleep(random.uniform(0, 1) * (random.random() < 0.1))  # an outage
            body = msgspec.json.encode(formats.for_alertmanager(pages, name, "http://a", now()))
            headers = {"content-type": "application/json"}
            await http.post(api, data=body, headers=headers, raise_for_status=True)
            changes.extend(each for each in pages if sent.get(each.id) != bool(each.until))
            sent.update({each.id: bool(each.until) for each in pages})

        start = pagers(history, hook, await World(0).store("a").ledger("pages"), now, post)
        sender = await start()
        async with asyncio.timeout(2 * WAIT_S):
            while True:
                history.run_to(seconds := min((time.time() - began) * 100, stops))
                sender = await start() if seconds < stops and random.random() < 0.01 else sender
                await sender.turn()
                await asyncio.sleep(0.05)
                if seconds == stops:
                    found = await (
                        await http.get(api, params={"filter": f"operator={name}"})
                    ).json()
                    firing = {each["labels"]["id"] for each in found}
                    if (
                        firing >= history.needing_pages(hook, stops)
                        and firing
                        == {each for each, is_end in sent.items() if not is_end}
                        <= history.going_on()
                    ):
                        break
        assert len(notified[name]) <= len(changes)
        assert {each for states in notified[name] for each, _ in states} <= sent.keys()

    app.router.add_post("/", take)
    async with TestServer(app) as server, aiohttp.ClientSession() as http:
        (settings := tmp_path / "alertmanager.yml").write_text(
            "route: {receiver: it, group_by: [operator], group_wait: 0s, group_interval: 200ms}\n"
            f"receivers: [{{name: it, webhook_configs: [{{url: '{server.make_url('/')}'}}]}}]\n"
        )
        command = [ALERTMANAGER, f"--config.file={settings}", f"--storage.path={tmp_path}"]
        command += [f"--web.listen-address=127.0.0.1:{port}", "--cluster.listen-address="]
        with running(*command):
            async with asyncio.timeout(WAIT_S):
                while not await answers(http, api):
                    await asyncio.sleep(0.1)
            for first in range(0, len(SEEDS), 10):
                await asyncio.gather(*(follow(seed, http) for seed in SEEDS[first : first + 10]))
    assert notified


async def answers(http, address):
    try:
        return (await http.get(address)).ok
    except aiohttp.ClientError:
        return False


async def test_books_are_the_same_for_every_writer_and_their_ledger_stays_short(monkeypatch):
    monkeypatch.setattr(books, "_SPARE_LINES", 5)
    random, world, expected = Random(0), World(0), defaultdict(dict)
    ledgers = [await world.store(machine).ledger("pages") for machine in "ab"]
    writers = [*map(Books, ledgers)]
    for turn in range(100):
        writer, writes = writers[random.random() < 0.1], []
        for address in random.sample("xyz", 2):
            name = random.choice("123")
            line = random.choice([None, Line(Page("gap", name, float(turn), "", ""))])
            expected[address][name] = line
            writes.append(writer.write(address, {name: line}))
        await asyncio.gather(*writes)
        await (reader := Books(ledgers[0])).read()
        for address, lines in expected.items():
            assert reader.of(address) == {name: line for name, line in lines.items() if line}
    assert await ledgers[0].last() - await ledgers[0].first() < 30
    await reader.drop_all_but({"x"})
    await writers[1].read()
    assert not writers[1].of("y") and writers[1].of("x") == reader.of("x")


@pytest.mark.parametrize(("notice_at", "kind"), [(125, "area_event"), (400, "incident")])
async def test_a_victim_waits_longer_while_events_are_late_but_not_for_ever(notice_at, kind):
    history, posted = History("west", 1_800_000_000), []
    history.add_event("area-0", notice_at, 500)
    history.add_spoof(Random(0), 100, "area-0", joins=notice_at, closes=450)
    hook = Webhook("", "", area_events=True, format="slack")

    async def post(pages):
        posted.extend(page.kind for page in pages)

    ledger = await World(0).store("a").ledger("pages")
    sender = await pagers(history, hook, ledger, lambda: history.at(seconds), post)()
    sender.are_events_late = lambda: seconds < notice_at
    for seconds in range(100, 143):
        history.run_to(seconds)
        await sender.turn()
    assert posted == [kind]
