# A node with no majority refused a newly enrolled feeder unread

**Open** if the node stops before it has a majority again. Found by [listing where the intake gives something up](../giving-up-in-the-intake.md), and shown on the ingest node's test rig.

**Cause.** Before a refusal a node asks a majority who is enrolled, for 2 s. No answer counted as "not enrolled". So a receiver that was enrolled during a cut, and dialled the cut-off side, lost all that it had sent there.

**Cure.** With no answer the node ends its own side, so that the feeder goes elsewhere as before, and leaves the bytes in the socket. Once a majority answers, they are recorded as a backlog of unknown age, or refused.

A receiver that was added to a hub meanwhile passed for a stranger, and was dropped too. That socket cannot be left unread, so strangers' frames now wait in memory for the same answer.
Nothing shows which of them came before the listing, so all since the cut began are recorded.

**Cost.** Up to 512 sockets, and a million frames (48 MB), during an outage.

**What is left.** Beyond those limits, or if the node stops first, they are lost as before. Held files cannot take them: those name receivers by their rows in the registry, and these have none yet.

Tests: `test_with_no_majority_to_ask_an_unknown_uuid_is_sent_on_and_its_frames_are_kept` and `test_a_receiver_that_joins_a_hub_during_a_cut_loses_nothing` in tests/live/ingest/test_node.py.
`test_an_unknown_uuids_frames_outlive_a_stop_with_no_majority` is expected to fail.
