# With no counters, a first repeat can take over the verdict of the sending before

Open. Found by an independent check of fee151d. It breaks the exact rule on order, and the promise that a verdict names its own message's copies.

An aircraft sends equal bytes at 6.0 and 7.0 s, and others at 6.5 s. No receiver has a counter, and nothing fails. The verdict with `seq` 10 names only copies
from 7.0 s, and `seq` 11 is the message from 6.5 s. No verdict names the copies from 6.0 s. Every case was 6 to 8 s after feeding began.

**Likely cause,** from reading the code. The first copies came while their feeds' delays were unknown. A copy of the repeat then joins from a feed whose delay has just been
learned, so `dating.date` ranks it first and the message takes its time. `attribution.vet` makes it the anchor, and leaves the true copies unnamed.

`tests/finds/record/first-repeat-takes-verdict.py` showed 1 and 3 in 18,534 messages. On dc5d1df it showed 18, and 44 verdicts that mixed sendings.
A run with 1,500 aircraft for 12 s showed none, so the script can miss it.
With `--control`, which sends no repeats, it showed none.
