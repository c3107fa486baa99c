"""One real readsb forwards a crowd to the cluster, and is sent the true positions back."""

import asyncio
import json
import threading
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy as np
import pytest

from skywatch.base.sphere import apart_km
from skywatch.testbed.simulator.saving import write_world
from skywatch.testbed.simulator.scenario import FAR_AIRPORT, Attack, Jamming, Spoof
from skywatch.testbed.simulator.simulation import Simulation
from skywatch.testbed.storage.servers import free_ports
from tests.cluster.live import SMALL, Run
from tests.feed.test_real_programs import needs, readsb, running
from tests.support.cluster import SKYWATCH, Cluster, write_operators

pytestmark = [pytest.mark.cluster, needs("readsb")]

WORLD = replace(
    SMALL,
    duration_s=55,
    attacks=(FAR_AIRPORT, Attack(Spoof.JUMP, 20), Attack(Spoof.JUMP, 3)),
    attacks_per_minute=20,
    jamming=Jamming(aircraft=6, no_fix=1, dropout=0, after_s=10),
    twins=0,
)


class ThroughHub(Run):
    def _feed(self, _addresses):
        super()._feed([self.hub])


def watch(path, done):
    """Returns the time and place of each position that readsb showed, by aircraft."""
    shown = defaultdict(list)
    while not done.wait(0.5):
        picture = json.loads(path.read_text())
        for each in picture["aircraft"]:
            if "lat" in each:
                time = picture["now"] - each["seen_pos"]
                shown[each["hex"]].append((time, each["lat"], each["lon"]))
    return shown


def within_radius(points, shown):
    """For each position that was shown while the track had a speed, and so was carried on."""
    tracks = defaultdict(list)
    for point in points:
        if point["ground_speed_kt"] is not None:
            tracks[point["aircraft"]].append(
                [point[k] for k in ("time", "lat", "lon", "radius_km")]
            )
    for aircraft, track in tracks.items():
        times, *columns = np.transpose(track)
        for time, *place in shown[aircraft]:
            if times[0] + 3 < time < times[-1] and np.abs(times - time).min() < 1:
                lat, lon, radius_km = (np.interp(time, times, column) for column in columns)
                yield aircraft, apart_km(*place, lat, lon) <= radius_km


def test_readsb_shows_the_tracks_through_a_gateways_death_and_nobody_is_framed(tmp_path):
    simulation, done = Simulation(WORLD), threading.Event()
    write_world(tmp_path, simulation)
    receivers = tmp_path / "receivers.csv"
    operators = write_operators(tmp_path / "operators.geojson", ["world"])
    (port,) = free_ports(1)
    with Cluster.up(tmp_path / "cluster", receivers, operators) as cluster:
        uuid, status = cluster.run("hubs", "add", "hub", receivers).stdout.strip(), cluster.status()
        sbs = [*SKYWATCH, "sbs", "127.0.0.1", port, "--listen", f"--token={cluster.token()}"]
        options = ["--net-receiver-id", "--debug=D", f"--write-json={tmp_path}"]
        options += ["--write-json-every=0.5", f"--net-connector=127.0.0.1,{port},sbs_in_prio"]
        run = ThroughHub(cluster, simulation)

        def kill_a_gateway():
            run.wait_for_second(30)
            cluster.kill("gateway-0")

        with running(*sbs, *(f"--api={url}" for url in status["api"])) as sender:
            assert any("Listening" in line for line in sender.stderr)
            with (
                readsb(status["feed"][:2], uuid, *options, protocol="beast_out") as radio,
                ThreadPoolExecutor(1) as thread,
            ):
                run.hub = f"127.0.0.1:{radio}"
                watching = thread.submit(watch, tmp_path / "aircraft.json", done)
                try:
                    asyncio.run(run.play(kill_a_gateway))
                finally:
                    done.set()
    checked = [*within_radius(run.points, watching.result())]
    spoofed = {f"{each.aircraft:06x}" for each in simulation.episodes}
    jammed = {f"{each.aircraft:06x}" for each in simulation.outages}
    assert {each["aircraft"] for each in run.alerts} <= spoofed
    for victims in spoofed, jammed:
        own = [is_within for aircraft, is_within in checked if aircraft in victims]
        assert len(own) >= 50 and np.mean(own) >= 0.95
