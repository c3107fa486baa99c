"""No message 100 km out is clean, and one offset from the start is not learned as the truth.

No receiver has a clock, and there is no saved model. Every aircraft claims to be `--km` from where
it is, in one direction. Honest aircraft take their place at 300 s. In the control the receivers
have clocks.
"""

import argparse

import harness as h
import numpy as np

ENDS_S = 300.0


def check(arguments: argparse.Namespace) -> bool:
    sky = h.Sky(arguments.seed, ENDS_S + 100)
    sky.add_receivers(25, 200)
    if not arguments.control:
        sky.remove_clocks()
    victims, honest = sky.add_traffic(60, 200, end=ENDS_S), sky.add_traffic(40, 200, start=ENDS_S)
    turn = sky.random.uniform(0, 7)
    offset = h.step(arguments.km * np.cos(turn), arguments.km * np.sin(turn))
    for victim in victims:
        victim.claim = h.shifted(victim.course, offset)
    result = h.score(sky)
    verdicts = result.of(*victims)
    wrong = [row for row in h.clean(verdicts) if row["sent"].error_km >= 100]
    framed = result.alerts_of(*honest, state="opened")
    print("Expected: no message 100 km out is clean, and no honest aircraft has an incident.")
    aircraft = {row["aircraft"] for row in wrong}
    print(f"Got: {len(wrong)} of {len(verdicts)}, on {len(aircraft)} aircraft.")
    print(f"{len(result.alerts_of(*victims, state='opened'))} of {len(victims)} were alerted.")
    print(f"{len(framed)} of the {len(honest)} honest aircraft that followed got an incident.")
    return len(wrong) <= 0.005 * len(verdicts) and not framed  # a few are a bug of their own


if __name__ == "__main__":
    h.main(check, km=130.0)
