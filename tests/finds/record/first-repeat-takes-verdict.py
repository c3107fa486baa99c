"""V5, V10: with no counters, a message's verdict names only the copies of its next sending.

No fault. Aircraft send each fix for a second, and the feeds' delays are just being learned.
With --control each message has a new position.
"""

from pathlib import Path

import harness
import load


def trial(folder: Path, control: bool) -> list[str]:
    words = f"{folder} --seed 77106 --seconds 20 --aircraft 500 --clockless 1 --jumps 0"
    sky = load.make_sky(load.parse([*words.split(), "--slow-fixes", "0" if control else "1"]))
    record = harness.record(sky, folder)
    print(record.summary())
    return record.broken("V5", "V10")


if __name__ == "__main__":
    harness.main(trial)
