# Nobody was paged when a jammer began to spoof

**Cured.** Suspected by an independent reading of the paging code, and then shown in a simulated history. The console's mark lapsed, but Slack was told nothing, and Alertmanager only got a new title, of which it notifies nobody.

**Cause.** An event's page stood for all its incidents, even if it had told only of lost fixes.

**Cure.** Such a page stands for no spoof until one has been paged. So the first spoofed victim gets a page of its own, and the address's book records that. A second page for the event would have needed a second identity for it, and a second end.

**Test.** `test_a_jam_that_begins_to_spoof_pages_once_more` in tests/live/delivery/test_pager.py.
