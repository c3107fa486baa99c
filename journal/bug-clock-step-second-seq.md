# When a counter steps by a third of a second, messages take a second `seq`

Open. Found by an independent test of the core under faults, on 56a4659. It breaks the promise that a further copy never takes a second `seq`.

No node fails. Six prompt receivers' counters each step once, by 0.32 to 0.35 s, and four of the 14 receivers have no counter. Of 17,712 messages, 20 got two verdicts, and 16 of those two `seq`s,
all within 2 s of a step. With `--control`, which has no step, none did. In a sky of 900 aircraft, one step of -0.315 s gave 27 messages a second `seq`.

**Likely cause,** from reading the code. Intake takes so small a step for a change of lag, so the copy's time moves with its counter. Until the clock is quarantined, the server's time and the calibrated
clocks then agree that two copies are 0.3 s apart, and `timings.apart_s` calls them two sendings. Its guard against a step back lapses once a second witness has joined, even one with no counter. It has none against a step forward.

`tests/finds/record/clock-step-second-seq.py` shows it.
