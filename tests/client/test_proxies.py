"""A second stock nginx hands on only full buffers, and no gateway can tell that it is there."""

import contextlib
import shutil
import subprocess

import pytest

from skywatch.client import Client
from skywatch.testbed.storage.servers import free_ports
from tests.live.gateway.rig import Rig, until

pytestmark = pytest.mark.skipif(not shutil.which("nginx"), reason="nginx is not installed")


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
async def troubles_behind_two_hops(folder, outer="", inner=""):
    """What a client says of a quiet alert stream."""
    async with Rig.running() as rig:
        ports, troubles = [*free_ports(2), (await rig.gateway()).port], []
        hops = "".join(
            f"server {{ listen 127.0.0.1:{port};"
            f" location / {{ proxy_pass http://127.0.0.1:{onward}; {setting} }} }}"
            for port, onward, setting in zip(ports, ports[1:], (outer, inner), strict=False)
        )
        async with nginx(folder, hops):
            client = Client([f"http://127.0.0.1:{ports[0]}"], "west", on_trouble=troubles.append)
            rig.create_task(anext(client.alerts()))
            yield troubles


async def test_a_stream_that_is_held_back_is_never_called_live_and_the_cause_is_named(tmp_path):
    async with troubles_behind_two_hops(tmp_path) as troubles:
        await until(lambda: troubles)
    assert "a proxy is buffering" in troubles[0]


@pytest.mark.parametrize(
    "cure",
    [
        {"outer": "proxy_buffering off;"},
        {"outer": "proxy_http_version 1.1;"},
        {"inner": "proxy_pass_header X-Accel-Buffering;"},
    ],
)
async def test_each_of_the_runbooks_cures_works(tmp_path, cure):
    async with troubles_behind_two_hops(tmp_path, **cure) as troubles:
        await until(lambda: None in troubles)
