# After a long cut, some streams never caught up

**Partly cured.** Found by runs of the whole `world`. Ten minutes after a data centre's return, 46 of 2,000 streams were still behind: two worldwide ones, and 44 that shared a gateway with one of those.
In a later run the regional streams of six gateways took 100 to 400 s, and again two worldwide ones were not current in 600 s.
`STARVED=1 python -m benchmarks.delivery worldwide-repair` shows it on one machine.

**Cause.** A gateway's main thread spelled, framed, encrypted and sent every byte, at 5 ns each on those machines. That is 160 MB/s, and a worldwide gateway's live traffic is 80 to 100.
Reading the code showed more ways for one stream to hold up others, which the tests below stage:

- A shard served one read at a time, so a worldwide stream got one tick for each 128 of a lone regional one.
- A convoy kept to its slowest client, down to twice the speed of the ticks. At that speed ten minutes take ten.
- A stream 10 s behind waited for one that was 100 s behind.
- Turns went by stream, so an operator with many took them all. A live worldwide stream had no more turns than one that was behind.
- Each stalled client kept up to 96 MB.

**Cure.** Threads decode and spell, convoys are graded by pace and read side by side, and operators take turns after live streams. [Streams that are behind](../streams-behind.md) has the design, the figures, and what is still slow.

**Still open.** In one run of the whole, regional streams took 187 to 297 s, and three worldwide ones and one slow gateway's 45 were not current when it ended at 300 s. The next run had four and 45. It could not time the rest, since [another delay](../a-starved-survivor.md) hid them until 220 s. That is a matter of speed, so the benchmark shows it and no test does.

**Tests.** tests/live/gateway/test_convoys.py. Those for a slow client, a short backlog, an operator with many streams, memory and the first to come back each fail with their rule taken out.
