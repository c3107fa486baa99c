# A version 0 transponder's type code 29 was read as a NACp

Found by an independent test of what controllers see. An aircraft with a sound fix got a `degraded` spell that never ended, as its next waypoint came up.

**Cause.** In version 0, type code 29 is trajectory intent. `grade_of_nacp` took it for version 2's target state, since it sees one frame at a time.

**Fix.** Intake keeps the version from each aircraft's last status, and a type 29 gives a NACp only from version 2. Keeping it in the tracker was the first idea, but few statuses are passed on.
Such a frame is still recorded while its aircraft gives no position, so it is marked. Without the mark, gaps of 3 s at the edge of coverage would give the same false spell.

**Cost.** A target state counts only once a node has heard that aircraft's status, which comes every 2.5 s.

**Test.** `test_type_code_29_from_a_transponder_of_version_0_is_no_nacp` in tests/core/engine/test_degraded.py. The falls by target state there now begin with a status, as a real transponder's do.

**Version 1's target state is not read,** so such an aircraft's fall waits for its next operational status, up to 2.5 s. Its subtype is one that a version 0 intent can also have, so reading it must wait for the same cure.
