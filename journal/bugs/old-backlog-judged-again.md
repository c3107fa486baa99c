# A backlog of over 15 minutes probably gave a few aircraft second, late verdicts

**Open: not confirmed, not traced, and with no test.**

In the whole `world` at e947f567 (seed 60006), two starved ingest nodes still had backlogs from [a cut of ten minutes](../where-the-time-goes.md#the-third-table-at-e947f567) when the load ended.
The benchmark's clients had left by then, having seen no wrong answer in 457,000 timed messages. So we let the backlogs drain, and exported every verdict issued meanwhile.

There were 195. One was of the load's last second. The other 194 were of 17 aircraft in 30,000, none of them timed:

- Each aircraft had one burst of 6 to 19 late verdicts, whose messages span at most 10 s. The bursts are spread over the cut, from 140 to 570 s into it.
- Those that we read were issued 950 to 1,100 s after their messages, with no `after_seq`. That is within [the half hour](long-cut-judges-twice.md) for which the engine should know them.
- By the simulator, each was in mid-flight and honest at the time. Two had been spoofed minutes before.

Some of these verdicts name five receptions from one log, so many receivers heard those messages through other nodes too. They should have been judged in the cut, which makes these second verdicts.
Otherwise they are first ones, 16 minutes late. We could not tell: `export verdicts` for one aircraft and 20 s of the cut had not finished after 55 s, on four machines, which is a fault of its own.

To try next: the stages of tests/core/engine/test_long_cuts.py with many aircraft, live traffic that stops before the backlog ends, and a takeover. The bound of 10 s should point to the cause.
