# `rescore` called real incidents `gone`, where a segment had been given up

Found by an independent test of the administrator's tools. It exited 0, and listed six confirmed incidents as gone.

**Cause.** It refused only a period from before the retention's edge. A part that is missing for any other reason read as no traffic.

**Fix.** It asks of each stretch of ticks what `replay` asks: whether anything that they need is thinned. That also covers a restored archive with thinned segments after whole ones.

**Test.** `test_status_backups_and_the_retention_carry_on` in tests/history/archive/test_giving_up.py.
