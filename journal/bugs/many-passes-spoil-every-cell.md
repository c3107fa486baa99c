# One busy cell could make every cell of a region seem open

**Found** as a warning of NumPy's in a learner's log, 11 s after a repair in the whole `world`. 0.6 has it too.

**Cause.** A cell's passes are bounded only when the model is published. With 75 heard and 75 missed between two versions, the chance of each of its states rounded to 0 in single precision.
The NaN that followed reached the guess that all receivers share, and NaN is graded highest. So for one version every cell of every receiver in the region was 98% sure to be heard, and silence counted against any aircraft.
That run had no false incident, since its receivers have clocks. We did not measure what it does to a network without them.

**Fix.** A cell's chances are scaled up together if they would be too small. All others keep their bits.

**Test.** `test_a_cell_with_very_many_passes_leaves_other_receivers_as_they_were` in tests/core/learning/cells/test_learner.py.
