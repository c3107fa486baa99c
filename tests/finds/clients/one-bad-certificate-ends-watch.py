"""One gateway's public certificate has expired. `watch` exits there, though another is sound.

It starts on the sound gateway, which is then restarted. In the control both certificates are valid.
"""

import contextlib
import datetime
import ipaddress
import random
import tempfile
import time
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from harness import CONTROL, Cluster, box, main, skywatch, wait_until

PEM = serialization.Encoding.PEM


def certify(folder: Path, host: str, days_left: int) -> bytes:
    """Writes a self-signed public certificate and its key, and returns the certificate."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.datetime.now(datetime.UTC)
    name, day = x509.Name.from_rfc4514_string(f"CN={host}"), datetime.timedelta(days=1)
    draft = x509.CertificateBuilder(
        name, name, key.public_key(), 1, now - 90 * day, now + days_left * day
    )
    names = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address(host))])
    pem = draft.add_extension(names, False).sign(key, hashes.SHA256()).public_bytes(PEM)
    plain = serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    (folder / "tls/public-key.pem").write_bytes(key.private_bytes(PEM, *plain))
    (folder / "tls/public-cert.pem").write_bytes(pem)
    return pem


def check() -> list[str]:
    with tempfile.TemporaryDirectory() as root, contextlib.ExitStack() as stack:
        cluster, net = Cluster(Path(root), stack, {}), f"127.15.{random.randrange(2, 255)}"
        hosts, fleet = {f"m{n}": f"{net}.{n}" for n in (1, 2, 3)}, cluster.root / "fleet"
        machines = (f"{name}={host}:24000" for name, host in hosts.items())
        skywatch("init", *machines, "--out", fleet, *cluster.inputs([box("op")]))
        with (ca := cluster.root / "public-ca.pem").open("wb") as trusted:
            for name, host in hosts.items():
                expired = name == "m2" and not CONTROL
                trusted.write(certify(fleet / name, host, -1 if expired else 30))
                cluster.spawn("serve", "--dir", fleet / name)
        cluster.folder = fleet / "m1"
        cluster.wait_ready()

        urls = sorted(cluster.api, key=lambda url: hosts["m2"] in url)
        options = *(f"--api={url}" for url in urls), "--ca", ca, "--token", cluster.token("op")
        watch, errors = cluster.spawn("watch", *options, out="watch"), cluster.root / "watch.err"
        wait_until(lambda: "live" in errors.read_text(), 30, "a live stream")
        cluster.processes(f"gateway-{cluster.api.index(urls[0])}")[0].kill()
        time.sleep(1)
        cluster.wait_ready()
        time.sleep(3)
        if watch.poll() is None:
            return []
        return [f"`status` passes, but `watch` exited {watch.poll()}: {errors.read_text()}"]


main(check)
