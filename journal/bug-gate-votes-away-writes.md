# An old disk can win the gate's tie-break

Found by a review of the gate. No run has shown it.

**How it showed.** A disk is copied while it alone holds an entry of some group. That group then commits
nothing more, while another commits writes that the third server misses. If all crash and the copy comes back,
it and the third server can vote those writes away.

**Cause.** A server that is further than both others in any group is taken to be no old copy. Without that, a
crash under load leaves each server waiting for another: see [old and damaged
disks](old-and-damaged-disks.md).

**Open.** The disks look the same as after a plain crash with two writes in flight, so no rule on them can
tell. Waiting for an administrator would be safe, but would keep a busy cluster down after a power cut. A cure
must admit each group on its own, which JetStream does not offer. One idea is untried: copy the furthest log
of each group to the others before any starts. Two bad disks at once, and a wrong `--trust-disk`, are beyond
the promise.

**Test.** `test_a_disk_copied_with_a_write_in_flight_cannot_vote_with_a_stale_one` in
tests/storage/log/test_admission.py. It is expected to fail.
