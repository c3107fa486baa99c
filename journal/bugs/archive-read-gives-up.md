# Commands gave up on archivers that were only slow

Found in [large runs with faults](uneven-feeders-lose-frames.md).

**How it showed.** An export and two replays said that no archiver had a sound copy of a segment, and worked minutes later.

**Cause.** Each holder was asked once, and had 2 s for its first chunk. That is read from the code: those runs were not repeated.

**Fix.** `export`, `replay` and `backup` ask again, with 10 s for a chunk, until an archiver answers or has been silent for a minute. One that says it lacks the segment is not asked again. The minute is the archiver's, not the segment's,
so a dead machine is waited for once. Gateways and archivers do not wait, since their callers try again, and playback can often use the log at once.

**Cost.** If a segment really is out of reach and an archiver is down, a command takes a minute or so longer.

**Test.** `test_a_command_waits_a_minute_for_archivers_that_are_silent` in tests/history/archive/test_backing_up.py.
