# One slow clock became cluster time

Open if most clocks are wrong. Found by an independent test of storage faults.

**How it showed.** With one clock an hour slow and the third machine 45 s late, nothing was recorded, and the
alarms named the good clocks.

**Cause.** After 30 s two machines took the lower of their clocks.

**Fix.** Cluster time starts no earlier than the newest time in the reception and shard logs. Nodes load their
code, and wait for it to be set. Reading the logs needs a majority of storage, which at a full start needs all
three machines. So the wait for a third clock comes for free, and its timer is gone. If only two answer even
then, the earlier clock that is not before the logs wins.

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

**What is left.** If two clocks of three are fast, or slow by less than about twice the stop, cluster time is still wrong. If it is ahead, it comes back by 86
s a day. Stepping back would put the logs out of order, which every search by time relies on. The harm that could not be undone was to the archive, and the [retention now doubts such a leap](fast-clock-thins-archive.md).

**Test.** tests/cluster/test_clock.py. Its last test is expected to fail, and so is one of the two worlds in the test before it.
