# In a regional drag at a cold start, some aircraft are `clean` just beyond their resolution

**Open.** Found by `python -m benchmarks.unkind cold-drags --seed 190000`, at 2c769b21. Over all its worlds it is 1 spoofed message in 20,000, which is far inside the promised odds. But nearly all are in two coasts, where it is more than the promised 1 aircraft in 20.

| seed | spoofed aircraft | that were ever so; in d751e578 | messages | median error; resolution, km |
| --- | --- | --- | --- | --- |
| 190016 | 53 | 4; 0 | 81 | 1.2; 1.1 |
| 190130 | 83 | 9; 0 | 201 | 1.7; 1.6 |

It was already so at dfd310e3. The cause is not traced. Our guess is that the dragged aircraft [teach the clocks their offset](late-district-believes-offset.md), and that the offset which they could hide is stated a tenth too small.

Test, expected to fail: `test_a_coast_that_is_dragged_from_the_start_is_never_clean_beyond_its_resolution`, in tests/core/engine/test_open_bugs.py.
