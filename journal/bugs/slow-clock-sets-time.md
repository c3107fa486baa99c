# One slow clock became cluster time, if the third machine started later

Cured from when the third clock can be read. Found by an independent test of the core under faults.

**How it showed.** Two of three machines started, and one of their clocks was 20 s slow. Every time was then 20 s early, also after the third had come, and would have been for 5.5 hours.

**Cause.** Two storage servers can now start alone, so the wait for a third clock [no longer came for free](one-wrong-clock-at-start.md). Of two clocks the earlier wins, and wall clocks never caused a step.

**Fix.** If the kernel calls either clock synchronised, that one is believed. Otherwise a start on which no majority of clocks agreed is a *guess*. As soon as a majority do agree, the machine that guessed steps forward to their time, once, and the others catch up as after a pause.
That is [a leap](clock-remedy-misdates.md), so the zeros are forgotten. The step is at most half an hour, which is what a start would accept with no dispute.

| option | why not |
| --- | --- |
| Wait for the third clock | A machine that is down for good would stop the cluster, and feeders are refused meanwhile. A wait of a minute or two cures only a third that is quicker than that. |
| Always step to what most wall clocks agree on | Two clocks that are set wrong would then move the time at any moment, and it can never go back. |

In the finder's scene, times were right within about 5 s of the third machine's start, and `sent` again 15 s later. The step opened no false incident, and a spoof after it was alerted.
Our first try noted no leap, since the step happened to return to the time of the run before. The old zeros then stayed, and so did the 20 s.

**The limit.** Until the third machine comes or the clock is mended, a slow clock here and a fast one there read alike. The earlier is the one that can be put right, and the alarm shows meanwhile.
If both machines that guessed restart before then, or the error is over half an hour, it takes the runbook's restart.

**Test.** `test_time_that_two_clocks_disputed_steps_to_what_a_majority_then_agree_on` in tests/cluster/test_clock.py.
