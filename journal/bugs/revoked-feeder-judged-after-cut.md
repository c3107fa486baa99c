# What a revoked feeder sent to a cut-off data centre was judged

Cured. Found by an independent check of the promises. Receivers and a hub were revoked 8 s into a cut of 45 s. Each group's later frames got over 800 verdicts, and opened an incident.

**Cause.** Frames were flagged only as a socket was read, [by the registry that the node had](revoked-receiver-recorded-after-pause.md). What it held was committed as it was.

**Cure.** The registry keeps the time of each revocation. After a loss of contact, a node asks a majority before it commits anything old. It flags what it read from that time until it learned of it, and drops those uptimes and callsigns.
In the same case again, no revoked group got a verdict.

**Cost.** One read of the registry after a cut. If that has no majority while the node's log has one, the node gives up after 6 s, and goes by what it knows.

**The first cure unjudged too much,** as an independent test showed: 0 of 340 messages judged, for a receiver that was enrolled again in the same cut, and for a direct feeder whose hub was revoked before the node restarted.
A revocation now ends when that UUID is valid again. A hub's covers only that hub's connections, which a node without a majority notes on its disk.
After a restart, frames that are held under a UUID that was renewed meanwhile still cannot be told from the old one's, and stay unjudged.

Test: `test_what_a_cut_off_node_reads_after_a_revocation_is_not_judged` in tests/live/ingest/test_node.py.
