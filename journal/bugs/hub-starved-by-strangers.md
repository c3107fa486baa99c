# Receivers that a hub does not list used up its allowance

Found by an independent test of feeders. A hub forwarded 170 receivers and listed one, whose verdicts came up to 19.4 s late and ever later. The hub
earned bytes for each listed receiver, and was charged for all.

Earning for strangers too would let a hub mint ids. Refunding them would leave each sweep limited to what was saved, so a large hub would take long
to catch up. A hub is now charged afterwards, for the share of its frames that were kept, and is read freely while it is not in debt. The longest wait
in that test is now 1.7 s.

The cost: a hub can flood for one whole sweep before it is slowed.

Tests: `test_a_hub_pays_only_for_its_listed_receivers` in tests/live/ingest/test_batcher.py, and
`test_a_hubs_socket_holds_a_sweeps_worth_and_its_strangers_are_read_at_once` in tests/live/ingest/test_node.py.

**Strangers were then free.** A sweep's 16 MiB of them took 59 ms to parse, or 30% of a node's time. They now have an allowance of their own, 2 MiB a sweep for each hub, which is 4%.
It does not grow with the ids, so minting them gains nothing. A hub that forwards over 10 MiB/s of strangers is slowed, and its listed receivers with it.
`test_a_hub_pays_for_a_flood_under_an_unlisted_id` and the second test above show it, and the first case still holds.
