"""B5, S10: `export` drops or misdates the receptions of a feeder with no counter that redials.

Forty aircraft hover. Each of 14 receivers hears half of the messages, at -24 dBFS give or take
0.5 dB. At 60 s each closes its one connection, and opens another. With --control none does.
"""

from pathlib import Path

import harness
from harness import Line, Sky


def trial(folder: Path, control: bool) -> list[str]:
    def lines(row: int) -> list[Line]:
        return [Line(row)] if control else [Line(row, until=60), Line(row, since=60)]

    sky = Sky(harness.ring(14, lines, flush_s=0.25, clocked=False, steady_dbfs=-24.0), 80)
    for _ in range(40):
        flight = sky.fly(sky.rng.uniform(-50, 50, 2), 0.0, alt_m=1500.0, chance=0.5)
        flight.heard_only_by([], 57, 63)  # so that no copy could have been on both connections
    record = harness.record(sky, folder)
    given = record.one("select count(*) from written")
    missing = given - record.one("select count(*) from exported")
    early = record.one("""select count(distinct reception) from named n
        join stored s on s.id = n.verdict where n.server_time < s.time - 10""")
    text = f"of {given} receptions, {missing} are not exported, and {early} are dated 10 s early"
    print(text)
    return [text] if missing or early else []


if __name__ == "__main__":
    harness.main(trial)
