# A backlog loses or invents short spells of no fix, where each feed hears little

**Open.** Found by an independent test of cuts, which flew pairs of equal aircraft: one heard at once, and one behind a cut of 60 s.

| the aircraft | heard at once | from the backlog |
| --- | --- | --- |
| sends only velocities in five losses of 5 s | five spells | none |
| the same, with half of its frames heard, for 10 to 13 s | a spell | none; and one of 40 s starts 12 to 19 s late |
| loses its fix for 2 s in every 4, with half of its frames heard | none | two or three of 8 to 13 s |

**Cause.** A backlog's runs are weighed and parted [feed by feed](jam-in-backlog-unlisted.md), where the live rule pools all hearers. One feed has too few hints, or misses all the positions between two losses.

**Next.** Pool the weights of all feeds' runs before asking whether any counts, and let a position that any feed heard part them all. That is untried.

**Test,** expected to fail: the last of tests/live/delivery/test_backlogs.py.
