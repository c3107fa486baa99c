# One slow clock became cluster time

**Limit.** Cured, but for a limit: clocks that are all wrong alike. Found by an independent test of storage faults.

**How it showed.** With one clock an hour slow and the third machine 45 s late, nothing was recorded, and the
alarms named the good clocks.

**Cause.** After 30 s two machines took the lower of their clocks.

**Fix.** Cluster time starts no earlier than the newest time in the reception and shard logs. Nodes load their
code, and wait for it to be set. Reading the logs needs a majority of storage, which at a full start needs all
three machines. So the wait for a third clock comes for free, and its timer is gone. If only two answer even
then, the earlier clock that is not before the logs wins. Two machines can now start alone, so that guess is [mended later](slow-clock-sets-time.md).

**Not chosen.** A high-water mark on each machine's disk would not survive a restore, and would need writing
all the time. The logs are read by a process of their own, because decoding them would load Numba into the
supervisor.

**Two slow clocks.** When most clocks were before the logs, as after a power cut that they did not outlast, time began where the logs ended. So it was behind by the whole stop, though one clock was right.
Now that clock is believed, if it is nearer to the logs than the median is. Three real machines were killed, and two came back five hours slow: cluster time was 68 s behind before, and within 0.5 s after.

We ran six rules over every start with stops of 30 s to 12 days, and clocks out by 5 minutes to a year either way, or at 1970.

| rule | no wrong clock: 4 starts | one: 36 | one, with the logs ahead: 36 | two: 180 |
| --- | --- | --- | --- | --- |
| The median, as it was | right | right | right | 40 ahead, 60 behind |
| **Or else a clock nearer to the logs** | right | right | 2 ahead | 40 ahead, 26 behind |
| The median of those not before the logs | right | right | 6 ahead | 40 ahead, 26 behind |
| The earliest that is not before the logs | right | 6 behind | 6 ahead, 5 behind | 50 behind |
| Wait while a possible clock is a minute earlier | right | 6 wait | 2 ahead, 5 wait | 68 wait, 22 behind |
| Wait after a leap of two hours | 2 wait | 18 wait | 2 ahead, 18 wait | 96 wait, 14 ahead, 5 behind |

Each rule that withstands two fast clocks fails with one slow one, which is a single failure. Two clocks that leap a day in a short stop read just the same as one that stood still through a stop of a day.

**Cost.** If cluster time was ahead already, one fast clock can now up to double its lead. With all three clocks wrong, 66 of 660 starts are now ahead that were behind, and ahead is the harder to mend.

**A faster way back** was tried in two simulated worlds. Slewing by 1%, in place of 0.1%, lost 1.4 and 2 points of `clean`, and one alerted aircraft each, of 13 and 11. At 5% it lost 6.3 and 1.6 points.
A day would still take 20 days, and the manual promises 0.1%, so it stays.

**Waiting when it is disputed.** Two clocks that leap in a short stop read just like one that stood still through a long one, so no choice is safe in both, and waiting is.
Time now does not start while a clock that is not before the logs is over half an hour earlier than the time that would be chosen. `status` and the log say so.
It starts by itself once the clocks are set, or 10 s after the slow machine is stopped, so there is no new command.

One wrong clock causes a wait only if it is slow by over half an hour, and the whole cluster was stopped for longer than that. A minute, as in the table, would make a clock that is two minutes slow hold up the start after any power cut.
A new cluster never waits: it has no logs to rule out a clock at 1970.

**Asking the kernel.** A review pointed out that two clocks against one is visible, and that `After=time-sync.target` waits for nothing on a stock system. Each machine now says whether its kernel calls its clock synchronised.
If any is, the others count as agreeing with those, at a start and afterwards. Until a minute after a boot, time starts only from such a clock, which costs a cluster with no NTP up to that minute.
We did not order the unit after `systemd-time-wait-sync`, which waits for ever if no time server answers.

**The limit.** All of this is about clocks of which none is synchronised, or that follow a wrong server. Clocks that all leap read like a long stop, and logs that are ahead of every clock read like clocks that are all slow. Time then keeps the logs in order, and the second case raises an alarm.
Two clocks that are fast by under half an hour are still believed. Time that is ahead comes back by 86 s a day, and the [retention doubts such a leap](fast-clock-thins-archive.md).

**Tests.** The second half of tests/cluster/test_clock.py.
