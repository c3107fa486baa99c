# A spoof to another continent was said to be 1,200 km less far out than it was

Found by an independent test from other projects' bug reports. Aircraft over Europe were sent to Lima, and their alerts gave 9,539 km for 10,755.

**Cause.** The engine works in straight lines through the Earth, and published them as they were.

**Fix.** Every offset, and the radius that must hold both sides of a leap, comes from `judging/distances.py`, which measures along the ground.

Test: the last of tests/core/engine/test_true_position.py.
