# While events were worked out late, every victim of one spoofer was paged by itself

Found by an independent test of paging. With the watcher frozen as a spoofer came on, Slack got 13 pages for one event of 12 aircraft. The console said "Live" meanwhile. It came with [the watcher](../the-watcher.md), so no release has it.

**Cause.** A page waited 10 s by the clock for its event, whatever had become of the work on events. The console took `delayed` only from the incidents.

**Fix.** The poster hears the dispatcher's heartbeats, and waits up to 30 s more while events trail alerts. A hung watcher is replaced in 20. With no bound, a watcher that kept failing would hide every spoof from a pager, which is worse than too many pages. The console has a banner for late events. We first showed it for gaps too, but those are `delayed` whenever there is no coverage map, which the legend says already.

**Cost.** A lone spoof's page can take 40 s during such a fault. Alerts and standard webhooks do not wait.

**Tests.** The last of tests/live/delivery/test_pager.py, and of tests/live/console/test_truth.py.
