# Making replay quick on a large store

The fault checks showed the problem. At peak, replaying about 80 verdicts spread over 8 minutes took
4 to 5 minutes. A replay runs only the aircraft asked about, so the engine had little to do. The
cost lay in getting their receptions to it.

## What was wrong

Replay borrowed the standby's `Replica`, which follows logs of encoded entries. That had four costs:

- Each archived part, of 500,000 receptions, was expanded and sorted whole. Its entries were then
  compressed into the log's format, so that the replica could decompress them and drop nearly all.
- Each shard did this for itself, and also rebuilt and hashed every model version for itself.
- Every checkpoint that a verdict named was fetched, 15 MB each, to learn whether it still existed.
- Once a shard log was archived, reading a tick's progress rebuilt all the verdicts of its part.

## What was tried

Single runs on a peak store of 190 s, on a busy machine, so small differences mean nothing.

| step | `--sample 1000` | 80 ids |
| --- | --- | --- |
| before | 46 s | |
| All runs move through time together, over one reading of the receptions and models. Parts are filtered by aircraft before they are sorted, are never encoded again, and are opened three ahead on threads. Progress comes from the small `entries` table. | 22 s | 22 s |
| The engine's loop yields after each tick. Checkpoints in the log are not fetched to test for them. Ids are searched six at a time, and share their first probes. The output is one table, not one for each verdict. | 11 s | 10 s |

The first step used 17 s of CPU in 22 s, so its threads had gained nothing. Opening a part takes
several turns of the event loop, and a loop that finds its input ready never gives one up.

Replay now has its own ten-line loop round `Engine.tick`. It shares the engine with the scorers,
but not their way of gathering a tick's input, so it checks that too.

These were considered and not built:

- **A process for each shard.** Every process would decode every part, and load the compiled engine.
- **Reading fewer columns.** A part decodes in 18 ms, and the one column that replay does not need
  takes 0.5 ms of that. The frames take 7 ms.
- **Closer checkpoints in the archive.** They are two minutes apart, so a verdict needs a minute of
  input on average. Halving that would add 1.6 bytes to the 19.4 that each reception takes for good.
- **Fewer stretches in a sample.** Ten cost at most about 22 minutes of input however large the
  store is, and fewer would check less of it.

## Export

A third of the profile's samples were in the writer, which took turns with the reader. Each piece is now
written while the next is read. Parquet's statistics on the text columns were 28 ms of the 73 ms
that 500,000 rows took to write, and nobody searches by a range of frames, so they are gone. The
gain at peak is about two, and comes mostly from using a second core.

## Result

Old and new were run alternately, three times each, with the storage nodes already up, on 32 cores
at a load of 7 to 34. The stores came from `skywatch bench peak --set seed=2001 --set
duration_s=190` (40 million receptions) and `skywatch bench mixed --set seed=2002 --set
duration_s=300` (400 receivers, 5.7 million). Times are seconds for the whole command.

| store | command | old | new |
| --- | --- | --- | --- |
| peak | `replay --sample 1000` | 50.8, 56.9, 56.8 | 13.4, 10.0, 13.5 |
| peak | `replay` of 80 ids | 69.7, 70.5, 82.6 | 16.8, 13.6, 15.8 |
| peak | `export receptions` | 23.1, 28.7, 27.4 | 9.8, 13.2, 15.1 |
| small | `replay --sample 1000` | 26.2, 28.1, 22.7 | 8.6, 9.9, 9.0 |
| small | `replay` of 80 ids | 35.1, 37.9, 32.8 | 9.1, 8.7, 8.0 |
| small | `export receptions` | 5.4, 4.6, 5.2 | 4.3, 4.5, 3.6 |

Every replay agreed with the stored verdicts. Old and new printed the same lines for the ids, and
exported the same rows in the same order. Export's memory rose from 0.9 to 1.4 GB at peak.

With the peak cluster stopped, so that the command starts the storage nodes itself, a sample of
1,000 took 22 s. On a peak cluster that had run for ten minutes and was still loaded and trimming,
it took 18 s, and a single verdict 6 s. Each of those is one run. Longer stores were not timed.

## A second pass

On 16 million receptions and three busy cores, one verdict took 3.8 s, and a sample of 1,000 took 13.5. Of the sample, the engine had 2.8 s, decoding parts 2.7,
tabulating the sampled stretches 1.8, and making a table of each tick to compare it 1.4.

Parts and stretches are now decoded side by side, and a hundred ticks make one table. Together that gave 12.1 s, and nothing for one verdict: most of it needs more than three cores to show.
One verdict is 1.2 s of imports, 0.4 of loading compiled code, 1.1 of decoding and 1.0 of ticks and models. Its aim of 2 s would need a process that is already running.
