# The operator where a spoofed aircraft really was got no `lost` when it faded out

**Cured.** Found by an independent check of clients' records. It may be the one `lost` of 785 that was never traced.

**Cause.** `lost` went where the aircraft's last verdict had gone. A message that one receiver hears is `insufficient_coverage`, so it has no true position, and goes only by its claim. Most flights end like that.

**Cure.** While an incident is open, a verdict that decides nothing leaves the last true place standing for `lost`.

**Test.** `test_a_suspect_that_fades_out_is_lost_also_where_it_really_is` in tests/core/engine/test_lost.py.
