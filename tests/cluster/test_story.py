"""One attack from start to finish, as every view of it tells it.

A spoofer starts, a jammer joins, the receivers round them drop out and return, the dispatcher and
the console's gateway die, and the attack ends. Each step waits for what the last one must show, and
times are compared with the simulator's, so a slow host only makes the story longer.
"""

import asyncio
import csv
import re
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from datetime import UTC, datetime
from itertools import islice

import numpy as np
import pyarrow.parquet as pq
import pytest
from playwright.sync_api import expect, sync_playwright

from skywatch.client import Client
from skywatch.testbed.simulator.earth import apart_m
from skywatch.testbed.simulator.saving import write_world
from skywatch.testbed.simulator.simulation import Simulation
from tests.cluster.live import SMALL, Run, check_order
from tests.cluster.staged import Staged
from tests.cluster.test_mixed_event import RECORD_ALARMS
from tests.live.console.browser import CHROMIUM
from tests.support.cluster import Cluster, wait_until, write_operators

pytestmark = [
    pytest.mark.cluster,
    pytest.mark.timeout(3600),
    pytest.mark.skipif(not CHROMIUM, reason="needs Chromium"),
]

WORLD = replace(SMALL, receivers=30, aircraft=45, copies=14, duration_s=3600, attacks=(), twins=0)
SPOOFED, JAMMED = 8, 10
PATIENCE_S = 300


class Story(Run):
    def __init__(self, cluster, simulation):
        super().__init__(cluster, simulation)
        self.addresses = cluster.status()["api"]
        self.token = cluster.run("token", "world", "--role=mark", "--role=deliver").stdout.strip()
        self.notices = []

    async def tell(self):
        listening = asyncio.create_task(self._notices())
        await self.play(self._at_a_console, whole=True)
        listening.cancel()

    def ask(self, path):
        """An answer that is up to date."""

        async def until_current():
            async with asyncio.timeout(PATIENCE_S):
                while (answer := await client.request("GET", f"/v1/{path}"))["delayed"]:
                    await asyncio.sleep(0.5)
            return answer

        client = Client(self.addresses, self.token)
        with ThreadPoolExecutor(1) as thread:  # the browser has this thread's event loop
            return thread.submit(asyncio.run, until_current()).result()

    def export(self, kind, *options):
        out = self.cluster.folder.with_name("export.parquet")
        self.cluster.run("export", kind, "--out", out, *options)
        return pq.read_table(out).to_pylist()

    async def _notices(self):
        async for notice in Client(self.addresses, self.token).area_events(after=0):
            self.notices.append(notice)

    def _at_a_console(self):
        with sync_playwright() as playwright:
            self.page, errors = playwright.chromium.launch(executable_path=CHROMIUM).new_page(), []
            self.page.set_default_timeout(1000 * PATIENCE_S)
            self.page.on("pageerror", lambda error: errors.append(error))
            self.page.goto(f"{self.addresses[0]}/#token={self.token}")
            self._spoof()
            self._jam()
            self._drop_out_and_return()
            self._kill()
            self._end()
        self.enough.set()
        assert not errors

    def _sees(self, selector, text):
        expect(self.page.locator(selector)).to_contain_text(text, timeout=1000 * PATIENCE_S)

    def _judged(self, time):
        wait_until(lambda: self.whole_through > time, PATIENCE_S)

    def _acknowledge(self, alarm):
        self.page.locator("#news a", has_text=alarm).click()
        self._sees("#event h2", "new")
        self.page.get_by_role("button", name="Acknowledge").click()
        self._sees("#event h2", "acknowledged")

    def _spoof(self):
        def timed():
            return {each["aircraft"] for each in self.verdicts[-500:] if each["basis"] == "timing"}

        wait_until(lambda: len(timed()) > WORLD.aircraft / 2, PATIENCE_S)
        self.began = self.simulation.attack(SPOOFED, no_fix=0)
        self._acknowledge("Spoofing:")

    def _jam(self):
        jammed = self.simulation.attack(JAMMED, no_fix=1)
        self._judged(jammed + 10)
        self._acknowledge("Spoofing has begun to jam")
        self.name = self.page.url.partition("event=")[2]
        self.page.get_by_label("Note").fill("Crews told.")
        self.page.get_by_role("button", name="Save note").click()
        self._sees(".note q", "Crews told.")
        self.page.evaluate(RECORD_ALARMS)

    def _drop_out_and_return(self):
        self.silenced = self.simulation.silence(WORLD.receivers - 1)
        self._judged(self.silenced + 100)  # by when an attack that had stopped would be over
        self._sees("#event", "Jammingmay go on")
        self.unheard = self.ask(f"area-events/{self.name}/report")
        self.gaps = self.ask("coverage/gaps")["gaps"]
        self.returned = self.simulation.silence(0)
        self._sees("#event", "Jammingis going on")

    def _kill(self):
        (dispatcher,) = self.cluster.active("dispatcher")
        self.cluster.kill(dispatcher["name"], self.cluster.nodes(role="gateway")[0]["name"])
        killed = self.ask("area-events")["time"]
        path = f"area-events/{self.name}"
        wait_until(lambda: self.ask(path)["spoofed_until"] > killed + 15, PATIENCE_S)
        self._sees("#link", "Live")
        self._sees("#event", "Jammingis going onSpoofingis still going on")

    def _end(self):
        self.ended = self.simulation.end_attacks()
        self._sees("#event h2", "endedacknowledged")
        self._sees("#event", "Jammingis over")
        self._sees(".note q", "Crews told.")
        self.alarms = self.page.evaluate("alarms")
        self.event_page = self.page.locator("#event").text_content()
        self.page.get_by_role("button", name="Report").click()
        self._sees("#report", "It is over.")
        self.report_page = self.page.locator("#report").text_content()
        with self.page.expect_download() as saving:
            self.page.get_by_role("button", name="Save CSV").click()
        self.rows = [*csv.DictReader(saving.value.path().read_text("utf-8-sig").splitlines())]
        self.report = self.ask(f"area-events/{self.name}/report")
        self.event = self.ask(f"area-events/{self.name}")
        self.later_gaps = self.ask("coverage/gaps")


