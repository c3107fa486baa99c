"""The console under a path of a stock nginx, which alone can reach the gateways."""

import asyncio
import shutil

import pytest
from playwright.async_api import expect

from skywatch.live.gateway.addresses import Addresses
from skywatch.testbed.storage.servers import free_ports
from tests.client.test_proxies import nginx
from tests.live.console.browser import fly, lone, say
from tests.live.delivery.outcomes import WEST, verdict


@pytest.mark.skipif(not shutil.which("nginx"), reason="nginx is not installed")
async def test_an_incident_that_opens_as_the_gateway_goes_alarms(opened, tmp_path, monkeypatch):
    rig, page = opened[0], await opened[1].context.new_page()
    (port,), (first, second) = free_ports(1), (each.server for each in rig.gateways)
    unreachable = str(first.make_url("/"))
    monkeypatch.setattr(Addresses, "urls", lambda _: (unreachable,))
    servers = (
        f"upstream all {{ server 127.0.0.1:{first.port}; server 127.0.0.1:{second.port} backup; }}"
        f"server {{ listen 127.0.0.1:{port}; location /sky/ {{ proxy_pass http://all/; }} }}"
    )
    async with nginx(tmp_path, servers):
        fly(rig, lambda seq: [verdict(1, WEST, seq=seq)])
        await page.goto(f"http://127.0.0.1:{port}/sky/#token=west")
        await expect(page.locator("#link")).to_contain_text("Live")
        first.runner._shutdown_timeout = 0.1
        await asyncio.gather(first.close(), say(rig, lone(callsign="FIN7")))
        fly(rig, lambda seq: [verdict(2, WEST, seq=seq)])
        await expect(page.locator("#news a")).to_have_text(["FIN7"])
        await expect(page.locator("#count-clean")).to_have_text("2")
        await page.get_by_role("button", name="Acknowledge").click()
        await expect(page).to_have_title("Skywatch")
        await page.reload()
        await expect(page.locator("article h3")).to_contain_text("acknowledged")
