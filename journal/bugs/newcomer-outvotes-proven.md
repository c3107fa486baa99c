# A receiver on probation got proven receivers' messages outvoted

Found by an independent test of access. A newcomer sent positions of its own along an aircraft's track, and 62 of 120 true messages were outvoted.

**Cause.** Its messages counted against what one transponder can send, so true ones with two witnesses were one too many.

**Fix.** A message with no witness takes no room, and none of the 120 is outvoted. That alone let all 110 of the newcomer's stand, and let feeders that are set aside hold a track.
So on a track that a crowd hears, such a message is itself outvoted. That includes a true one that only newcomers heard, which was `insufficient_coverage` anyway.

Test: `test_a_newcomer_that_fills_in_a_track_is_outvoted_and_outvotes_nobody` in tests/core/engine/test_outvoting.py.
