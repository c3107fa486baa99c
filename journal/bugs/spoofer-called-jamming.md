# One aircraft's own fault turns a spoofer's event into `jamming`

**Open.** Found by an independent test of a tower's work. It did so in 6 of 6 simulated worlds, and lapsed the mark.

**Cause.** An event's kind goes by its first lost fix, though it gathers some spells that are their aircraft's own. One lost fix in a staged sky did not show it.

It has no test yet.
