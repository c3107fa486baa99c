# Several failovers in a row turned `recovered` into `unheard`

An independent test of the connectors found it. Eight aircraft were spoofed for 25 s and heard throughout. The dispatcher was killed 1, 10, 17 and 25 s after the spoof had ended. All eight spells ended as `unheard`, and their event stayed open.

**Cause.** The clean verdicts that end a spell were counted only in memory. The [cure for one failover](failover-says-unheard.md) read 20 s of ticks again, beside the live ones, and patched the spell with what they showed. It handed on neither the count nor the result.

**Fix.** A spell that is in doubt is saved with the evidence that has followed it, and the saved position stays behind whatever is unsaved. A successor simply reads on from there, since [evidence may come twice](../one-rule-for-spells.md). The patching has gone.

**Test.** `test_failovers_change_no_spell` in tests/live/delivery/test_side_jobs.py kills a dispatcher every few seconds, and compares the spells with those of an undisturbed run.
