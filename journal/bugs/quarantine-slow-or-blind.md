# Some sick receivers are quarantined late, or never

**Open.** The three blind spots are treated. Open: 7% of clock jumps, 15% of restarts and 36% of gain steps still take over 2 s. That is not all a limit, since publishing sooner did shorten it. Found by the `sick` benchmark: 88% of clock jumps and 55% of gain steps were quarantined within 2 s, and three kinds of fault never. Before is 2335af33.

## Slow feeds

A receiver's own copies are the evidence. Until they come, a world in which its clock jumped and one in which it did not are the same to any detector. But there were three faults besides.

- A slow feed missed the prompt samples, and got a fifth as many settled ones. It now gets its whole share of those.
  The added ones teach no delay, since they are chosen for being late. We missed that at first.
- Steps of gain were looked for only in prompt samples, so a slow feed's were never seen.
- Its wait after a jump was over before its copies came, so it was back within a second. It now needs a second of copies from after the jump.
  We had read the failing test as nine of ten clocks caught. All ten were, and one was already forgiven.

| 60 feeds that are 1.8 s late, under eight aircraft | before | now |
| --- | --- | --- |
| a jump of 1.5 µs: out after its copies come, median; worst | 4.3; 9.3 s | 2.3; 2.3 s |
| a step of 9.5 dB | never | 1.3; 2.3 s |

On `sick` (seed 2001, 360 s) the first two took restarts, jumps and steps that are out within 2 s from 84, 90 and 56% to 85, 93 and 64%. At `peak` the samples grew by 6%.
In three pairs of runs side by side, with every change here, the calibrator took 52, 66 and 80 ms a second before, and 52, 71 and 92 after.

The rest of the wait is the sample's way to the calibrator, and the model's way back. Publishing sooner [was built and removed](../timing-evidence.md#quarantine-within-2-s): it changed no verdict, since
no one receiver's fault can suddenly convict or clear.

We measured how much of a slow feed's wait is the round, on 40 such feeds in eight worlds.

| published every | out within 2 s of their copies: clock jumps; gain steps | the longest wait |
| --- | --- | --- |
| **1 s** | 14; 26 | 2.3 s |
| 0.5 s | 37; 40 | 2.3 s |
| 0.2 s | 40; 40 | 2.0 s |

So it takes five versions of the model a second, each saved before use. Several waits in learning count rounds, and would shrink with them. It was not taken.

## Two radios under one UUID

Ingest knows them by their counters, unless those are missing or within 2.5 s. But both radios send the messages that both hear, at two levels. Only the engine sees both copies, whichever nodes they came by, so it marks the one that it keeps.
The calibrator sets the feed aside if it does that while most other hearers do not. We did not put this in ingest, where a spoofer who sent each frame twice would have had every receiver quarantined.

| marked copies that set it aside | of 32 merged pairs, caught in 30 s |
| --- | --- |
| 15% | 18. Two radios share fewer messages than we had guessed. |
| **5%** | 32, each within 8 s |

No sound receiver passed 0.8% in `sick`, `everyday`, `batched` or `poor-thin`. The state is `DUPLICATE`, whose remedy is the same, and which older releases can read.

## Invented levels

Random levels differ as much within one aircraft as between two. That ratio is 0.86 or more for the simulator's liars, and at most 0.59 for its sound receivers. We meant to quarantine on it, but real receivers reach 0.96.
So above 0.85 only the levels go unused, which costs an honest receiver little: they said nothing. Five of the real recording's 33 receivers were so treated at some time, and none of the simulated sound ones.

**Limits.** A feeder that works its levels out from each claim sends what a sound radio would, for as long as the claims are true. Two radios that send neither counters nor levels send what one radio on two routes would, if they stand together. Either is one witness, and one witness confirms nothing.

Tests: test_slow_feeds.py, clocks/test_faults.py, radios/test_identity.py and radios/test_calibrator.py in tests/core/learning. The first has an expected failure for the 2 s.
