"""The console never starts for an operator whose border has 150,000 vertices.

A file may hold 1,000,000. `--control` draws the same border with 50,000. Needs Chromium.
"""

import math
import shutil
import time

from harness import CONTROL, Cluster, Stream, main, polygon, require, wait_until
from playwright.sync_api import sync_playwright

VERTICES = 50_000 if CONTROL else 150_000


def check() -> list[str]:
    turns = (math.tau * n / VERTICES for n in range(VERTICES))
    ring = [[round(10 + 25 * math.cos(t), 6), round(48 + 20 * math.sin(t), 6)] for t in turns]
    with Cluster.up([polygon("atc", [*ring, ring[0]])]) as cluster, sync_playwright() as driver:
        token = cluster.token("atc")
        alerts = Stream(f"{cluster.api[0]}/v1/alerts", token, "0")
        cluster.feed()
        wait_until(alerts.alerts, 120, "an alert")
        page = driver.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        errors: list[str] = []
        page.on("pageerror", lambda error: errors.append(str(error)))
        require(page.goto(f"{cluster.api[0]}/#token={token}"), "the page did not load")
        deadline = time.monotonic() + 30
        while not (cards := page.locator("article").count()) and time.monotonic() < deadline:
            page.wait_for_timeout(500)
        banner = page.text_content("#banner")
        seen = f"{len(alerts.alerts())} alerts, {cards} cards, banner {banner!r}, errors {errors}"
        print(seen)
        return [] if cards else [f"the console shows no incident after 30 s: {seen}"]


main(check)
