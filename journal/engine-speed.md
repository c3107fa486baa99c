# Making the engine fast

## The problem

The first engine scored 355,000 receptions a second on the peak world. In `perf`,
the four functions that only follow lists (an aircraft's open messages, a message's copies) took
39% of the time, and the timing fits that we had expected to dominate took 6%.

At peak the engine holds 100,000 open messages, 600,000 copies and 18,000 tracks, about 70 MB. Each
step along a list waited for memory, and nothing could overlap.

## Options

| design | why, or why not |
| --- | --- |
| Sort all open copies by aircraft each tick | It moves 20 MB ten times a second. Not built. |
| A fixed ring of messages in each aircraft's row | No lists, but a minute of backlog is 120 messages at once, so it needs a second path for overflow. Not built. |
| **Keep the lists, and walk many in step** | 32 aircraft at a time, a level at a time, with prefetch hints. It changes no result. |

Nanoseconds for each reception on the peak world, on a busy machine (load 27-53 on 32 cores), so
good to about a third:

| step | grouping | judging and settling | receptions/s in all |
| --- | --- | --- | --- |
| first version | 445 | 1,640 | 353,000 |
| prefetching; settle on the next message's visit; skip the list for unfamiliar bytes | 241 | 646 | 723,000 |

Taking rows from the free list then became the top line, at 12%, since it is a list too. As a stack
it can be read ahead, and it left the profile.

A track that is confirmed to 450 m then had only every other message timed. Alert times did not move
on the same seed, and the median resolution went from 0.40 to 0.41 km.

That left `score` at about 610,000 receptions a second at peak, no faster than the baseline, and we
wrote here that no hot spot was left. That was wrong. The profile named only whole functions, and a
cost that every function shares does not show in one.

## The second round: from 600,000 to 900,000

The better profile came from compiling with line tables but with inlining left on, and passing
`perf`'s addresses through `addr2line -i`. Each step below was checked against the verdicts of the
one before, on 2.6 million messages, and is exact unless it says otherwise. Times are single runs
on a busy machine (load 25-50), where unchanged functions moved by 20-40% between runs. *Region*
is 17.4 million receptions from 400 receivers, and *peak* 41.9 million from 4,000.

| step | commit | region, s | peak, s |
| --- | --- | --- | --- |
| before | 561fe3c | 28.6 | 78.0 |
| each kernel optimised as a whole (see Compiling) | b72feae | 22.6 | 52.8 |
| copies in blocks; fewer passes in reading and writing | 23f518b | 19.9 | 56.5 |
| whole cache lines; several places fitted at once | d417dc0 | | 46.0 |
| sure tracks timed less often; the clock fit stops when solved (not exact) | 6e8032d | 19.5 | 40.8 |

**Copies in blocks.** A message's copies now lie side by side, in a block of 8 that doubles when
full. At peak, gathering, listing and freeing them fell from 3.5 s to 1.2, but joining one rose to
0.9, so the gain was half of what we expected. A bump allocator with compaction would need no free
lists, but it walks through 60 MB of cold memory where a free list hands back warm rows. Not built.

**Lines, not waits.** A small test showed what memory costs on this machine: 180 ns for a line that
is waited for, but still 11-20 ns for one that is fetched ahead. So prefetching has a floor, which
is the count of lines, and a visit fetched about 60. Rows now start on a line, all that a search
needs is in a message's first line, and a track's window and tally are fetched only when they will
be used. A mask of 64 bits for each aircraft spares a first copy the search of its open messages.

**A prefetch can wait too.** More stages of prefetching inside the grouping loop made it slower,
7.4 s against 4.7, with the samples on the prefetches themselves. Our reading is that each waits
for its address to be translated, and that a loop full of unpredictable branches overlaps few of
them. As short loops over 64 receptions, grouping takes 5.2-5.9 s. It is the largest single item,
and no better than before.

**The fingerprint's fit** worked out range, elevation and bearing for 31 places and some 70
witnesses, with branches and table look-ups in between, and then all again for a second power. With
the arithmetic apart from the tables, the processor does several places at once, and the geometry
serves both powers: 5.6 s became 2.1, with the same bits.

**The clock solver** spent a quarter of its time on Numba's test for negative indices, which an
unsigned field removes (9.4 ms a solve, then 7.1). Fewer iterations are not free at 4,000 receivers:
after 20 the offsets are still 15 m from where 60 put them. At 400 they are within 2 m after 30, so
it now stops on a tolerance.

**Timing a sure track every third message**, with that stop, changed no detection figure by more
than one episode on six seeds of `mixed`, `jamming-drag` and `honest`: drag-offs in jamming stayed
at 94% in 30 s of 1,259, and neither version had a false incident in 4,400 flight-hours. The median
resolution went from 0.41 to 0.44 km.

