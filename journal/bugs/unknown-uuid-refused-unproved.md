# A node with no majority refused a newly enrolled feeder unread

Cured. Found by [listing where the intake gives something up](../giving-up-in-the-intake.md), and shown on the ingest node's test rig.

**Cause.** Before a refusal a node asks a majority who is enrolled, for 2 s. No answer counted as "not enrolled". So a receiver that was enrolled during a cut, and dialled the cut-off side, lost all that it had sent there.

**First cure.** With no answer the node ends its own side, so that the feeder goes elsewhere as before, and leaves the bytes in the socket. Once a majority answers, they are recorded as a backlog of unknown age, or refused.

A receiver that was added to a hub meanwhile passed for a stranger, and was dropped too. That socket cannot be left unread, so strangers' frames now wait in memory for the same answer.
Nothing shows which of them came before the listing, so all since the cut began are recorded.

**That left** a stop or a crash before the repair, and what the feeder heard while it dialled again. Held files could not take the frames, since they name receivers by their rows in the registry.

**Second cure.** The connection stays open and is read. Each tick, what came from it and from hubs' strangers also goes to a file of its own kind, under the UUID's digest or the hub's id.
A start reads those files, asks a majority, and deletes them once what they held is recorded or refused.

**Cost.** Up to 512 sockets, and 64 MB of memory and of disk, during an outage. Those limits stay, since anybody may dial, so strangers who use them up can still cost a newcomer its frames.
A crash between the commit and the deletion records them twice, and only counters merge those.

**It misdated them,** as an independent test showed: 95 verdicts were 28 s late, since all got the time of their release. Each piece now keeps the time at which it was read, as a relay's does. A whole new hub's still do not.
On a cluster whose cut-off machine was also killed, all 339 of the newcomers' messages were recorded and judged. Their spoof got no alert, which we did not trace.

Tests: `test_a_strangers_frames_outlive_its_node_while_there_is_no_majority`, the one before it, and `test_a_receiver_that_joins_a_hub_during_a_cut_loses_nothing` in tests/live/ingest/test_node.py.
