# `--set` ignored a misspelled name inside JSON

We met it ourselves: two worlds that should have differed gave the same figures.

**Cause.** Only the scenario's own names were checked, and msgspec passes over any that a nested dataclass lacks.

**Fix.** Every name that was given must be in the scenario that results.

Test: the refused changes in tests/testbed/simulator/test_simulation.py.
