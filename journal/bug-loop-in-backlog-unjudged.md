# A looping claim's first lap gets no verdicts, if it arrives after the second

Open. Found by an independent test of the core under faults, on 56a4659. It breaks the promise that every recorded message gets a verdict, where a counter shows that equal bytes were sent again.

An aircraft is spoofed onto a circle whose positions come again every 20 s. One ingest node is paused for 45 s, and only its seven feeders hear the first lap. All receivers hear the later ones,
and all have steady counters. 33 frames that were each sent three times got two verdicts. With `--control`, which pauses nothing, none was short.

In a sky of 900 aircraft, some of them honestly circling, a pause of one machine for 40 s left 58 frames short. Those had been sent 314 s apart, and it was the later sending that came in the backlog.

**Likely cause,** from reading the code. A backlog's copy that is near no known sending is a new message only if `returning.weigh` says `AGAIN`, or its source has heard more sendings than are known.
`weigh` says `UNTOLD` of any copy that was sent before the latest known sending, and of a later one if no clock compares it with the aircraft's last message. The copy is then dropped, and later copies do not bring it back.

`tests/finds/record/loop-in-backlog-unjudged.py` shows it.
