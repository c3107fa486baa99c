# One aircraft's verdicts, and a worldwide month's totals, were slow

**Open,** in part. Found while tracing another bug in a run of the whole `world`, and by a benchmark of the totals.

**How it showed.** `export verdicts` for one aircraft and 20 s had not ended after 55 s, during a repair. Adding up a month of 8 million spells took 11 s, where 3 s are wanted.

**Cause.** The first was read from the code, since that cluster is gone. The export did four things that its answer does not need:

- It fenced all 18 reception logs and 12 shards' logs to find their ends. From afar, a fence can lose many times to a writer that has a backlog.
- It searched and decoded the newest ticks of every shard, one shard after another.
- A part's times span both the sending and the judging. So every later segment that held a backlog from the period was fetched, though the export goes by `issued`.
- It fetched each part's receptions before it knew whether the aircraft had a verdict there. They are ten times the size of the verdicts.

The totals sorted and gathered columns of 8 million rows, which fit in no cache, and decoded every operator's list of rows.

**Fix.** `export verdicts` and `export tracks` ask only the aircraft's shards, and stop at the segment after which every shard's next tick is past the period. Receptions are fetched only for a part that has the aircraft.
The catalogue's `through` cannot end the search by itself, since a tick may be saved long after it is issued. Totals are added up a few whole days at a time.

| processor seconds, on a busy machine | before | after |
| --- | --- | --- |
| 260,000 spells a day, a worldwide operator | 9.0 to 11.5 | 4.1 to 6.1 |
| the same, one operator of 40 | 0.8 | 0.2 to 0.3 |
| 10,000 a day, worldwide | 0.2 to 0.3 | 0.2 to 0.3 |

**What is left.** The totals still miss their 3 s. Finding each spell's FIR takes 2.4 of the 4.1. On a small stopped cluster the export takes 9 s as before, nearly all to start storage. It has not been timed in the whole again.
An aircraft's whole flight still costs its shard's receptions for that time, at 0.12 s and 8 MB for each 1.5 million.

**Tests.** `test_one_aircraft_of_a_period_costs_no_other_shard_and_no_later_backlog` counts the files that are read. `test_totals_agree_with_a_plain_count` runs with batches of three sizes.
