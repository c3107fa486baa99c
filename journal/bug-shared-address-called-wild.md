# Honest aircraft that share an address and a flight level are convicted as "faster than an aircraft can fly"

Open. Rank 2. Found by an independent test of the engine's fixes. It is new since 4e097ac.

- **Promise:** only spoofed aircraft have an incident, with copies up to 2 s apart.
- **Trigger:** three honest airliners use one address at one altitude. Clocks are good, and feeds take up to 1.8 s. No fault.
- **Expected:** no incident. Their verdicts may be `insufficient_coverage`.
- **Got:** 2 to 4 of 8 such addresses get an incident within four minutes: "The broadcast position keeps moving faster than an
  aircraft can fly."
- **Cause:** `_is_wild` in `core/engine/strays.py` compares each frame with the last of its parity, whoever sent it. Three aircraft
  keep evicting each other from the two tracks, so none lasts. Only a change of height, or a parity repeated within 0.4 s, ends the
  run. The second should catch several transmitters, but is asked only of `prompt` messages, and slow feeds leave few. `weigh` convicts
  even when its own clocks have just put the message at its claim, and never asks `is_shared`.
- **Runs:** it showed on seeds 1, 2 and 3, and on none of them at 4e097ac. It did not with an address each, with two aircraft on an
  address, or with feeds of at most 0.6 s. Four aircraft at 900 to 1,100 m showed it once with prompt feeds.
- **Script:** `tests/finds/verdicts/shared-address-called-wild.py`
