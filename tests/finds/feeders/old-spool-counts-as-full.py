"""A feeder of 4e097ac, whose spool once filled and has long been emptied, is upgraded in an outage.

`skywatch feed` keeps each frame until it is recorded, and drops frames only when its spool is
full. --control leaves out the earlier outage, so the SQLite file never grew.
"""

import contextlib
import sqlite3
import time

import harness as h


def test(run: h.Run) -> None:
    cluster = h.Cluster(run, receivers := h.sites(1))
    line, old = h.Line(run, cluster.relay[0]), h.released_feeder(run, "4e097ac")
    feeder = h.Feeder(run, receivers[0], [line.address], options=["--spool-mb=1"], **old)
    feeder.wait_until_reading()
    if not run.control:
        line.cut()
        radio = h.Radio(run, h.Sky(1000, 0x500000), feeder.decoder.say)
        h.require(h.wait_for(lambda: "spool is full" in feeder.log, 60), "it never filled")
        radio.stop()
        time.sleep(6)
        line.is_up = True
        time.sleep(30)
    h.stop(feeder.process)
    h.require(feeder.spool.read_bytes().startswith(b"SQLite"), "that was not the old release")
    with contextlib.closing(sqlite3.connect(feeder.spool)) as db:
        h.require(not db.execute("select count(*) from pieces").fetchone()[0], "it is not empty")
    size = feeder.spool.stat().st_size

    line.cut()
    feeder.start(PYTHONPATH="")
    feeder.wait_until_reading()
    radio = h.Radio(run, h.Sky(20), feeder.decoder.say)
    time.sleep(15)
    line.is_up = True
    time.sleep(15)
    radio.stop()
    time.sleep(5)

    lost = {m.frame for m in radio.sent} - h.frames_of(cluster.export("receptions"))
    run.check(
        not lost,
        f"all {len(radio.sent):,} frames (30 kB, for a spool of 1 MB) are recorded",
        f"{len(lost):,} are missing. The old spool held nothing, in a file of {size:,} bytes",
    )


h.main(test)
