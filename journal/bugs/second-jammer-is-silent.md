# A second jammer was hidden by the first one's mark

Found by an independent test of the console. A jam was dismissed, and a second jammer came on 300 km away, with clean traffic between. It merged into the dismissed event, with no alarm and one NOTAM for both.
A jam that stopped for 66 s and struck again was silent too.

**Cause.** Events merged when their circles came within 100 km, whatever flew between. Only the start of spoofing lapsed a mark.

**Fix.** [Events were rebuilt on spells](../spells-and-events.md). Clean traffic parts two sources, and a mark lapses when its event resumes, doubles or moves.

**Tests.** The first four in tests/live/delivery/test_sources.py.
