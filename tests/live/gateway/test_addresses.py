import asyncio
import time
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from skywatch.cluster.config import Config, Machine, Role, load_config
from skywatch.cluster.node import Node
from skywatch.cluster.planning import certificates
from skywatch.cluster.planning.plan import plan
from skywatch.cluster.registry import Registry
from skywatch.live.gateway.addresses import Addresses, own_url, public_host
from tests.storage.log.fake import simulate
from tests.support.cluster import skywatch, write_inputs


def certificate(*hosts):
    key, name = certificates._new_key(), certificates._name("public")
    names = x509.SubjectAlternativeName([*map(certificates._host_name, hosts)])
    draft = certificates._draft(name, key.public_key(), name).add_extension(names, critical=False)
    return draft.sign(key, hashes.SHA256())


def saved(path, host):
    path.write_bytes(certificate(host).public_bytes(serialization.Encoding.PEM))
    return path


@pytest.mark.parametrize(
    ("names", "host", "public"),
    [
        (["10.0.0.1", "a.example"], "10.0.0.1", "10.0.0.1"),
        (["A.example"], "10.0.0.1", "a.example"),
        (["*.example"], "a.example", "a.example"),
        (["*.example"], "10.0.0.1", None),
        (["a.example", "b.example"], "10.0.0.1", None),
    ],
)
def test_a_gateways_public_host_is_the_one_that_its_certificate_names(names, host, public):
    assert public_host(certificate(*names), host) == public


def test_gateways_learn_one_anothers_public_hosts_and_raise_alarms(tmp_path):
    layout = plan([Machine(name, "10.0.0.1", 7400 + 100 * n) for n, name in enumerate("abc")], 1)
    config = Config(folder=Path("unused"), layout=layout, password="")
    late = time.time() + certificates.LIFETIME.total_seconds()

    async def scenario(world):
        nodes = [
            Node(config, spec, world.store(spec.machine), Registry(), None, now)
            for spec, now in zip(
                layout.with_role(Role.GATEWAY), (time.time, lambda: late), strict=True
            )
        ]
        both = [*map(Addresses, nodes)]
        served = saved(tmp_path / "1", "one.example"), saved(tmp_path / "2", "*.example")
        running, seen = asyncio.gather(*map(Addresses.exchange, both, served)), []
        for _ in range(2):
            await asyncio.sleep(3)
            hosts = [[url.split(":")[1] for url in each.urls()] for each in both]
            seen.append((hosts, [len(node.alarms) for node in nodes]))
            saved(served[1], "two.example")
        running.cancel()
        return seen

    first, renewed = simulate(scenario, 0)
    assert first == ([["//one.example", "//10.0.0.1"]] * 2, [0, 2])
    assert renewed == ([["//one.example", "//two.example"]] * 2, [0, 1])


def test_a_link_has_the_host_of_the_public_certificate(tmp_path):
    receivers, operators = write_inputs(tmp_path)
    inputs = "--receivers", receivers, "--operators", operators
    skywatch("init", "a=10.0.0.1", "b=10.0.0.2", "c=10.0.0.3", "--out", tmp_path, *inputs)
    assert own_url(load_config(tmp_path / "b")).startswith("https://10.0.0.2:")
    saved(tmp_path / "b/tls/public-cert.pem", "sky.example")
    assert own_url(load_config(tmp_path / "b")).startswith("https://sky.example:")
