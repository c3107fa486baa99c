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

**What is left.** If two clocks of three are wrong, cluster time is still wrong. If it is ahead, it comes back by 86
s a day. Stepping back would put the logs out of order, which every search by time relies on. Refusing a large leap would keep a cluster down after each long stop, which looks the same. Neither was built. The harm that could not be undone was to the archive, and the [retention now doubts such a leap](fast-clock-thins-archive.md).

**Test.** tests/cluster/test_clock.py. Its last test is expected to fail.