@pytest.fixture(scope="module")
def story(tmp_path_factory):
    folder, simulation = tmp_path_factory.mktemp("story"), Staged(WORLD)
    write_world(folder, simulation)
    inputs = folder / "receivers.csv", write_operators(folder / "world.geojson", ["world"])
    with Cluster.up(folder / "cluster", *inputs, "--no-restart") as cluster:
        asyncio.run((story := Story(cluster, simulation)).tell())
        story.truth = np.concatenate(story.messages)
        unharmed = islice(Simulation(WORLD, simulation.start), len(story.messages))
        story.paths = np.concatenate([each.messages for each in unharmed])
        story.jammed, story.spoofed = {*story.event["no_fix_aircraft"]}, aircraft(story.alerts)
        yield story


def aircraft(rows, having="aircraft"):
    return {row["aircraft"] for row in rows if row[having]}


def error_km(story, name, place):
    """From its true path at about that time, since a slow feeder delays all dates alike."""
    times = place["time"] + np.arange(-5, 1, 0.02)
    own = story.paths[story.paths["aircraft"] == int(name, 16)]
    true = (np.interp(times, own["time"], own[axis]) for axis in ("true_lat", "true_lon"))
    return apart_m(*true, place["lat"], place["lon"]).min() / 1000


def utc(time, form):
    return datetime.fromtimestamp(time, UTC).strftime(form)


def test_the_notices_tell_one_attack_with_its_true_times(story):
    told = [(each["kind"], each["state"], each["merged_into"]) for each in story.notices]
    assert told == [("spoofing", "opened", None), ("jamming", "ended", None)]
    assert [each["seq"] for each in story.notices] == [1, 2]
    last = story.notices[-1]
    assert (last["area_event"], last["ending"], last["unheard"]) == (story.name, "recovered", False)
    assert last["spoofed_from"] == pytest.approx(story.began, abs=5)
    assert last["spoofed_until"] == pytest.approx(story.ended, abs=5)


def test_every_victim_that_was_well_heard_is_named_and_nobody_else(story):
    frames, simulation = np.concatenate(story.sent), story.simulation
    frames = frames[
        (frames["server_time"] > story.returned) & (frames["server_time"] < story.ended)
    ]
    copies = Counter(bytes(data[1:4]).hex() for data in frames["data"])
    heard = {name for name in copies if copies[name] > 5 * (story.ended - story.returned)}
    for named, struck in (story.jammed, simulation.outages), (story.spoofed, simulation.episodes):
        victims = {f"{each.aircraft:06x}" for each in struck}
        assert len(victims & heard) >= 5 and victims & heard <= named <= victims


def test_silence_is_a_gap_and_ends_nothing(story):
    event = story.unheard["event"]
    assert (event["state"], event["unheard"]) == ("opened", True)
    assert re.search(r"C\) \d{10} EST", story.unheard["notam"])
    assert story.gaps and not story.later_gaps["gaps"]
    assert {each["ending"] for each in story.later_gaps["ended"]} == {"restored"}
    silent = [v for v in story.verdicts if story.silenced + 5 < v["time"] < story.returned - 5]
    assert "clean" not in {each["verdict"] for each in silent}


