# `import beast` misdated captures that did not start and stop together

An independent test of the importers found it.

**How it showed.** Twelve captures of 200 s, of which six began 100 s after the others, under 20 aircraft that also sent velocities. The import
reported success, and a quarter of the frames were up to 101 s out. `score` then gave 3,280 of 11,768 messages a late verdict. Two cuts of the Helsinki
capture, overlaid to about eight times its traffic, were up to 143 s out in two of three trials.

**Cause.** Bytes that occur once in each of two captures were taken for one message. Velocities and status messages recur, so some such pairs are
two sendings. Beyond the overlap there are only such pairs, so they won the median of nine, and shifted all the rest of the capture.

| option | outcome |
| --- | --- |
| Pair only position messages | Not tried. It would refuse quiet captures that merge today, and a spoofer's replay would still shift a capture. |
| Keep a pair only if most of the nine around it agree within 0.5 s | Kept. It removes scattered pairs, so captures that never overlapped are refused. |
| Of those, keep the longest run over which time never goes back | Kept. A replayed track agrees with itself, but not with the overlap before it. |

The same captures now have every frame within 2 s, and no late verdict.

A replay that was longer than the overlap still won, and we wrongly thought that nothing told the two apart. But the overlap has every aircraft in view, and a replay seldom does. We let the run with the most aircraft win.
An independent test of that fix replayed 5 s of eight aircraft under a sky of three, and 1,111 of 3,265 frames were 200 s out, with exit 0.

Next the longest run also had to have twice the aircraft of any other. A replay that was both longer and of twice the aircraft still won.

**The rule now.** Any second run is refused, since the same bytes could be either run's overlap. The cost is that captures of a replay attack must be imported one at a time.

**Tests.** In tests/offline/importers/test_import.py, `test_bytes_that_recur_after_another_capture_ended_do_not_move_a_capture` and
`test_captures_that_share_only_recurring_bytes_are_refused`. `test_a_replay_that_could_be_the_overlap_is_refused` and the two after it hold the rule.
