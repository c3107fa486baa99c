# One lost archive file stopped every backup and removal for good

Found by an independent test of the operator's tools. One bit flipped in a durable store's only copy of a file. Every `backup` then failed, `machines remove` never returned, and the store could not be removed. By the code, the retention would have stopped there too.

**Cause.** Each of them rightly waits for a segment that is out of reach. Nothing could say that one would never come.

**Fix.** `skywatch give-up` replaces the segment by its sound parts, marked as thinned, in the store or on one machine. All that waited already handles a thinned segment. It first asks every archiver and the store for every file, and refuses if one is silent.

**Not chosen.** A backup that leaves the segment out by itself would replace a whole backup by a partial one whenever a machine was briefly down. A list of lost segments in the registry would need a case in each reader, and would drop the sound parts.

**What an independent test of the fix found.** One damaged file of tracks took 81,778 sound receptions with it, since a part was kept only whole. Tables that stand alone now go alone.
And a folder copied from an encrypted backup, as the runbook then advised, passed for a sound and empty segment, so exports lacked a fifth of their rows with exit 0. Its wrapping manifest now fits no segment.

Calling it thinned had two more faults. The retention passed over what was left, so its manifest now also says `given_up`. And with its index lost, any search by time that probed it failed, however far off its goal. Searches now step over it.

**Cost.** Receptions and their verdicts are encoded against each other, so losing either file gives up both.

**Tests.** tests/history/archive/test_giving_up.py.
