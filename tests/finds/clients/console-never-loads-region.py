"""On a line of 5 Mbit/s, the console never opens for a region of 100,000 vertices.

`--control` leaves the line at full speed. Needs Chromium.
"""

import math
import shutil
import time

from harness import CONTROL, Cluster, main, polygon, require
from playwright.sync_api import sync_playwright

VERTICES, BYTES_PER_S, WAIT_S = 100_000, 5e6 / 8, 60


def check() -> list[str]:
    turns = (math.tau * n / VERTICES for n in range(VERTICES))
    ring = [[round(10 + 25 * math.cos(t), 6), round(48 + 20 * math.sin(t), 6)] for t in turns]
    with Cluster.up([polygon("atc", [*ring, ring[0]])]) as cluster, sync_playwright() as driver:
        token = cluster.token("atc")
        cluster.feed()
        page = driver.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        if not CONTROL:
            line = {"downloadThroughput": BYTES_PER_S, "uploadThroughput": BYTES_PER_S}
            tools = page.context.new_cdp_session(page)
            tools.send("Network.enable")
            tools.send("Network.emulateNetworkConditions", line | {"offline": False, "latency": 20})
        tries: list[str] = []
        page.on("request", lambda r: tries.append(r.url) if "/v1/operator" in r.url else None)
        require(page.goto(f"{cluster.api[0]}/#token={token}"), "the page did not load")
        deadline = time.monotonic() + WAIT_S
        while not (live := page.locator("#link.live").count()) and time.monotonic() < deadline:
            page.wait_for_timeout(500)
        seen = f"{len(tries)} requests for the region, banner {page.text_content('#banner')!r}"
        print(seen)
        return [] if live else [f"the console is not live after {WAIT_S} s: {seen}"]


main(check)
