"""A spool of 50 minutes is dated before something that its feed has already sent.

A spool of any length passes the limits on floods, and each message gets a verdict. Two triggers:

- `ntp`: the volunteer's computer, which has no clock of its own, was off for two hours. NTP sets
  its clock just after the spool has begun to drain. --control sets the clock before that.
- `beast`: the receiver's other connection, which is plain Beast, has been on that node and ended.
  --control leaves that connection out.
"""

import time

import harness as h

SPOOL_S, OFF_S, STEP_S = 3000, 7200, 20


def test(run: h.Run) -> None:
    cluster = h.Cluster(run, receivers := h.sites(2))
    computer, lines = h.Computer(run), [h.Line(run, cluster.relay[0]) for _ in receivers]
    computer.shift(-SPOOL_S - OFF_S)
    for line in lines:
        line.cut()
    pairs = zip(receivers, lines, strict=True)
    feeders = [h.Feeder(run, site, [line.address], **computer.env) for site, line in pairs]
    skies = {"ntp": h.Sky(8, 0x400000), "beast": h.Sky(8, 0x500000)}
    start, spooled = time.time() - SPOOL_S - OFF_S, {name: set[bytes]() for name in skies}
    for feeder, sky in zip(feeders, skies.values(), strict=True):
        feeder.wait_until_reading()
        sky.start = start
    for second in range(0, SPOOL_S, STEP_S):
        computer.shift((until := start + second + STEP_S) - time.time())
        for feeder, (name, sky) in zip(feeders, skies.items(), strict=True):
            messages = sky.between(until - STEP_S, until)
            spooled[name] |= {m.frame for m in messages}
            feeder.decoder.say(sky.as_beast(messages))
        time.sleep(0.3)
    for feeder in feeders:
        h.stop(feeder.process)

    computer.reboot()  # its clock goes on from where it stopped
    for feeder in feeders:
        feeder.start()
        feeder.wait_until_reading()
    if run.control:
        computer.set_wall_clock()
    lines[0].bytes_per_s, lines[0].is_up = 60_000, True
    h.require(h.wait_for(lambda: "feeding" in feeders[0].log, 30, 0.05), "it did not connect")
    time.sleep(1)
    computer.set_wall_clock()

    if not run.control:
        link = h.beast_connection(run, cluster.feed[0], receivers[1].uuid)
        radio = h.Radio(run, h.Sky(8, 0x600000), link.sendall)
        time.sleep(3)
        radio.stop()
        link.close()
        time.sleep(1)
    lines[1].is_up = True

    every = set.union(*spooled.values())
    is_in = h.wait_for(lambda: every <= h.frames_of(cluster.export("receptions")), 90, 5)
    h.require(is_in and h.wait_for(cluster.is_ready, 60, 1), "the spools were not recorded")
    time.sleep(15)
    judged = h.frames_of(cluster.export("verdicts"))
    for name, frames in spooled.items():
        run.check(
            frames <= judged,
            f"{name}: each of {len(frames):,} recorded messages gets a verdict",
            f"{len(frames - judged):,} have none",
        )


h.main(test)
