"""After a break in its stream, the console says that a spoof was last seen when the break began.

An aircraft is 20 km out from 20 s to 50 s. The gateways are paused from 30 s to 52 s, and the
incident's card is read at 62 s. The control pauses nothing. It needs Chromium.
"""

import re
import shutil
import threading
import time
from datetime import UTC, datetime
from pathlib import Path

import psutil
from harness import Cluster, SetupFailed, Sky, main, moved, play, say
from playwright.sync_api import sync_playwright


def test(folder: Path, control: bool) -> list[str]:
    sky = Sky(receivers=16, flights=16)
    flight = sky.flights[0]
    flight.claim = lambda t: moved(flight.true(t), 20e3 * (20 <= t < 50), 0)
    copies, cluster = sky.copies(61), Cluster(folder, sky)
    nodes = [] if control else cluster.status["nodes"]
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.goto(f"{cluster.status['api'][0]}/#token={cluster.token()}")
        links, start = cluster.connect(sky), time.time()
        threading.Thread(target=play, args=(copies, links, start), daemon=True).start()
        for gateway in (psutil.Process(each["pid"]) for each in nodes if each["role"] == "gateway"):
            threading.Timer(30, gateway.suspend).start()
            threading.Timer(52, gateway.resume).start()
        page.wait_for_timeout(62_000)
        card, link = page.inner_text("#panel article"), page.inner_text("#link")
    if not (match := re.search(r"Last suspect (\S+ [\d:]+)(.*)", card)):
        raise SetupFailed(f"the card says {card!r}")
    shown_s = datetime.fromisoformat(match[1]).replace(tzinfo=UTC).timestamp() - start
    said = f"it was suspect until 50 s; {link!r}, and the card has {shown_s:.0f} s: {match[0]!r}"
    say(said)
    return [said] * (shown_s < 45 and "later" not in match[2])


main(test)
