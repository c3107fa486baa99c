# A version 0 transponder's type code 29 is read as a NACp

**Open.** An independent test of what controllers see found it. An aircraft with a sound fix got a `degraded` spell that never ended, as its next waypoint came up.

**Cause.** In version 0, type code 29 is trajectory intent. `grade_of_nacp` (`core/intake/frames.py`) takes it for version 2's target state, since it sees one frame at a time.

**Next.** Keep each aircraft's version in the tracker, and believe a target state only after a status of version 2. Intake passes on only the frames that give a NACp, so it would have to pass on some statuses of version 0 too. Nobody has tried it yet.

**Test.** tests/live/delivery/test_open_spells.py has the expected failure.
