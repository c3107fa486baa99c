"""`skywatch feed` never connects if the nodes' name has an IPv6 address that drops packets.

The name's IPv4 address works. With `--control` the IPv6 address refuses connections instead.
The feeder gets a hosts file of its own through `unshare`.
"""

import socket
import time

from harness import SKYWATCH, Cluster, Decoder, Radio, Run, Sky, main, require, sites, wait_for

WAIT_S = 40
WITH_HOSTS = ("unshare", "-rm", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"')


def drop_packets(run: Run, port: int) -> None:
    """A listener whose queue is full answers no SYN."""
    listener = socket.create_server(("::1", port), family=socket.AF_INET6, backlog=0)
    run.at_end(listener.close)
    run.at_end(socket.create_connection(("::1", port)).close)


def test(run: Run) -> None:
    site, *_ = listed = sites(3)
    cluster, decoder = Cluster(run, listed), Decoder(run)
    ports = [int(address.rpartition(":")[2]) for address in cluster.relay]
    for port in () if run.control else ports:
        drop_packets(run, port)
    (hosts := run.folder / "hosts").write_text("::1 localhost\n127.0.0.1 localhost\n")
    (secret := run.folder / "uuid").write_text(site.uuid)
    command = [SKYWATCH, "feed", "--uuid-file", str(secret), "--spool", str(run.folder / "spool")]
    command += ["--from", decoder.address, *(f"--to=localhost:{port}" for port in ports)]
    run.spawn("feed.log", [*WITH_HOSTS, str(hosts), *command])
    log = (run.folder / "feed.log").read_text
    require(wait_for(lambda: decoder.client, 60, 0.05), f"no feeder: {log()}")
    radio = Radio(run, Sky(5), decoder.say)
    time.sleep(WAIT_S)
    recorded = len(cluster.export("receptions"))
    run.check(
        recorded > 0,
        "the feeder reaches a node by the address that works",
        f"{recorded} of {len(radio.sent)} frames were recorded. Its log:\n{log()}",
    )


main(test)
