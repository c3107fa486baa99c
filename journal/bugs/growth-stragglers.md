# At growth, a few verdicts take up to 82 s with no fault

**Open.** Found by the growth runs: 0, 5 and 51 of 480,000 took over 5 s. It is untraced. Scorers now [trace each slow verdict](../cheap-lateness.md#tracing-slow-verdicts), and `bench` reports the stages, but growth has not been run on many machines with that.

On one machine it did not show: none of 266,000 took over 3.9 s, nor in [six later runs](../learning-by-place.md#in-a-cluster). In three runs of `peak` and `world` with no storage fault or overload, every verdict that spent over 5 s in one stage spent it in `feed`.
The benchmark counts a frame as sent once its feeder's kernel has it. So a likely cause is a connection that the tunnel stalled, since TCP's doubling waits add up to 51 and then 102 s. That is a guess.

On [24 machines at `world`](../world-runs.md#the-second-visit), none of about 200,000 timed verdicts took over 5 s while there was no fault. But that is only three minutes, too few to call it cured.
The one long straggler, of 87 s, came after a repair. Only the two ingest nodes whose hosts were starved had heard it, and both had backlogs. So a starved host is a second likely cause.

In one more run of `growth` on one machine, at 5beaca6d, none of 266,560 timed verdicts took over 3.3 s. Of all its verdicts, four spent over 5 s in one stage, and each in `feed`.
A third cause, for stragglers after a repair, is cured: [answers too small to catch up with](../scorer-waits.md#answers-that-are-too-small). It cannot explain those with no fault, unless a link was queued.

It has shown only on many machines at that load, so no test here shows it. See [the runs](../growth-runs.md).

Its promise is an expected failure in tests/faults/gating.py, but the small worlds of CI do not show the bug.
