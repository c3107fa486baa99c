"""The manual's hub and map, as two real readsb programs, while a receiver's sky is spoofed."""

import contextlib
import json
import re
import socket
import time
from pathlib import Path

import pytest

from skywatch.base.sphere import apart_km, travelled
from skywatch.client.sbs import EVERY_S, TruePositions
from skywatch.testbed.simulator.squitter import position_body, velocity_body
from skywatch.testbed.storage.servers import free_ports
from tests.client.test_sbs import POINT, event
from tests.core.intake.streams import beast, hello, with_parity
from tests.feed.test_real_programs import needs, running, wait_for_line
from tests.support.cluster import uuid_of

pytestmark = [pytest.mark.cluster, needs("readsb")]

DOCS = Path(__file__).parents[2] / "docs"
SPOOFED, HONEST = (0x461F60, 0x461F61, 0x461F62), (0x461F63, 0x461F64)
M_S, SPOOF_FROM_S, SECONDS = 200.0, 4, 18
STATUS = 0xF8 << 48 | 0x4000  # without one, a hub shows no position


def place(address, t, east_km=0.0):
    return travelled(*travelled(60.0, 25.0, 90.0, 10 * (address % 8) + east_km), 0.0, M_S * t / 1e3)


def heard(t, odd):
    for address in SPOOFED + HONEST:
        claim = place(address, t, 30.0 * (address in SPOOFED and t > SPOOF_FROM_S))
        for body in (position_body(11, *claim, 9000.0, odd), velocity_body(0.0, M_S), STATUS):
            data = with_parity(b"\x8d" + address.to_bytes(3) + int(body).to_bytes(7))
            yield beast(data, int(12e6 * (100 + t)))


def true_lines(t):
    positions, now = TruePositions(), time.time()
    base = POINT | {"time": now, "ground_speed_kt": 389.0, "track_deg": 0.0, "altitude_ft": 29_525}
    places = {f"{address:06x}": place(address, t) for address in SPOOFED}
    points = [base | {"aircraft": a, "lat": lat, "lon": lon} for a, (lat, lon) in places.items()]
    positions.take(event("tracks", points), t)
    positions.take(event("status", {"time": now}), t)
    return positions.lines(t)


def shown(folder, hub_draws=False):
    """Each aircraft's distance from the truth at the end, on the map that is sent the lines."""
    radio, between = free_ports(2)
    (hub_options,) = re.findall(
        r"^    (--net-receiver-id .*) \\$", (DOCS / "hubs.md").read_text(), re.M
    )
    (link,) = re.findall(r"^    --net-connector (\S+)$", (DOCS / "tar1090.md").read_text(), re.M)
    common = "readsb", "--net-only", "--quiet", "--net-bind-address=127.0.0.1"
    hub = [*common, f"--net-bi-port={radio}", *hub_options.split()]
    hub.append(f"--net-connector={link.replace('30004', str(between))}")
    second = [*common, f"--net-bi-port={between}"]
    list(heard(0.0, 0))  # so that compiling leaves no gap
    with socket.create_server(("127.0.0.1", 0)) as server, contextlib.ExitStack() as stack:
        drawer = hub if hub_draws else second
        drawer += [f"--write-json={folder}", "--write-json-every=0.2"]
        drawer.append(f"--net-connector=127.0.0.1,{server.getsockname()[1]},sbs_in_prio")
        server.settimeout(60)
        stack.enter_context(running(*second))
        wait_for_line(
            stack.enter_context(running(*hub)), "Beast TCP output: Connection established"
        )
        lines = stack.enter_context(server.accept()[0])
        feeder = stack.enter_context(socket.create_connection(("127.0.0.1", radio)))
        feeder.sendall(hello(uuid_of("r0")))
        began = time.monotonic()
        for step in range(round(SECONDS / EVERY_S)):
            time.sleep(max(began + (t := step * EVERY_S) - time.monotonic(), 0))
            if step % 5 == 0:
                feeder.sendall(b"".join(heard(t, step // 5 % 2)))
            if t > SPOOF_FROM_S + 1:
                lines.sendall(true_lines(t))
        aircraft = json.loads((folder / "aircraft.json").read_text())["aircraft"]
    places = {int(each["hex"], 16): (each["lat"], each["lon"]) for each in aircraft}
    return {address: apart_km(*at, *place(address, t)) for address, at in places.items()}


def test_the_manuals_map_shows_honest_and_spoofed_aircraft_where_they_are(tmp_path):
    errors_km = shown(tmp_path)
    assert errors_km.keys() == {*SPOOFED, *HONEST}
    assert max(errors_km.values()) < 1.0  # five seconds of flight
