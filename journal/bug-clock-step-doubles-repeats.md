# When a counter steps back by under half a second, repeated positions get a second verdict

Open. Found by an independent test of the fix for [small clock steps](bug-clock-step-second-seq.md), on 6401dd8. `score` shows it on 56a4659 too. It breaks the promise that a further copy never takes a second `seq`.

Ten aircraft are frozen, and no node fails. Three of 14 receivers' counters each step back once, by 0.33 to 0.45 s. There were 131 verdicts too many, and 63 messages had two `seq`s. With `--control`, which has no step, there were none.
In `score`, aircraft with one fix a second were hit too, and one step gave doubles for 9 s.

**Likely cause,** from reading the code. Intake takes the step for lag, so that feed's copies are dated early for as long as it does. Where the bytes have a register, such a copy is near no sending, and `repeats.assign` believes it because its source has brought earlier ones.

`tests/finds/record/clock-step-doubles-repeats.py` shows it.
