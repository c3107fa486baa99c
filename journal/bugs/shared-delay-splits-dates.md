# A delay that all counters shared gave one sending two times

Found by an independent test of the handling of steps. Every path got 1 s longer, and half of eight counters then stepped back 2 s.
On aircraft that repeat their bytes, misordered pairs rose at 8d9d97f7 from 1 to 45, or from 38 to 377 with 60% counters.

**Wrong guesses.** We blamed the step, `bring_forward`, and which copies a verdict names. But with no step both commits misorder alike: 377 and 364 pairs in four worlds.
Before 8d9d97f7 the step cost the zeros their level, so that every feed was dated 1 s late, and they agreed again. Our generator had no delay of about 1 s that lasts.

**Cause.** Zeros and learned delays each had a level of their own. Bytes repeat each second, so a copy that was a second out joined the next sending.

| when | what went wrong | fix, in `radios/delays.py` |
| --- | --- | --- |
| All paths get longer. | Each round shifted all delays until the fastest had none. Zeros put back only those of counters that had just been tied. | The zeros' median sets the level. |
| Some of those feeds have no counter. | The others counted as queued, so these were compared only with each other. | A *spell* of copies that zeros date overrules the delay, either way. |
| All feeds with counters are slower than one without. | Their zeros are late, and overruled delays that had been learned rightly. 2335af33 did not do this. We found it in a neighbouring scene. | Zeros count as late by their median's excess. |

`skywatch score`, on fresh worlds of 24 aircraft, six of them frozen or parked, with about 6,200 messages each. Each cell is 52931e26; after.

| scene | worlds | misordered pairs | wrong `after_seq` | verdicts that mix sendings | sendings named twice | clean |
| --- | --- | --- | --- | --- | --- | --- |
| as found, all with counters | 4 | 19; 0 | 0; 0 | 50; 0 | 13; 0 | 21,610; 21,629 |
| as found, 60% | 4 | 227; 0 | 40; 0 | 375; 0 | 130; 1 | 19,615; 19,677 |
| 40%, and those 0.6 or 1.2 s slower | 6 | 704; 16 | 0; 0 | 665; 65 | 200; 13 | 6,953; 7,122 |
| 0.7 s longer for 40 s; 3 or 16 receivers; 0 or 60% | 8 | 15; 2 | 0; 0 | 12; 5 | 7; 4 | 17,844; 17,825 |

The same number of aircraft were alerted, and no honest one. In the third row 2335af33 misordered 30.

**Cost.** In that row, repeats that no counter shows are 165 verdicts short, as they were in 2335af33 (161). The spare verdicts had hidden that.

**What failed.** Spells of fixed length: one that straddled a change said nothing, and a quiet feed took 7 s to lose a delay. Following the zeros' median however near it was: that moved sound worlds too.

**What is left** belongs to [slower-path-misorders](slower-path-misorders.md) and [verdict-names-other-message](verdict-names-other-message.md): a spell takes a second or two, and needs two tied counters.

The *spells* of this entry have since been [folded into the feeds' lateness](../what-each-estimator-earns.md), and the word now means an aircraft's time under one effect.

Test: tests/core/engine/test_unequal_paths.py.
