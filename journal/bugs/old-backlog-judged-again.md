# A backlog from before a counter restarted gave a few aircraft second, late verdicts

**Cured in a staged scene.** The whole `world` has not been run since.

In the whole `world` at e947f567 (seed 60006), two starved ingest nodes still had backlogs from [a cut of ten minutes](../where-the-time-goes.md#the-third-table-at-e947f567) when the load ended.
The benchmark's clients had left by then, having seen no wrong answer in 457,000 timed messages. So we let the backlogs drain, and exported every verdict issued meanwhile.

There were 195. One was of the load's last second. The other 194 were of 17 aircraft in 30,000, none of them timed:

- Each aircraft had one burst of 6 to 19 late verdicts, whose messages span at most 10 s. The bursts are spread over the cut, from 140 to 570 s into it.
- Those that we read were issued 950 to 1,100 s after their messages, with no `after_seq`. That is within [the half hour](long-cut-judges-twice.md) for which the engine should know them.
- By the simulator, each was in mid-flight and honest at the time. Two had been spoofed minutes before.

Some of these verdicts name five receptions from one log, so many receivers heard those messages through other nodes too. They should have been judged in the cut, which makes these second verdicts.
Otherwise they are first ones, 16 minutes late. We could not tell: `export verdicts` for one aircraft and 20 s of the cut had not finished after 55 s, on four machines, which is a fault of its own.

**Cause.** The bound of 10 s pointed to it, and so did two pairs of aircraft that had the same span. `is_forgotten_lap` took a copy for a later sending if its counter read up to 10 s more than the same receiver's copy of the aircraft's last message.
A counter that has restarted comes to read again what it read before. Once the aircraft has gone, its last message stays, so all of that receiver's backlog from those 10 s passed for a new lap. It needs no long cut.

**Wrong guesses.** We first suspected the trimming of history, the simulator's bad fixes and a counter's wrapping. We did not keep that run's counters, so the match is by its symptoms.

**Cure.** A copy that arrived over 10 s before the last message cannot be of a later sending. The engine's digests are unchanged, and so is every count that we compared in 600 worlds of mixed faults.

**What is left.** A paused node reads its copies late, so for those the rule still rests on the counter alone. That was not staged. The slow export is not traced.

Test: `test_nor_does_a_counter_that_has_restarted_and_since_come_to_read_what_it_read_then`, in tests/core/engine/test_long_cuts.py. It fails without the cure.
