# Two clusters that began together could pick one block of ports

Found by a failure in CI: a test could not bind the port that it had just picked.

**Cause.** A block counted as free until it was bound, which can be seconds after it is picked.

**Fix.** A process now claims its last two blocks by the name of an abstract socket, which ends with it. A stopped cluster's block can still be picked by another.

**Test.** The last of tests/cluster/test_old_folders.py.
