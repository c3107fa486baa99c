# A machine that was paused until it was healed lost all that its feeders sent meanwhile

Cured. Found by an independent test of data centres. A machine was paused for 50 s, and healed after 10. Its kernel had taken 4,099 receptions, which were never recorded, and `status` passed.

**Cause.** A stand-in had taken the log, so the woken node's first append raised `Fenced`. Its jobs were one TaskGroup, which cancels them all at the first error.
The orderly stop needs those jobs, so it was skipped. Any other error did the same, also in the middle of a stop.

**Cure.** A job's failure now only begins the orderly stop, and the other jobs go on. The node sends its feeders away, reads them to the end, and holds it all on its disk, from where its next start records it.
It does not end while its memory has the only copy, unless SIGTERM sets a limit. A failed reader is started once more. If it fails again the sockets are reset, as in a crash.

The same test then lost nothing. We also listed [every place where the intake gives something up](../giving-up-in-the-intake.md).

**Cost.** A restart after an error takes as long as a stop: about a second, or 4 s with a feeder that never reads.

Tests: tests/live/ingest/test_failures.py.
