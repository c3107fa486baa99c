"""Messages whose bytes were sent a lap before get no verdict, though a counter shows both sendings.

Aircraft are spoofed round one circle, again and again. Every receiver has a sound counter, and there
is no fault. One aircraft is heard by two receivers a message. Another is well heard, but last by three
receivers that then lose it, and returns after 15 s. Control: each lap is 50 m further east.
"""

from pathlib import Path

import harness
import numpy as np
from harness import Flight, Line, Sky

FIRST, LAP = 40, 60  # in messages


def circle(flight: Flight, step_km: float) -> None:
    lap, place = np.divmod(np.arange(len(flight.times) - FIRST), LAP)
    angle = 2 * np.pi * place / LAP
    flight.claim[FIRST:] = np.stack([60 + np.cos(angle) + step_km * lap, 60 + np.sin(angle)], 1)


def trial(folder: Path, control: bool) -> list[str]:
    sky = Sky(harness.ring(12, lambda row: [Line(row)]), seconds=95)
    sky.crowd(15)
    thin, returning = sky.fly(chance=0.17), sky.fly((20, -30))
    for flight in thin, returning:
        circle(flight, 0.05 * control)
    returning.heard_only_by(range(6), 0, 47)
    returning.heard_only_by(range(6, 9), 47, 50)
    returning.heard_only_by([], 50, 65)
    returning.heard_only_by(range(6), 65)
    record = harness.record(sky, folder)
    short = record.rows("""
        select aircraft, sum(shown - given) as missing, sum(shown) as shown
        from owed where given < shown group by 1 order by 1""")
    gap = record.rows(f"""
        select round(sent) as since, round(lead(sent, 1, 95) over (order by sent)) as until
        from firsts where aircraft = '{returning.name}' order by until - since desc limit 1""")[0]
    print(
        "{since:.0f} to {until:.0f} s has no verdict. It was unheard from 50 to 65 s".format(**gap)
    )
    return ["{aircraft} is {missing} verdicts short".format(**each) for each in short]


harness.main(trial)
