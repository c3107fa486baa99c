# A newcomer was told that its clock was unsteady after a restart

Found by an independent test of the pages in a browser.

**How it showed.** Once, a sound receiver's stamps "fit no steady clock".

**Cause.** An audition fits one clock to the last minute, and a restart of the counter or of the island's time puts a step in that. We did not see the original case again, so this is the likely cause and not a traced one.

**Fix.** If the minute does not fit and either half of it does, the finding is `too_few`, which neither passes nor fails.

**Tests.** `test_one_restart_is_not_called_an_unsteady_clock` in tests/core/learning/test_probation.py.