**CSV** is the worst gap, and stays one. Python's reader gives about 420,000 rows a second. Arrow's
cannot pad a short row or pass over a space before a quote, so alone it would refuse files that
people really save. In 46dd8c7 Arrow split each megabyte in which every line was one full row, and
Python the rest: 1,280,000 rows a second. But that is two parsers which must agree for ever, for a
format that large recordings need not use, so we took it out. Handing Python's rows to Arrow whole,
with no transposing, gave 450,000, which is no gain.

### What did not help

| tried | result |
| --- | --- |
| Sorting a tick's receptions by aircraft | Grouping 4.31 s unsorted and 4.06 sorted, in alternate ticks of one run, and the sort cost 0.63. |
| Fetching 24 or 160 rows ahead in place of 64, or one more line of each message | Within the 5% by which runs differ. |
| Sorting the solver's messages by length, for the branch predictor | 7.1 ms either way. |
| The solver in single precision | 5.9 ms against 7.1, but not the same answer. Left out. |
| LLVM's straight-line vectoriser | 19.4, 18.6 and 24.0 s against 18.8, 19.6 and 21.2. |
| Smaller batches and row groups, to stay in cache | Reading the same, writing 5-15% slower. |
| Telling malloc to keep its memory | 0.3 s less system time. Not reading in a thread on one core gave as much, and 55 MB. |
| Without SciPy, which Numba imports if it can | 0.15 s of start-up. Not worth writing a gamma function. |

We did not stop fitting rivals for tracks that clocks confirm, which would save about 6%. That fit
is what keeps a track clean when its clocks fail. Nor did we take fewer samples for the clocks, since
quarantine within 2 s needs them.

## Where it stands

`benchmarks/score.py` on a new seed (2718), on one core of an otherwise idle virtual machine (AMD
EPYC), start-up included. The two commits ran in turn, three times each, and every run is given.

| case | 561fe3c | f4f2ec4 |
| --- | --- | --- |
| peak, 42 million receptions, thousands a second | 521, 651, 601 | 853, 955, 906 |
| 400 receivers, 17 million | 582, 632, 651 | 880, 797, 944 |
| the same for an hour, 71 million | not run | 913, 930, 975 |
| the same with 6 other frames a position, 4 million | 283, 371, 366 | 408, 473, 478 |
| 20 s of that, seconds | 2.5, 2.8, 2.5 | 2.0, 2.2, 1.8 |
| the same from CSV | 16.1, 12.2, 11.8 | 10.0, 9.0, 7.9 |
| the same with nothing compiled | 63.7, 60.1, 53.9 | 40.6, 38.9, 36.9 |
| 20 receivers for 30 minutes, seconds | 6.9, 8.0, 6.6 | 5.2, 5.2, 4.6 |

Memory is flat: 422-428 MB for 15 minutes of 400 receivers, and 428-431 for an hour. Peak takes
785-810 MB.

That is half as fast again, and **the million is still missed**, by 5-15% at peak. One run in the
table of steps did pass it, at 1,027,000, and we expected an idle machine to add a tenth. It added
nothing: its runs differ by as much as the busy one's. Ordering and the fingerprint also changed
after that run, and we did not measure what they cost.

Of the hour's time, visits take 30%, learning 23%, grouping 9%, writing 9%, reading 7% and intake
5%. Python's own work for each tick, spread through those and between them, is about 13%. Next we
would hand lessons over once a second, not every tick, and unroll each tally once for both
teachers, not three times. With other frames, decoding Parquet alone takes a third of the budget.

## Compiling

Numba compiled several large functions twice, because a count was 32 bits on one path and 64 on
another. Its cache also watches only a function's own file, so an edited callee stayed stale. Each
function's cache is now stamped with everything that its module imports.

Numba also optimises each function alone, makes machine code for it, and repeats both inside every
caller: 21 s of a cold compile's 54. And it leaves every function visible from outside, so LLVM may
not drop unused arguments. The engine passes four tuples of arrays, about 300 words, to calls that
read a few of them. `base/linking.py` skips that work for inner functions and makes them private
to their kernel. The compile fell to 35 s, and `score` ran a fifth faster with no change to the
engine. It overrides private methods of Numba, so Numba's minor version is pinned. Skipping the
first light pass over each function too was no better (44 s, against 35 to 41).

## Exact on every processor

libm chooses its code by processor, and the last bit differs. One bit at a threshold changes a
verdict, and every later one through the track. Sine, arctangent, logarithm and exponential are
therefore short polynomials of our own, and fast-math is off.

The one failure of determinism came from elsewhere. A model's version is a hash of its bytes, NumPy
leaves garbage in the padding of records, and two identical runs named their models differently.
Padding is now zeroed whenever an array is stored.
