# After a failover, a filtered webhook got an `updated` after `closed`

Found by an independent test of webhooks. An address with `--no-updates` was catching up under a rate limit when its dispatcher was killed. It got 1, 2, 4 (`closed`) and then 3 (`updated`), so its last word was that the incident was open.

**Cause.** Whether an alert passes a filter depends on the address's book. The book changed at once, and the cursor only every half second. So a successor judged old alerts by a later book.

**Fix.** The cursor is saved before each change to the book. A crash between the two can then only let one more `updated` through. It costs such an address one more write at each incident's start and end.

**Test.** `test_a_filtered_address_gets_nothing_new_after_closed_from_a_successor` in tests/live/delivery/test_webhooks.py.
