"""The volunteers' pages and the console, in a browser, on three machines with TLS."""

import base64
import hashlib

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

__all__ = ["fleet"]

pytestmark = [pytest.mark.cluster, pytest.mark.skipif(not CHROMIUM, reason="needs Chromium")]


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


@needs("readsb")
def test_readsb_feeds_with_the_line_that_joining_gave(fleet, page):
    cluster = fleet.running["m1"]
    invitation = cluster.run("joining", "invite").stdout.split("invitation=")[-1].split()[0]
    page.goto(f"/join#invitation={invitation}")
    for label in "Latitude", "Longitude", "Metres above":
        page.get_by_label(label).fill("50")
    page.get_by_role("button", name="Join").click()
    name = page.locator("#setup h2").inner_text().split()[-1]
    options, (radio,) = page.locator("#readsb").inner_text().split(), free_ports(1)
    options += "--net-only", "--quiet", "--net-bind-address", "127.0.0.1", "--net-bi-port", radio
    with running("readsb", *options) as readsb:
        for _ in range(2):
            wait_for_line(readsb, "Connection established")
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
