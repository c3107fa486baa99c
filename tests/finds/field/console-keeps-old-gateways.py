"""An open console never learns of new gateways, so after a machine is swapped one failure ends it.

A machine is added, the other gateway's is removed, and the console's own gateway is then killed.
In the control the page is reloaded before that.
"""

import json
import os
import random
import shutil
import signal
from pathlib import Path

import harness as h
from playwright.sync_api import sync_playwright


def test(folder: Path, control: bool) -> list[str]:
    base = random.randrange(10_000, 30_000, 500)
    hosts = [f"m{n}=127.0.0.1:{base + 100 * n}" for n in (1, 2, 3, 4)]
    receivers = h.Sky(4, 1).write_receivers(folder / "receivers.csv")
    regions = h.write_regions(folder / "op.geojson", {"op": h.box(0, 40, 20, 56)})
    fleet = folder / "fleet"
    h.run("init", *hosts[:3], "--out", fleet, "--receivers", receivers, "--operators", regions)
    at = "--dir", fleet / "m3"

    def serve(*machines: str) -> h.Json:
        for name in machines:
            h.spawn(
                folder / f"{name}.log", *h.SKYWATCH, "serve", "--no-restart", "--dir", fleet / name
            )
        if not h.until(lambda: h.run("status", *at, check=False).returncode == 0, 300, 2):
            raise h.SetupFailed("the cluster is not ready")
        return dict(json.loads(h.run("status", "--json", *at, check=False).stdout))

    before = serve("m1", "m2", "m3")["api"]
    own = next(url for url in before if int(url.rpartition(":")[2]) >= base + 300)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(ignore_https_errors=True)
        page.goto(f"{own}/#token={h.run('token', 'op', *at).stdout.strip()}")
        page.wait_for_timeout(3000)
        h.run("machines", "add", hosts[3], "--out", fleet / "m4", *at)
        serve("m4")
        h.run("machines", "remove", "m2", *at)
        status = serve()
        h.say(f"the gateways were {before}, and are {status['api']}")
        if control:
            page.reload()
        page.wait_for_timeout(10_000)
        for node in status["nodes"]:
            if (node["role"], node["machine"]) == ("gateway", "m3"):
                os.kill(node["pid"], signal.SIGKILL)
        page.wait_for_timeout(20_000)
        banner = page.text_content("#banner") or ""
    h.say(f"20 s after the kill: {banner}")
    return ["it has not moved to a live gateway"] if "Connection lost" in banner else []


h.main(test)
