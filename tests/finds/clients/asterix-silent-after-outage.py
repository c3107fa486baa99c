"""After an outage of its line, `asterix` fetches every verdict that it missed, only to drop it.

Until it is through, it sends no report. The line carries one and a half times the stream's rate.
The control starts `asterix` afresh when the line is back.
"""

import socket
import time

from harness import CONTROL, Cluster, box, main, require, stop
from link import Link

OUTAGE_S, REPAIRED_S, WATCHED_S = 45, 20, 120


def next_report(tracker: socket.socket, timeout_s: float) -> bool:
    tracker.settimeout(timeout_s)
    try:
        return bool(tracker.recv(2000))
    except TimeoutError:
        return False


def check() -> list[str]:
    with (
        Cluster.up([box("op")], duration_s=220, aircraft=50, attacks_per_minute=0) as cluster,
        socket.socket(type=socket.SOCK_DGRAM) as tracker,
    ):
        tracker.bind(("127.0.0.1", 0))
        link = Link(cluster.api[0])
        command = "asterix", *tracker.getsockname(), "--sac=1", "--sic=2", "--api", link.url
        command += "--token", cluster.token("op")
        cluster.feed()
        asterix = cluster.spawn(*command, out="asterix")
        require(next_report(tracker, 60), "no report came")
        time.sleep(10)
        before = link.carried
        time.sleep(10)
        link.bytes_per_s = 1.5 * (link.carried - before) / 10

        link.cut()
        time.sleep(OUTAGE_S)
        while next_report(tracker, 0.1):
            pass
        link.is_up, repaired = True, time.time()
        if CONTROL:
            stop(asterix)
            cluster.spawn(*command, out="asterix")
        next_report(tracker, WATCHED_S)
        silent_s = time.time() - repaired
        said = f"after an outage of {OUTAGE_S} s, no report came for {silent_s:.0f} s more"
        print(said)
        return [said] * (silent_s > REPAIRED_S)


main(check)
