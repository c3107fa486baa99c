# A dispatcher's failover turned `recovered` into `unheard`

An independent test of spells under faults found it. Five spells whose spoof ended 2 to 12 s before a failover ended as `unheard`, though their aircraft were heard throughout.

**Cause.** An open spell is saved once a minute. The successor took the time from that version to its first verdict for a silence.

**Fix.** It notes when the silence ended. Once it has read the ticks that its predecessor had not saved, it takes back a silence that those ticks fill. The spell may be saved as `unheard` for a moment first.

**Test.** `test_a_handover_is_not_taken_for_a_silence` in tests/live/delivery/test_spells.py.

That fix and its test have since been [replaced](failovers-say-unheard.md).
