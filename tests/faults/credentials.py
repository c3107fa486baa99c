"""Replaces every kind of credential under load, as docs/access.md says to."""

import contextlib
import json
import shutil
import socket
import ssl

import pytest
from msgspec import structs

from skywatch.base.private import write_private
from skywatch.cluster.access import access_of
from skywatch.cluster.config import load_config
from skywatch.testbed.simulator import beast
from tests.cluster.test_machines import get, servers_admitting
from tests.faults.record import FLOOD
from tests.support.cluster import uuid_of

ROTATION = "rotate-credentials"
_REFUSAL_S = 8


def rotate(n):
    n.fault.harmless = True
    hooks = json.loads((n.folder / "hooks.json").read_text())
    for operator, hook in hooks.items():
        hook["secret"] = n.cluster.run("webhooks", "add", operator, hook["url"]).stdout.strip()
    _rotate_the_machines(n)
    write_private(n.folder / "hooks.json", json.dumps(hooks).encode())
    _replace_tokens(n)
    _replace_a_uuid(n)
    _replace_owners_keys(n)


def _rotate_the_machines(n):
    """Operators' clients read the first machine's `ca.pem` for each connection."""
    n.say("a new authority, keys and storage password")
    config, key = load_config(n.cluster.folder), n.folder / "new-ca-key.pem"
    shutil.copytree(config.folder / "tls", n.folder / "stolen/tls")
    stolen = access_of(structs.replace(config, folder=n.folder / "stolen"))
    assert servers_admitting(stolen) == len(stolen.servers)
    n.cluster.run("credentials", "authority", "--out", key)
    n.cluster.run("credentials", "rotate", "--authority", key)
    shutil.copy(config.tls.ca, stolen.tls.ca)  # so that the servers are who refuses
    assert not servers_admitting(stolen)
    pids = {name: node["pid"] for name, node in n.nodes.items()}
    n.settle()
    assert pids == {name: node["pid"] for name, node in n.nodes.items()}
    assert "rotat" not in str(n.status["alarms"])


def _replace_tokens(n):
    n.say("new tokens")
    config, path = load_config(n.cluster.folder), n.folder / "tokens.json"
    old = json.loads(path.read_text())
    new = {operator: n.cluster.token(operator) for operator in old}
    write_private(path, json.dumps(new).encode())
    for token in old.values():
        n.cluster.run("tokens", "revoke", token)
    scrapes = [n.cluster.run("tokens", "scrape").stdout.strip() for _ in range(2)]
    uses = [(f"{n.status['api'][-1]}/v1/operator", old[each], new[each]) for each in old]
    uses.append(
        (f"https://{(last := config.layout.machines[-1]).address(last.port)}/metrics", *scrapes)
    )
    trusting = ssl.create_default_context(cafile=config.tls.ca)
    for url, former, current in uses:
        assert get(url, trusting, current) == 200
        with pytest.raises(OSError, match="401"):
            get(url, trusting, former)


def _replace_a_uuid(n):
    """Of a receiver outside the crowd, since what a revoked UUID has sent gets no verdict."""
    n.say("a new UUID")
    old, new = uuid_of(FLOOD), uuid_of("replaced")
    head, *rows = (n.folder / "receivers.csv").read_text().splitlines()
    (file := n.folder / "replaced.csv").write_text(f"{head}\n{rows[-1].replace(old, new)}\n")
    n.cluster.run("receivers", "add", file)
    assert [_is_kept(n.status["feed"][0], uuid) for uuid in (old, new)] == [False, True]


def _replace_owners_keys(n):
    """Of receivers in the crowd, whose feeds must not notice."""
    n.say("new keys for owners")
    trusting = ssl.create_default_context(cafile=load_config(n.cluster.folder).tls.ca)
    for receiver in ("rx00000", "rx00001"):
        old, new = (n.cluster.run("receivers", "key", receiver).stdout.strip() for _ in range(2))
        for url in (f"{api}/v1/receiver" for api in n.status["api"]):
            assert get(url, trusting, new) == 200
            with pytest.raises(OSError, match="401"):
                get(url, trusting, old)


def _is_kept(address, uuid):
    host, port = address.rsplit(":", 1)
    with socket.create_connection((host, int(port)), _REFUSAL_S) as connection:
        connection.sendall(beast.greeting(uuid))
        try:
            with contextlib.suppress(ConnectionError):
                while connection.recv(1024):
                    pass
        except TimeoutError:
            return True
    return False
