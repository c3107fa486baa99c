# A bad fix of under a second opens an incident if it comes every few seconds

Open. Rank 3, since the promise may be meant for one bad fix only. An earlier lead, shown by an independent test of detection.

- **Promise:** a lone aircraft's bad fix of a second or less is not an episode.
- **Trigger:** one well-heard aircraft is 20 km out for 0.9 s in every 8 s.
- **Got:** an incident in 3 of 3 worlds, at the fifth to seventh glitch. Once in 15 s opens none.
- **Cause**, from reading and not traced: glitches under 10 s apart continue one second track, and `extend` in `core/engine/timing/misfit.py` adds up
  their time. The honest messages between them are on the other track, so they never shorten the run.
- **Script:** `tests/finds/verdicts/repeated-glitch-convicted.py`. The control passed.
