# A machine that reboots waits for another that dies meanwhile

**Limit.** Found by an independent test of replicas. With five replicas it takes two that die.

**How it shows.** B stops in order and leaves its proof with A and C. C dies, and B comes back from its reboot. It waits for C, so there are no verdicts until C returns or somebody gives `--trust-disk`.

**Why it is a limit.** In another world B started again while A was cut off, saved writes with C, and was then rolled back to a snapshot from the stop. B's disk and A's memory are the same in both, and in the second, A and B would vote those writes away.

| attempt | outcome |
| --- | --- |
| One holder's word is enough. | It loses a write in the model. |
| So every start must tell both holders. | A plain restart then waits for a machine that has lost power, where a crash would not. Taking the proof up is a start too, so the silent C still blocks it. |
| Name one holder, whose word is enough. | It covers one of the two deaths, and a plain restart waits for that holder. |
| Believe that C has ended if it refuses the connection. | That shows that C has forgotten, and not that it never heard of a later start. |

`machines safe` and the manual now say so.

**Test.** `test_a_reboot_must_wait_for_a_peer_that_has_died_since_the_stop` in tests/storage/log/test_orderly_stops.py stages both worlds, and compares all that A and B hold in them. tests/cluster/test_any_two.py reads the warning.
