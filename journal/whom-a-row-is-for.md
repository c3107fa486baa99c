# A row says all that decides whom it is for

**Problem.** A fleet of callsign prefixes got [no warnings](bugs/prefix-fleet-gets-no-warnings.md), [missed `lost`](bugs/prefix-fleet-misses-lost.md), and [slowed every scorer's takeover](bugs/takeover-waits-for-dispatcher.md). Three kinds of row lacked the callsign that routes them. A table in each shard's writer made up for two of them, and nothing for the third. Exports went by a revision's own callsign, and so could disagree with the stream.

**Decision.** `Regions.recipients` alone decides, from two places, an address and a callsign, and every routed row has those. A revision has the callsign of its first verdict, and a `lost` that of the last one, just as they already had its place. The census and warnings have it too. The table, `PastCallsigns`, is gone, and so is the reading of 20 s of log that filled it.

| option | why not |
| --- | --- |
| Send what follows a verdict to whoever was sent that verdict, as `Rerouting` does after a change of regions. | It needs no change to the engine. But every tick would pay for the lookup, and every takeover would read 20 s of its log. |
| Put the callsign in the engine's `Route`, which messages and aircraft share. | A message would grow from four cache lines to five. Moving four fields into padding freed eight bytes in its last line, so it is still 256 bytes. |
| Keep only an aircraft's previous callsign, and the `seq` at which it changed. | Two changes within a revision's time would misroute it. |

These were weighed by reading, and only the chosen one was built.

**What stays.** `Rerouting` serves only for 20 s after the regions change, when no row can say who was sent its verdict. `Audiences` adds an incident's operators to its track points. `PastRegions` chooses which regions to ask. None of them matches rows itself.

**Formats.** `lost` and the census gain a last field. 0.6 reads the first by name, and narrows the second to its own layout, so neither waits for the new edition.

**The check.** tests/live/delivery/test_fleets_alike.py simulates skies with a jammer, spoofs and batched feeds, in which every transponder sends all its frames and each receiver misses about half. From an aircraft's first row with a name, a fleet by prefix must get every row of every kind that the same fleet by address gets, and also its warnings, spells and incidents. Seed 0 and five of six fresh seeds pass.

**Open.** Seed 1000 fails. An aircraft's third verdict had no callsign yet, and its revision caused an `updated` alert 0.8 s after the name was known. That alert has a null `callsign`, and its row is not routed to the prefixes. By reading, the fleet is sent it all the same, since it had been sent a verdict that names the incident. The alert should take the aircraft's newest name.

**Cost.** A row of the census grows from 28 bytes to 40, and an aircraft's state by 8.
