"""With public certificates, the console cannot move to another gateway.

It dials the addresses that were given to `init`, which the certificates do not name. In the control
`init` is given the public name. It needs Chromium, and `certutil` from libnss3-tools.
"""

import contextlib
import os
import random
import shutil
import subprocess
import tempfile
from pathlib import Path

from harness import CONTROL, Cluster, box, main, require, skywatch, wait_until
from playwright.sync_api import sync_playwright

PUBLIC = "localhost"


def certify(home: Path) -> tuple[Path, Path]:
    """A certificate for the public name, and its key. A browser with this home trusts it."""
    cert, key, store = home / "public-cert.pem", home / "public-key.pem", home / ".pki/nssdb"
    store.mkdir(parents=True)
    request = f"req -x509 -newkey rsa:2048 -nodes -subj /CN={PUBLIC} -keyout {key} -out {cert}"
    for command in (
        f"openssl {request} -addext subjectAltName=DNS:{PUBLIC}",
        f"certutil -d sql:{store} -N --empty-password",
        f"certutil -d sql:{store} -A -n public -t CP,, -i {cert}",
    ):
        subprocess.run(command.split(), check=True, capture_output=True)
    return cert, key


def check() -> list[str]:
    require(chromium := shutil.which("chromium"), "Chromium is not installed")
    with tempfile.TemporaryDirectory() as root, contextlib.ExitStack() as stack:
        cluster, fleet = Cluster(Path(root), stack, {}), Path(root, "fleet")
        host, port = PUBLIC if CONTROL else "127.0.0.1", random.randrange(15_000, 16_000, 100)
        machines = (f"m{n}={host}:{port + 100 * n}" for n in (1, 2, 3))
        skywatch("init", *machines, "--out", fleet, *cluster.inputs([box("op")]))
        files = certify(cluster.root)
        for folder in fleet.iterdir():
            for file in files:
                shutil.copy(file, folder / "tls")
            cluster.spawn("serve", "--dir", folder, "--no-restart")
        cluster.folder = fleet / "m1"
        cluster.wait_ready()

        browser = stack.enter_context(sync_playwright()).chromium.launch(
            executable_path=chromium, env=os.environ | {"HOME": root}
        )
        page, failures = browser.new_page(), set()
        page.on("requestfailed", lambda r: failures.add(f"{r.url.split('/')[2]} {r.failure}"))
        page.goto(cluster.api[0].replace(host, PUBLIC))
        page.fill("#token", cluster.token("op"))
        page.keyboard.press("Enter")
        wait_until(lambda: "No aircraft" in page.text_content("#banner"), 30, "a quiet stream")
        cluster.processes("gateway-0")[0].kill()
        page.wait_for_timeout(20_000)
        if "No aircraft" in (banner := page.text_content("#banner")):
            return []
        return [f"20 s after one gateway died, the console says {banner!r}; {sorted(failures)}"]


main(check)
