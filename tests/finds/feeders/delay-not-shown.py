"""After a cut, a feeder's kernel resends only when its doubled wait ends, and no status says so.

The feeder here holds its own bytes as its kernel would: from when its ingest node is paused until
15 s after the node goes on. The control's sends them as soon as it does.
"""

import os
import signal
import sys
import time

import harness as h

CUT_S, RESEND_S = 10, 15


def test(run: h.Run) -> None:
    (site,) = h.sites(1)
    cluster = h.Cluster(run, [site])
    operator, status = h.Operator(cluster), cluster.status()
    link = h.beast_connection(run, status["feed"][0], site.uuid)
    held, holds_until = bytearray(), 0.0

    def say(data: bytes) -> None:
        held.extend(data)
        if time.time() > holds_until:
            link.sendall(held)
            held.clear()

    radio = h.Radio(run, h.Sky(5), say)
    time.sleep(10)
    pid, cut = cluster.nodes("ingest")[0]["pid"], time.time()
    holds_until = cut + CUT_S + (0 if "--control" in sys.argv else RESEND_S)
    os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(CUT_S)
    finally:
        os.kill(pid, signal.SIGCONT)
    time.sleep(RESEND_S + 10)
    got = {bytes.fromhex(v["frame"]): v["got"] for v in reversed(operator.verdicts)}
    late = [(m.time + 5, got[m.frame]) for m in radio.sent if m.time > cut and m.frame in got]
    h.require(late, "no verdict came after the cut")
    calm = [s["got"] for s in operator.statuses if not s["delayed"] and not s["partial"]]
    false = sum(any(due < at < came for due, came in late) for at in calm)
    run.check(not false, "no all-clear while a verdict is over 5 s late", f"{false} of them")


h.main(test)
