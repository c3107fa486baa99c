"""`import beast` cannot merge a Radarcape's capture with others: it refuses, or warps all times.

Of four captures of 60 s that share hundreds of messages, one has GPS timestamps. It is tried
without `--gps-clock`, and then with it. In the control all four have 12 MHz counters.
"""

from pathlib import Path

import harness as h
import numpy as np
import pyarrow.parquet as pq

SECONDS = 60


def test(folder: Path, control: bool) -> list[str]:
    sky = h.Sky(4, 20)
    if not control:
        sky.receivers[3].counter = lambda t: (40_000 + int(t)) << 30 | int(t % 1 * 1e9)
    copies = sorted(sky.copies(SECONDS), key=lambda copy: copy.sent_s)
    words: list[object] = []
    for receiver in sky.receivers:
        frames = (h.beast(c.frame, c.clock, c.level) for c in copies if c.receiver is receiver)
        (path := folder / f"{receiver.id}.bin").write_bytes(b"".join(frames))
        words += path, "--site", *receiver.place
    broken = []
    for option in (), ("--gps-clock",):
        done = h.run("import", "beast", *words, *option, "--out", folder, check=False)
        if done.returncode:
            broken.append(f"with {option}: {done.stderr.strip()}")
            continue
        span_s = np.ptp(pq.read_table(folder / "recording.parquet")["server_time"])
        if abs(span_s - SECONDS) < 2:
            return []
        broken.append(f"with {option}: it succeeded, and {SECONDS} s became {span_s:.1f} s")
    return broken


h.main(test)
