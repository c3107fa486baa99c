"""Changes of credentials that are run from the wrong place, killed, doubled, or lack a machine."""

import contextlib
import shutil
import signal
import socket
import ssl
import subprocess

import pytest

from skywatch.cluster.access import access_of, current_registry
from skywatch.cluster.config import load_config
from skywatch.cluster.planning.certificates import key_id_at
from tests.cluster.test_machines import Fleet, servers_admitting
from tests.support.cluster import SKYWATCH, skywatch, wait_until, write_inputs

pytestmark = pytest.mark.cluster
NAMES = "m1", "m2", "m3"


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    folder = tmp_path_factory.mktemp("rotating")
    receivers, operators = write_inputs(folder)
    with contextlib.ExitStack() as stack:
        fleet, inputs = Fleet(folder, stack), ("--receivers", receivers, "--operators", operators)
        skywatch("init", *(fleet.address(n, n[1]) for n in NAMES), "--out", folder, *inputs)
        shutil.copytree(folder / "m1", folder / "copy")
        for name in NAMES:
            fleet.serve(name)
        fleet.running["m1"].wait_ready()
        yield fleet


def layout_of(fleet):
    return current_registry(load_config(fleet.folder / "m1")).layout


def is_alarmed(fleet):
    return "rotation is unfinished" in str(fleet.running["m2"].status()["alarms"])


@contextlib.contextmanager
def rotating(fleet, name, until):
    command = [*SKYWATCH, "credentials", "rotate", "--dir", fleet.folder / name]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert any(until in line for line in process.stderr)
            yield process
        finally:
            process.kill()


def test_a_scrape_token_with_a_windows_line_ending_is_not_logged(fleet):
    first, context = (
        fleet.running["m1"],
        ssl.create_default_context(cafile=fleet.folder / "m1/tls/ca.pem"),
    )
    token = first.run("tokens", "scrape").stdout.strip()
    with context.wrap_socket(socket.socket(), server_hostname="127.0.0.1") as link:
        link.connect(("127.0.0.1", fleet.port))
        link.sendall(f"GET /metrics HTTP/1.1\r\nAuthorization: Bearer {token}\r\r\n\r\n".encode())
        assert b" 400 " in link.recv(100)
    assert "a malformed request" in first.log_text() and token not in first.log_text()


def test_a_copy_of_a_folder_is_refused_before_anything_changes(fleet):
    before, key = layout_of(fleet), fleet.folder / "unmade.pem"
    for words in ("rotate",), ("authority", "--out", key):
        refused = skywatch("credentials", *words, "--dir", fleet.folder / "copy", check=False)
        assert refused.returncode and "no `skywatch serve` runs" in refused.stderr
    assert layout_of(fleet) == before and not key.exists() and not is_alarmed(fleet)


def test_the_newest_run_finishes_whatever_became_of_the_others(fleet):
    with rotating(fleet, "m1", until="Every machine uses them"):
        pass
    assert is_alarmed(fleet)
    with rotating(fleet, "m2", until="The old key of m1 is refused") as older:
        older.send_signal(signal.SIGSTOP)
        with rotating(fleet, "m3", until="Every machine uses them") as newer:
            older.send_signal(signal.SIGCONT)
            assert "overtaken" in older.stderr.read() and older.wait() == 1
            assert any("m1 refuses the old password" in line for line in newer.stderr)
            newer.send_signal(signal.SIGSTOP)
            fleet.running["m1"].run("credentials", "authority", "--out", fleet.folder / "slipped")
            newer.send_signal(signal.SIGCONT)
            assert newer.wait(300) == 0
    assert (fleet.folder / "m1/tls/ca.pem").read_text().count("BEGIN") == 1
    fleet.running["m1"].wait_ready()
    keys = {name: [key_id_at(load_config(fleet.folder / name).tls.key)] for name in NAMES}
    assert layout_of(fleet).keys == keys and not is_alarmed(fleet)
    assert servers_admitting(access_of(load_config(fleet.folder / "copy"))) == 0


def test_a_dead_machine_is_replaced_though_the_authoritys_key_is_lost(fleet):
    first, key = fleet.running["m1"], fleet.folder / "new.pem"
    fleet.running["m3"].stop()
    assert "m3 does not answer" in first.run("credentials", "authority", "--out", key).stderr
    first.run("credentials", "authority", "--out", key)
    assert "newest authority" in first.run("credentials", "rotate", check=False).stderr
    (fleet.folder / "ca-key.pem").unlink()
    options = "--out", fleet.folder / "new", "--authority", key
    first.run("machines", "replace", fleet.address("m3", 4), "--lose-backlog", *options)
    fleet.serve("new")
    wait_until(lambda: first.status()["ready"], 240)
