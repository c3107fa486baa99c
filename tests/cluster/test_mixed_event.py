"""A browser and an ASTERIX listener follow one mixed event to its report, as a machine dies.

That machine makes the map of coverage, keeps the event and serves the browser. It stays dead.
test_tracks.py kills the scorer's.
"""

import asyncio
import csv
import re
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest
from asterix import generated
from playwright.sync_api import expect, sync_playwright

from skywatch.client import Client
from skywatch.testbed.simulator.saving import write_world
from skywatch.testbed.simulator.scenario import Jamming
from skywatch.testbed.simulator.simulation import Simulation
from tests.client.test_asterix_tracks import by_libasterix
from tests.cluster.live import SMALL, Run
from tests.cluster.test_tracks import play_to_a_listener
from tests.live.console.browser import CHROMIUM
from tests.support.cluster import Cluster, wait_until, write_operators

pytestmark = [pytest.mark.cluster, pytest.mark.skipif(not CHROMIUM, reason="needs Chromium")]

MIXED = Jamming(aircraft=16, no_fix=0.5, dropout=0, after_s=12, lasts_s=600)
WORLD = replace(SMALL, duration_s=600, attacks=(), jamming=MIXED, twins=0)
PATIENCE_MS = 60_000
RECORD_ALARMS = """() => {
  const news = document.getElementById("news");
  window.alarms = [];
  new MutationObserver(() => news.textContent && alarms.push(news.textContent))
    .observe(news, { childList: true, subtree: true, characterData: true });
}"""


def sees(locator, text):
    expect(locator).to_contain_text(text, timeout=PATIENCE_MS)


def ask(client, path):
    with ThreadPoolExecutor(1) as thread:  # the browser has this thread's event loop
        return thread.submit(asyncio.run, client.request("GET", path)).result()


def covered_cells(coverage):
    covered = (each for each in coverage["areas"] if each["state_30000"] == "covered")
    return {cell for area in covered for cell in area["cells"]}


def supervise(run, page):
    cluster = run.cluster
    (mapper,) = cluster.active("calibrator")
    doomed = cluster.nodes(machine=mapper["machine"])
    machines = [node["machine"] for node in cluster.nodes(role="gateway")]
    addresses = cluster.status()["api"]
    token = cluster.run("token", "world", "--role=mark").stdout.strip()
    client = Client(addresses, token)
    page.goto(f"{addresses[machines.index(mapper['machine'])]}/#token={token}")

    sees(page.locator("#news"), "Jamming and spoofing")
    expect(page).to_have_title("(1) Skywatch", timeout=PATIENCE_MS)
    page.locator("#news a").click()
    page.get_by_role("button", name="Acknowledge").click()
    sees(page.locator("#event h2"), "acknowledged")
    expect(page.locator("#news a")).to_have_count(0)
    page.evaluate(RECORD_ALARMS)
    before = wait_until(lambda: covered_cells(ask(client, "/v1/coverage")))

    cluster.kill(*(node["name"] for node in doomed))
    run.killed = time.time()
    wait_until(lambda: (ask(client, "/v1/coverage")["time"] or 0) > run.killed + 15)
    assert len(covered_cells(ask(client, "/v1/coverage")) & before) >= 0.9 * len(before)
    assert not ask(client, "/v1/coverage/gaps")["gaps"]
    wait_until(lambda: run.points[-1]["time"] > run.killed + 15)
    sees(page.locator("#link"), "Live")
    sees(page.locator("#event"), "Jammingis going on")
    page.locator("#map").hover()
    sees(page.locator("#pointed"), re.compile("Rules out|Thin"))

    page.get_by_role("button", name="Report").click()
    sees(page.locator("#report pre"), "GNSS JAMMING")
    sees(page.locator("#report"), "95% likely")
    with page.expect_download() as saving:
        page.get_by_role("button", name="Save CSV").click()
    run.flights = list(csv.DictReader(saving.value.path().read_text("utf-8-sig").splitlines()))
    assert page.evaluate("alarms") == [] and page.title() == "Skywatch"


def at_a_console(run):
    with sync_playwright() as playwright:
        page, errors = playwright.chromium.launch(executable_path=CHROMIUM).new_page(), []
        page.on("pageerror", lambda error: errors.append(error))
        try:
            supervise(run, page)
        finally:
            run.enough.set()
    assert not errors


def test_one_alarm_and_one_acknowledgement_see_a_mixed_event_through_a_machines_death(tmp_path):
    simulation = Simulation(WORLD)
    write_world(tmp_path, simulation)
    inputs = tmp_path / "receivers.csv", write_operators(tmp_path / "world.geojson", ["world"])
    with Cluster.up(tmp_path / "cluster", *inputs, "--no-restart") as cluster:
        datagrams = play_to_a_listener(run := Run(cluster, simulation), at_a_console)
    jammed, spoofed = (
        {f"{each.aircraft:06x}" for each in kind}
        for kind in (simulation.outages, simulation.episodes)
    )
    reported = {flight["aircraft"] for flight in run.flights}
    assert {each["aircraft"] for each in run.points} <= reported <= jammed | spoofed
    assert len(reported & jammed) >= 5 and len(reported & spoofed) >= 5

    assert len(by_libasterix([each for each in datagrams if each[0] == 20])) == len(run.points)
    assert by_libasterix([each for each in datagrams if each[0] == 19], generated.Cat_019_1_3)
    for period in (-60, 0), (0, 10), (10, 60):
        since, until = (run.killed + each for each in period)
        reasons = {each["reason"] for each in run.points if since < each["time"] < until}
        assert reasons == {"suspect", "no_fix"}
