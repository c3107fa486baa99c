# Two nodes deposed each other for ever over one long piece of work

**Cured.** Found by an independent test of limits. After one burst for one address, a shard had 27 takeovers at the same entry in 400 s, and no verdict. A pulsing jammer did the same to the dispatcher.

**Cause.** A busy writer passed for a slow or dead one, its successor met the same input, and their patience had a ceiling.

**Cure.** A node that was deposed at work [gives its successor longer](../takeovers-that-progress.md), with no ceiling, and successors take less.

**Tests.** `test_any_work_that_ends_is_committed` in tests/storage/log/test_duty.py, and tests/live/scoring/test_progress.py.
