"""A gateway's alarms go by its certificate as it now is."""

import subprocess
import time
from types import SimpleNamespace

from skywatch.live.gateway.addresses import Addresses


def test_alarms_begin_and_end_as_the_file_is_replaced(tmp_path):
    layout = SimpleNamespace(machine=lambda _: SimpleNamespace(host="10.0.0.1"))
    node = SimpleNamespace(name="gateway-0", machine="m1", layout=layout, alarms={}, now=time.time)
    addresses = Addresses(node)

    def alarms_with(days, name):
        command = "openssl req -x509 -newkey ed25519 -nodes -keyout key -out cert -subj /CN=x"
        command += f" -days {days} -addext subjectAltName=DNS:{name}"
        subprocess.run(command.split(), cwd=tmp_path, check=True, capture_output=True)
        addresses.note(tmp_path / "cert")
        return set(node.alarms)

    assert not alarms_with(90, "sky.example")
    assert alarms_with(2, "*.example") == {"certificate's end", "certificate's name"}
    assert not alarms_with(90, "sky.example")
