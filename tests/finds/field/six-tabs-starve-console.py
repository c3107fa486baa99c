"""With six tabs of the console open, none shows a new incident once the other gateway has died.

Their own gateway is well throughout. In the control there are five tabs.
"""

import os
import shutil
import signal
from pathlib import Path

import harness as h
import psutil
from playwright.sync_api import sync_playwright


def test(folder: Path, control: bool) -> list[str]:
    sky = h.Sky(16, 20)
    cluster = h.Cluster(folder, sky, options=["--no-restart"])
    own, other = cluster.status["api"]
    token = cluster.token()
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        window = browser.new_context(viewport={"width": 700, "height": 400})
        tabs = [window.new_page() for _ in range(5 if control else 6)]
        for tab in tabs:
            tab.goto(f"{own}/#token={token}")
            tab.wait_for_timeout(1500)
        for node in cluster.status["nodes"]:
            ports = (each.laddr.port for each in psutil.Process(node["pid"]).net_connections())
            if node["role"] == "gateway" and int(other.rpartition(":")[2]) in ports:
                os.kill(node["pid"], signal.SIGKILL)
        h.spoof_three(cluster, sky)
        seen = [
            (tab.title(), tab.text_content("#link"), tab.text_content("#banner")) for tab in tabs
        ]
    h.say(f"{seen}")
    blind = sum(not title.startswith("(3)") for title, *_ in seen)
    return [f"{blind} of {len(tabs)} tabs do not show the three incidents"] if blind else []


h.main(test)
