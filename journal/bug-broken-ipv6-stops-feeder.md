# `skywatch feed` never connects if a name's first address is silent

**Open.** Found by an independent test of the feeders. The nodes' name had an IPv6 address that dropped packets, as on a home line with broken IPv6 or
behind a firewall that was opened for IPv4 only, and an IPv4 address that worked. None of 454 frames was recorded in 40 s. The log said "no answer in time"
once for each node. If the IPv6 address refuses instead, the feeder connects at once.

It breaks the promise that the feeder tries another node and loses nothing while one can be reached: it gets no verdicts, and drops frames once its spool is full.

`connection` in skywatch_feed/network.py gives `asyncio.open_connection` 3 s in all. That tries a name's addresses one after another, with no
`happy_eyeballs_delay`, so the first uses up the time on every attempt. By the code, one name for several machines fails in the same way when the first is
dead, and so does a lookup that takes over 3 s, as when the first name server is down. Those two were not run.

Script: `tests/finds/feeders/broken-ipv6-stops-feeder.py`.
