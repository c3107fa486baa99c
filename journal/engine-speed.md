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

A track that is confirmed to 450 m now has only every other message timed. Alert times did not move
on the same seed, and the median resolution went from 0.40 to 0.41 km.

## Where it stands, and what we would try next

On a quiet machine, `benchmarks/score.py` gave 593,000, 609,000 and 642,000 receptions a second at
peak on one core, against 573,000, 593,000 and 628,000 for the baseline, run in turn. That is no
gain: prefetching was already in the baseline, and what we saved afterwards went on new checks. The
target of a million is missed.

No hot spot is left. The largest function, the fingerprint's likelihood, takes 6%. Of one run on
the peak world, the engine took 55%, learning 19%, reading 7%, writing 6% and intake 5%. The next
steps would be to keep a message's copies in one block, so that there is no list to warm, and to
stop tallying tracks that clocks have confirmed once their cells are well learned. Reading and
writing now run beside the engine, which helps only with a spare core.

## Compiling

Numba compiled several large functions twice, because a count was 32 bits on one path and 64 on
another. Its cache also watches only a function's own file, so an edited callee stayed stale. Each
function's cache is now stamped with everything that its module imports.

## Exact on every processor

libm chooses its code by processor, and the last bit differs. One bit at a threshold changes a
verdict, and every later one through the track. Sine, arctangent, logarithm and exponential are
therefore short polynomials of our own, and fast-math is off.

The one failure of determinism came from elsewhere. A model's version is a hash of its bytes, NumPy
leaves garbage in the padding of records, and two identical runs named their models differently.
Padding is now zeroed whenever an array is stored.
