"""A second stock nginx hands on only full buffers, and no gateway can tell that it is there."""

import contextlib
import shutil
import subprocess

import aiohttp
import pytest

from skywatch.client import Client
from skywatch.live.gateway.line import Line
from skywatch.testbed.storage.servers import free_ports
from tests.live.gateway.rig import Rig, until

pytestmark = pytest.mark.skipif(not shutil.which("nginx"), reason="nginx is not installed")
UNPADDED = "proxy_http_version 1.1;"


@contextlib.asynccontextmanager
async def nginx(folder, servers):
    kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
    paths = "".join(f"{kind}_temp_path {kind};" for kind in kinds)
    (folder / "conf").write_text(
        "daemon off; master_process off; pid pid; events {}"
        f" http {{ access_log off; {paths} {servers} }}"
    )
    with subprocess.Popen(["nginx", "-p", folder, "-c", "conf", "-e", "stderr"]) as process:
        try:
            await until(lambda: (folder / "pid").exists())
            yield
        finally:
            process.kill()


@contextlib.asynccontextmanager
async def two_hops(folder, outer="", inner=""):
    """Gives the rig, and the addresses of the outer hop and the inner."""
    async with Rig.running() as rig:
        ports = [*free_ports(2), (await rig.gateway()).port]
        hops = "".join(
            f"server {{ listen 127.0.0.1:{port};"
            f" location / {{ proxy_pass http://127.0.0.1:{onward}; {setting} }} }}"
            for port, onward, setting in zip(ports, ports[1:], (outer, inner), strict=False)
        )
        async with nginx(folder, hops):
            yield rig, *(f"http://127.0.0.1:{port}" for port in ports[:2])


def troubles_of(rig, url):
    """What a client says of a quiet alert stream."""
    troubles = []
    rig.create_task(anext(Client([url], "west", on_trouble=troubles.append).alerts()))
    return troubles


@pytest.mark.parametrize(("path", "sign"), [("alerts", b": ok"), ("verdicts", b"event: status")])
async def test_any_program_gets_a_quiet_stream_through_two_stock_hops(tmp_path, path, sign):
    token, timeout = {"Authorization": "Bearer west"}, aiohttp.ClientTimeout(sock_read=3)
    async with (
        two_hops(tmp_path) as (_, url, _),
        aiohttp.request("GET", f"{url}/v1/{path}", headers=token, timeout=timeout) as response,
    ):
        for _ in range(12):
            await response.content.readuntil(sign)


async def test_the_client_takes_padding_only_where_it_met_silence(tmp_path, monkeypatch):
    padded, pad = [], Line._padding
    monkeypatch.setattr(Line, "_padding", lambda *each: padded.append(1) or pad(*each))
    async with two_hops(tmp_path) as (rig, outer, inner):
        behind_one = troubles_of(rig, inner)
        await until(lambda: None in behind_one)
        assert not padded
        behind_two = troubles_of(rig, outer)
        await until(lambda: None in behind_two)


async def test_a_stream_that_is_held_back_is_never_called_live_and_the_cause_is_named(tmp_path):
    async with two_hops(tmp_path, inner=UNPADDED) as (rig, url, _):
        troubles = troubles_of(rig, url)
        await until(lambda: troubles)
    assert "a proxy is buffering" in troubles[0]


@pytest.mark.parametrize(
    ("outer", "inner"),
    [
        ("proxy_buffering off;", ""),
        ("proxy_http_version 1.1;", ""),
        ("", "proxy_pass_header X-Accel-Buffering;"),
    ],
)
async def test_each_of_the_runbooks_cures_works(tmp_path, outer, inner):
    async with two_hops(tmp_path, outer, UNPADDED + inner) as (rig, url, _):
        troubles = troubles_of(rig, url)
        await until(lambda: None in troubles)
