"""The volunteers' pages and the console, in a browser, on three machines with TLS."""

import base64
import hashlib
import re
import shlex
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from playwright.sync_api import sync_playwright

from skywatch.cluster.config import Role, load_config
from skywatch.testbed.storage.servers import free_ports
from tests.cluster.test_machines import fleet
from tests.cluster.test_mixed_event import PATIENCE_MS, sees
from tests.feed.test_real_programs import assert_recorded_once, needs, play, running, wait_for_line
from tests.live.console.browser import CHROMIUM
from tests.support.cluster import SKYWATCH

__all__ = ["fleet"]

pytestmark = [pytest.mark.cluster, pytest.mark.skipif(not CHROMIUM, reason="needs Chromium")]

UNIT = Path(__file__).parents[2] / "feed/skywatch-feed.service"
QUIET_READSB = "--net-only", "--quiet", "--net-bind-address", "127.0.0.1"


def pin_of(machine):
    path = load_config(machine.folder).tls.cert
    key = x509.load_pem_x509_certificate(path.read_bytes()).public_key()
    packed = key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    return base64.b64encode(hashlib.sha256(packed).digest()).decode()


def first_gateway(fleet):
    """Its machine and its address."""
    layout = load_config(fleet.folder / "m1").layout
    node = layout.with_role(Role.GATEWAY)[0]
    return fleet.running[node.machine], f"https://{layout.address(node, 'api')}"


@pytest.fixture
def page(fleet):
    """It trusts these machines, as one that has imported their authority would."""
    pins = ",".join(map(pin_of, fleet.running.values()))
    with sync_playwright() as playwright:
        trust = f"--ignore-certificate-errors-spki-list={pins}"
        browser = playwright.chromium.launch(executable_path=CHROMIUM, args=[trust])
        page, errors = browser.new_page(base_url=first_gateway(fleet)[1]), []
        page.set_default_timeout(PATIENCE_MS)
        page.on("pageerror", lambda error: errors.append(error))
        yield page
    assert not errors


def join(cluster, page):
    """Returns the new receiver's name."""
    invitation = cluster.run("joining", "invite").stdout.split("invitation=")[-1].split()[0]
    page.goto(f"/join#invitation={invitation}")
    for label in "Latitude", "Longitude", "Metres above":
        page.get_by_label(label).fill("50")
    page.get_by_role("button", name="Join").click()
    return page.locator("#setup h2").inner_text().split()[-1]


def readsb_options(ultrafeeder_config):
    """ultrafeeder gives readsb a connector for each entry whose kind is `adsb`."""
    entries = (each.strip().partition(",") for each in ultrafeeder_config.split(";"))
    return [
        word for kind, _, rest in entries if kind == "adsb" for word in ("--net-connector", rest)
    ]


@needs("readsb")
def test_readsb_feeds_with_the_line_that_joining_gave(fleet, page):
    name = join(cluster := fleet.running["m1"], page)
    options, (radio,) = page.locator("#readsb").inner_text().split(), free_ports(1)
    assert readsb_options(page.locator("#ultrafeeder").inner_text()) == options
    with running("readsb", *options, *QUIET_READSB, "--net-bi-port", radio) as readsb:
        for _ in range(2):
            wait_for_line(readsb, "Connection established")
        assert_recorded_once(cluster, name, play(radio))


@needs("readsb")
def test_the_systemd_unit_feeds_with_the_lines_that_joining_gave(fleet, page, tmp_path):
    """A shell stands in for systemd, and a folder for /etc/skywatch-feed."""
    name, (radio, output) = join(cluster := fleet.running["m1"], page), free_ports(2)
    unit = dict(re.findall(r"^(\w+)=(.*)", UNIT.read_text().replace("\\\n", ""), re.MULTILINE))
    script = [
        'set -e; sudo() { "$@"; }; systemctl() { :; }',
        page.locator("#skywatch-feed").inner_text(),
        f". {unit['EnvironmentFile']}",
        f"CREDENTIALS_DIRECTORY=$(dirname {unit['LoadCredential'].removeprefix('uuid:')})",
        f"STATE_DIRECTORY={tmp_path}",
        f"exec {shlex.join(SKYWATCH)} feed {unit['ExecStart'].split(maxsplit=1)[1]}"
        f" --from 127.0.0.1:{output}",
    ]
    moved = "\n".join(script).replace("/etc/skywatch-feed", str(tmp_path / "etc"))
    decoder = "readsb", *QUIET_READSB, "--net-bi-port", radio, "--net-bo-port", output
    with running(*decoder), running("bash", "-c", moved) as feeder:
        wait_for_line(feeder, "reading the decoder")
        assert_recorded_once(cluster, name, play(radio))


def test_the_console_outlives_its_gateway_and_reloads(fleet, page):
    cluster, first = first_gateway(fleet)
    page.goto(f"/#token={cluster.token()}")
    page.evaluate("navigator.serviceWorker.ready")
    cluster.stop()
    with page.expect_response(lambda r: r.url.endswith("/v1/verdicts") and r.ok) as stream:
        page.reload()
    assert not stream.value.url.startswith(first)
    sees(page.locator("#operator"), "world")
    sees(page.locator("#banner"), "No aircraft is being heard")
