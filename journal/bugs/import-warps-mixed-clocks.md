# `import beast` warps time when GPS clocks and counters are mixed

Fixed. An independent test of the importers found it.

**Promise.** Captures that share ten messages are merged.

**Trigger.** Of four captures of 60 s, one is a Radarcape's, and the others have 12 MHz counters.

**Got.** Without `--gps-clock` it is refused, as sharing "under 10 messages", which is false. With it, the import succeeds, and the 60 s become 0.8 to 1.2 s
in four worlds. Eight Radarcapes' captures of 200 s without the option also succeeded, with frames up to 8,843 s out, and `score` could check nothing.

**Cause.** The option covers every capture, and nothing checks it against the timestamps, as a live feed's `could_be_gps` does. A counter read as GPS time runs
about 85 times too slowly. That shrinks every disagreement to under the 0.5 s that `_borne_out` allows.

**Control.** Four captures with counters merge into 60 s.

**Fix.** Each capture's first megabyte decides its kind of clock. It is a counter if over 1% of its timestamps are impossible as GPS times, as 7% of a counter's are.
It is GPS time if 200 or more are possible and their upper bits turn over three times, which takes a counter three minutes. Only otherwise does `--gps-clock` count.

**Limit.** So with that option, a counter that shows under 84 s in its first megabyte is still taken for GPS time, as the option says: a Radarcape writes the same bytes in under a second. Beside a true one, its pace shows, and the import is refused.

**Test.** `test_each_capture_shows_its_own_kind_of_clock` and `test_a_short_counter_that_is_taken_for_gps_time_is_refused`, in tests/offline/importers/test_import.py.
