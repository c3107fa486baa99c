# A spoof that takes two looks gets two incidents, or is cut short

**Open.** Found by an independent check of clients' records. In our own sweep, 11 of 300 flights had a spoof that ended with its look, up to 24 s early.

**Cause.** A look covers 150 s, so an episode seems to end where the look does. The next look finds the rest, but its incident may have closed by then.

**Next.** The same correction as for [a hidden end](backlog-spoof-cut-short.md).

**Test,** expected to fail: `test_a_spoof_that_takes_two_looks_has_one_incident_with_its_whole_times` in tests/core/engine/test_hidden_episodes.py.
