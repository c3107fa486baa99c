# One early timestamp cost a receiver its clock

Found by an independent test of [the handling of steps](../order-by-proof.md), which made it worse. With 1% of frames stamped 1 s early, two worlds' `clean` verdicts fell from 8,374 and 7,778 to 4,205 and 2,823.

**Cause.** One copy that broke a tie, and had moved against its own arrivals, was a step. Intake was blamed at first.

**Fix.** That takes two such copies in a row. The worlds have 8,368 and 7,778.

Test: `test_one_early_stamp_is_no_step` in tests/core/learning/radios/test_zeros.py.
