# Unrelated spoofs become an event when their region's feeds fall silent

**Open.** Found by an independent check of clients' records. Six did, 14 s into a cut.

**Cause.** Clean aircraft leave the census after some 15 s unheard, while a spell goes on for 90 s. The spoofed are then all the traffic that is left.

It has no test yet.
