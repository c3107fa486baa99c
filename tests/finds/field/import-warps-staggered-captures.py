"""`import beast` misdates captures that did not all stop together, and reports success.

Half of the captures cover the first 200 s, and half the last 200 s of 300. Each aircraft also
sends its velocity, whose bytes recur now and then. The control sends no velocities.
"""

import bisect
from pathlib import Path

import harness as h
import pyarrow.parquet as pq

SECONDS, SPAN_S, RIGHT_S = 300, 200, 2.0


def velocities(sky: h.Sky, copies: list[h.Copy]) -> list[h.Copy]:
    """One after each position, to the same receivers. Speed and climb waver, as real ones do."""
    frames: dict[bytes, bytes] = {}
    for frame in dict.fromkeys(copy.frame for copy in copies):
        east, north, climb = (round(sky.chance.gauss(mean, 1)) for mean in (320, 310, 6))
        body = 0x99 << 48 | east << 32 | north << 21 | climb << 10
        frames[frame] = h.squitter(int.from_bytes(frame[1:4]), body)
    return [c._replace(clock=c.clock + 120_000, frame=frames[c.frame]) for c in copies]


def test(folder: Path, control: bool) -> list[str]:
    sky = h.Sky(receivers=12, flights=20)
    copies = sky.copies(SECONDS)
    copies += [] if control else velocities(sky, copies)
    words: list[object] = []
    sent: dict[tuple[str, int], float] = {}
    for number, receiver in enumerate(sky.receivers):
        first_s = number % 2 * (SECONDS - SPAN_S)
        own = sorted((c for c in copies if c.receiver is receiver), key=lambda c: c.clock)
        own = [c for c in own if first_s <= c.sent_s < first_s + SPAN_S]
        path = folder / f"{receiver.id}.bin"
        path.write_bytes(b"".join(h.beast(c.frame, c.clock, c.level) for c in own))
        words += path, "--site", *receiver.place
        sent |= {(receiver.id, c.clock): c.sent_s for c in own}
    h.run("import", "beast", *words, "--start", h.START, "--out", folder)
    rows = pq.read_table(folder / "recording.parquet").to_pylist()
    errors = sorted(abs(r["server_time"] - h.START - sent[r["receiver"], r["clock"]]) for r in rows)
    wrong = len(errors) - bisect.bisect(errors, RIGHT_S)
    files = folder / "recording.parquet", "--receivers", folder / "receivers.csv"
    h.run("score", *files, "--out", folder)
    scored = h.read_results(folder)
    h.say(f"{len(scored.verdicts)} verdicts, {len(scored.late)} late")
    broken = [f"{wrong} of {len(rows)} frames are up to {errors[-1]:.0f} s out"] if wrong else []
    return broken + [f"honest {alert['aircraft']} has an incident" for alert in scored.opened]


h.main(test)
