# Tracks go out as CAT020 by default, with a status that does not depend on the stream

CAT021 carries the claim, so a tracker that was fed only that saw the false position and nothing else. It
also could not tell a quiet sky from a dead feed.

| choice | other option | why |
| --- | --- | --- |
| All three categories on one port, one in each datagram | CAT020 only on request | A feed that leaves out where the aircraft is would be the wrong default. A reader that minds can be given `--category 21`. |
| CAT019 from a timer | one for each `status` event | The stream has no events when every gateway is down, which is when the status matters. |
| A move to another gateway changes nothing for 3 s | no go at each `disconnected` | A move loses no report, and a tracker that drops a sensor is slow to take it back. |
| Track numbers from the sender | 12 bits of the address | Among 300 aircraft, about eleven pairs would share a number. The price is that two senders number differently. |
| A circle in item 500 | the filter's ellipse | The stream has only a radius. The circle is never too small. |

The decoders disagree about item 020. libasterix labels `MS` = 0 as Mode S multilateration. Three other public
decoders that we read take 1 to mean that. We send 1. We did not have the standard itself.

## The items

Item 202 is east and north at the aircraft. Item 500 gives the radius as a standard deviation each way,
`radius_km` / 2.45. An aircraft keeps its track number until it has had no point for a minute; no last
report is sent. Beyond 4,095 at once, reports have only the address. Item 020 sets `MS` to 1 for Mode S,
which some decoders label the other way round.

With no gateway for 3 s, `TSV` says that the time is the sending machine's. Skywatch reads no status messages, so
item 210 always says version 0, and 090's `NUCp` and `PIC` follow from the type code alone.
Two messages of one aircraft can share a time in item 073, whose step is 1/128 s, if their copies do not date them apart.
A validation distance quality of 16,256 m means that or more. Editions before 2.7 carry no resolution, so their readers should ask for a limit on how coarse a `clean` may be.
