"""One wrong timestamp makes `import beast` misdate minutes of a capture that is merged with others.

Of eight captures, one has a frame whose counter has a flipped bit, and so is 179 s ahead. In the
control no bit is flipped.
"""

from pathlib import Path

import harness as h
import numpy as np
import pyarrow.parquet as pq

BIT = 1 << 31


def test(folder: Path, control: bool) -> list[str]:
    sky = h.Sky(8, 20)
    copies = sorted(sky.copies(300, heard=0.5), key=lambda copy: copy.sent_s)
    stray = next(c for c in copies if c.receiver.id == "r3" and c.sent_s > 30 and not c.clock & BIT)
    words: list[object] = []
    for receiver in sky.receivers:
        frames = (
            h.beast(c.frame, c.clock | BIT * (c is stray and not control), c.level)
            for c in copies
            if c.receiver is receiver
        )
        (path := folder / f"{receiver.id}.bin").write_bytes(b"".join(frames))
        words += path, "--site", *receiver.place
    h.run("import", "beast", *words, "--out", folder)
    sent_s = {copy.frame: copy.sent_s for copy in copies}
    rows = pq.read_table(folder / "recording.parquet").to_pylist()
    out_s = np.array([row["server_time"] - sent_s[row["frame"]] for row in rows])
    out_s = abs(out_s - np.median(out_s))
    h.run(
        "score",
        folder / "recording.parquet",
        "--receivers",
        folder / "receivers.csv",
        "--out",
        folder,
    )
    late = len(h.read_results(folder).late)
    found = f"{(out_s > 2).sum()} frames are over 2 s out, by up to {out_s.max():.0f} s; {late} late verdicts"
    h.say(found)
    return [found] if (out_s > 2).sum() > 1 else []


h.main(test)
