# The jammed flights that 0.5 saved are served as spells that never happened

**Open.** An independent test of upgrades found it. Of 36 such spells, 12 held 20 or more clean verdicts, and 14 ended as `unheard` though clean verdicts followed.

**Cause.** 0.5 saved one flight for all of an aircraft's losses in an event, and not whether it recovered. `migrations/spells.py` makes one spell of that.

**Next.** The alert log cannot tell more. Either mark such spells as rough and keep them out of the month's minutes, or make them again from the archive's listings with [the rule for spells](../one-rule-for-spells.md). Nobody has tried either yet.

**Test.** tests/live/delivery/test_open_spells.py has the expected failure.
