# The archive was far larger when a shard was late

**Found** in the sizes of a segment's files, in a run of the whole `world`.

**How it showed.** The verdicts of a segment took 25 MB beside 28 of receptions, where a tenth is usual. Nothing was lost or wrong.

**Cause.** A full segment took the same number of ticks from each shard. One with fewer, longer ticks ran ahead, and took every shard's input with it. The others' verdicts then came in later segments than their receptions, and could not point at them.

**Fix.** Every shard is cut within a tick of the time at which the first is cut short. In the next run of the whole, archivers wrote 110 MB/s with no fault and 92 in the cut, against 136 and 110. Its hosts were quieter too.

**Test.** `test_a_shard_with_fewer_ticks_does_not_take_the_input_away_from_the_others_verdicts`.
