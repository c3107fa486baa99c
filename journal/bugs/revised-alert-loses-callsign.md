# An alert that follows a revision can have no callsign, though the aircraft has one

**Open,** and new in 0.7. Found by the check that [a fleet by prefix gets what one by address gets](../whom-a-row-is-for.md), which fails on seed 1000 and on none of six others.

**Cause.** A revision keeps the callsign of its first verdict, which was from before the aircraft was named. The `updated` alert takes that, and should take the newest. By reading, the fleet is still sent it.
