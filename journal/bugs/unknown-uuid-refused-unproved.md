# A node with no majority refused a newly enrolled feeder unread

Cured. Found by [listing where the intake gives something up](../giving-up-in-the-intake.md), and shown on the ingest node's test rig.

**Cause.** Before a refusal a node asks a majority who is enrolled, for 2 s. No answer counted as "not enrolled". So a receiver that was enrolled during a cut, and dialled the cut-off side, lost all that it had sent there.

**Cure.** With no answer the node ends its own side, so that the feeder goes elsewhere as before, and leaves the bytes in the socket. Once a majority answers, they are recorded as a backlog of unknown age, or refused.

**Cost.** Up to 512 sockets during an outage. Beyond that, or if the node stops first, they are lost as before. So are the frames of a receiver that is added to a hub meanwhile, which pass for a stranger's.

Test: `test_with_no_majority_to_ask_an_unknown_uuid_is_sent_on_and_its_frames_are_kept` in tests/live/ingest/test_node.py.
