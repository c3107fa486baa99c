"""Alarms and links go by a gateway's certificate as it now is."""

import subprocess
import time
from types import SimpleNamespace

from skywatch.cluster.config import load_config
from skywatch.live.gateway.addresses import Addresses, own_url
from tests.support.cluster import skywatch, write_inputs


def certificate(folder, days, name):
    command = "openssl req -x509 -newkey ed25519 -nodes -keyout public-key.pem -out public-cert.pem"
    command += f" -subj /CN=x -days {days} -addext subjectAltName=DNS:{name}"
    subprocess.run(command.split(), cwd=folder, check=True, capture_output=True)
    return folder / "public-cert.pem"


def test_alarms_begin_and_end_as_the_file_is_replaced(tmp_path):
    layout = SimpleNamespace(machine=lambda _: SimpleNamespace(host="10.0.0.1"))
    node = SimpleNamespace(name="gateway-0", machine="m1", layout=layout, alarms={}, now=time.time)
    addresses = Addresses(node)

    def alarms_with(days, name):
        addresses.note(certificate(tmp_path, days, name))
        return set(node.alarms)

    assert not alarms_with(90, "sky.example")
    assert alarms_with(2, "*.example") == {"certificate's end", "certificate's name"}
    assert not alarms_with(90, "sky.example")


def test_a_link_has_the_host_of_the_public_certificate(tmp_path):
    receivers, operators = write_inputs(tmp_path)
    inputs = "--receivers", receivers, "--operators", operators
    skywatch("init", "a=10.0.0.1", "b=10.0.0.2", "c=10.0.0.3", "--out", tmp_path, *inputs)
    assert own_url(load_config(tmp_path / "b")).startswith("https://10.0.0.2:")
    certificate(tmp_path / "b/tls", 90, "sky.example")
    assert own_url(load_config(tmp_path / "b")).startswith("https://sky.example:")