def test_the_streams_are_whole_and_true(story):
    check_order(story)
    assert [each["seq"] for each in story.alerts] == [*range(1, len(story.alerts) + 1)]
    for name in story.spoofed:
        own = [each for each in story.alerts if each["aircraft"] == name]
        assert re.fullmatch("ou*c?", "".join(each["state"][0] for each in own))
        assert own[-1]["area_event"] == story.name
    attacked = [v for v in story.verdicts if story.began + 5 < v["time"] < story.ended - 5]
    assert story.spoofed.isdisjoint(aircraft(v for v in attacked if v["verdict"] == "clean"))
    points = story.points
    assert len({(each["aircraft"], each["time"]) for each in points}) == len(points)
    assert aircraft(points) <= story.spoofed | story.jammed
    assert len(aircraft(points)) > 0.7 * (SPOOFED + JAMMED)
    assert np.mean([error_km(story, p["aircraft"], p) <= p["radius_km"] for p in points]) > 0.9


def test_the_report_has_every_victim_where_it_was(story):
    report, flights = story.report, story.report["flights"]
    assert report["event"] | {"seq": 2} == story.notices[-1]
    assert report["event"].items() <= story.event.items()
    assert aircraft(flights, "no_fix") == story.jammed
    assert aircraft(flights, "spoofed") == aircraft(story.event["incidents"]) == story.spoofed
    assert len(flights) == story.event["aircraft_count"] == len(story.spoofed | story.jammed)
    assert [row["aircraft"] for row in story.rows] == [each["aircraft"] for each in flights]
    assert report["since"] == story.event["spoofed_from"]
    assert report["until"] == story.event["spoofed_until"]
    for flight in flights:
        assert report["since"] <= flight["since"] < flight["until"] <= report["until"]
        assert (
            max(error_km(story, flight["aircraft"], flight[end]) for end in ("first", "last")) < 5
        )


def test_the_notam_covers_the_attack(story):
    report, notam = story.report, story.report["notam"]
    times = (utc(time, "%y%m%d%H%M") for time in (report["since"], report["until"] + 59))
    assert "B) {} C) {}\nE) GNSS JAMMING AND SPOOFING".format(*times) in notam
    circle = re.search(r"/(\d\d)(\d\d)N(\d{3})(\d\d)E(\d{3})", notam)
    north, north_minutes, east, east_minutes, radius_nm = map(int, circle.groups())
    centre = north + north_minutes / 60, east + east_minutes / 60
    false = story.truth[(story.truth["episode"] >= 0) & (story.truth["copies"] > 0)]
    assert np.mean(apart_m(*centre, false["true_lat"], false["true_lon"]) < 1852 * radius_nm) > 0.9
    source, sent_to = report["source"], (story.event["sent_to_lat"], story.event["sent_to_lon"])
    assert apart_m(*WORLD.centre, source["lat"], source["lon"]) < 1000 * source["radius_km"]
    assert apart_m(*sent_to, false["lat"], false["lon"]).max() < 20_000


def test_the_console_says_the_same_and_needs_no_more_acknowledging(story):
    for text in story.event_page, story.report_page:
        assert f"{len(story.jammed)} lost their fix, {len(story.spoofed)} spoofed" in text
        for words, time in ("Began", "spoofed_from"), ("Last seen", "spoofed_until"):
            assert words + utc(story.event[time], "%Y-%m-%d %H:%M:%SZ") in text
    assert story.report["notam"] in story.report_page
    assert not [each for each in story.alarms if re.search("Jamming|Spoofing|SIM", each)]


def test_the_exports_have_what_was_streamed(story):
    def columns(rows, *names):
        return sorted(tuple(row[name] for name in names) for row in rows)

    assert [n | {"seq": 0} for n in story.notices] == [
        row | {"seq": 0} for row in story.export("area-events")
    ]
    for kind, streamed, *names in (
        ("alerts", story.alerts, "incident", "state", "issued"),
        ("tracks", story.points, "aircraft", "time", "lat", "lon"),
    ):
        exported = story.export(kind, "--area-event", story.name)
        assert columns(exported, *names) == columns(streamed, *names)
    exported = {row["id"] for row in story.export("verdicts", "--area-event", story.name)}
    assert {each["id"] for each in story.verdicts + story.late if each["incident"]} <= exported
    assert exported <= {each["id"] for each in story.verdicts + story.late}
