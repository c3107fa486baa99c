"""Webhooks and pages come from a process of their own, which holds up no alert."""

import asyncio
import contextlib
import json
import threading
from dataclasses import replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import psutil
import pytest

from skywatch.testbed.simulator.saving import write_world
from skywatch.testbed.simulator.simulation import Simulation
from tests.cluster.live import SMALL, Run
from tests.support.cluster import Cluster, wait_until, write_operators

pytestmark = pytest.mark.cluster


@contextlib.contextmanager
def endpoint():
    """Its address, and the bodies that each path has been posted."""
    posted = {"/all": [], "/api/v2/alerts": []}

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["content-length"]))
            posted[self.path].append(json.loads(body))
            self.send_response(204)
            self.end_headers()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", posted
        finally:
            server.shutdown()


def test_a_frozen_poster_delays_no_alert_and_its_successors_post_them_all(tmp_path):
    def posters():
        nodes = cluster.status(watchers=True)["nodes"]
        return {node["name"]: node["pid"] for node in nodes if node["role"] == "poster"}

    def on_duty():
        return wait_until(lambda: cluster.active("dispatcher"))[0]["name"]

    def until_posted():
        due = {alert["seq"] for alert in run.alerts}
        wait_until(lambda: due <= {body["data"]["seq"] for body in posted["/all"]})

    def until_another_alert():
        count = len(run.alerts)
        wait_until(lambda: len(run.alerts) > count)

    def standing():
        pages = {each["labels"]["id"]: each for body in posted["/api/v2/alerts"] for each in body}
        return {name for name, each in pages.items() if each["endsAt"] != each["startsAt"]}

    def disturb():
        until_another_alert()
        until_posted()
        (poster := psutil.Process(posters()[f"{on_duty()}-poster"])).suspend()
        until_another_alert()
        wait_until(lambda: "is not answering" in str(cluster.status()["problems"]))
        poster.kill()
        until_posted()
        cluster.kill(on_duty())
        until_another_alert()
        until_posted()
        wait_until(standing)
        cluster.run("webhooks", "remove", "world", f"{url}/api/v2/alerts")
        assert not standing()
        run.enough.set()

    write_world(tmp_path, simulation := Simulation(replace(SMALL, duration_s=600)))
    files = tmp_path / "receivers.csv", write_operators(tmp_path / "regions.geojson", ["world"])
    with endpoint() as (url, posted), Cluster.up(tmp_path / "cluster", *files) as cluster:
        assert not posters()
        cluster.run("webhooks", "add", "world", f"{url}/all", "--no-area-events", "--no-coverage")
        cluster.run("webhooks", "add", "world", f"{url}/api/v2/alerts", "--format=alertmanager")
        wait_until(lambda: len(posters()) == len(cluster.nodes(role="dispatcher")))
        asyncio.run((run := Run(cluster, simulation)).play(disturb))
