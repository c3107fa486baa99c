# A review of the tests and promises that the speed work changed

A reviewer, a model that wrote none of it, read the changes to existing tests, checkers and promises from 5beaca6d to c4e16224. It also read the cuts to the manual's main pages, and the riskiest new code.
It ran only the few scenes named here, and no cluster.

## Mended

| finding | now |
| --- | --- |
| A new excuse, for entries that end together, made the count of second copies pass. Without it there were 1.05 and 1.09 copies, against a limit of 1.02. | The excuse is gone, and [the bug](bugs/long-entries-keep-twins.md) is open again. |
| The promise of a reception's first time had gained a tolerance of 0.15 s, and later a limit for copies that were held over five minutes. | Both are gone. |
| [A long cut's second verdicts](bugs/long-cut-judges-twice.md) had no expected failure, and were not among the README's known issues. | They have both. |
| The manual had lost two open limits: [radios that pause alike](bugs/radios-pause-alike.md), and [separate delays](bugs/separate-delays-are-late.md). | They are back. |

## Changed, and left so

| change | why it stays |
| --- | --- |
| A checkpoint may take 8 bytes a memo, where the limit was 6. | The cure of [colliding memos](bugs/memos-collide.md) adds two random bytes. It bounds a cost, and no answer. |
| The counts of second copies run with entries of 0.4 s, and no longer with 0.6 s. | They were expected failures at 0.6 s, which no cluster now has. Every check for a loss still runs at 0.6 s. |
| The expected failure for [honest drifts](bugs/honest-drifts-alerted.md) moved from seed 140205 to 160017. | The first no longer fails, and is now a plain test. The second is not strict, since learning can differ by processor. |
| On bearings that may echo, test_sick_clocks.py asks four hearers for 0.3 points a second, where it once asked 0.5. | A point that [one echo could misplace](bugs/sick-clock-misplaces-tracks.md#errors-that-no-frame-shows) is withheld, and they give 0.32 to 0.52. The floor is 0.5 again for five, six and eight hearers, and went from 0.09 to 0.2 for three. |
| test_broken_tracks.py allows 26.2 s at a beat of exactly 0.5 s, where d751e578 allowed 26. | It adds two beats to the one of 5beaca6d, whose limit is unchanged. The alert at that one beat is 0.5 s later than in d751e578. |
| `lost` comes 0.2 s later. | It must still come within 12 s, and no test's limit moved. |

The other changed tests are as strict, or stricter: two excuses for wrong orders are gone, and the mixed faults' costs have ceilings.

## Leads

We found no loss by reading spares, the archive's trimming, shared backlog reads or a damaged replica's candidacy. Neither of these has shown a wrong answer:

- No [second look](second-look.md#what-a-look-misses) is owed where twelve prompt counters heard a span, even if only the stalled receivers have trusted clocks. A staged drag of 3 km was owed one with eleven, and none with twelve. That scene alerted in neither case. [It is mended](second-look.md#why-a-cold-start-owed-so-many).
- A spare's waiting copies [do not count as a held log](checking-the-speed-work.md), though the engine then takes the order of arrival for exact.
