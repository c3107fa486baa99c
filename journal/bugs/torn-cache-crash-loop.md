# An empty file in the compile cache crashed a node for ever

Found by an independent test of storage faults.

**How it showed.** `EOFError` at every start, after a power cut.

**Cause.** Numba unpickles its cache with no check. A flipped bit would be worse: the files hold machine code.

**Fix.** Each file ends with a CRC-32, and one that fails it or cannot be read is a miss. A cache that cannot
be written no longer stops a node either. Catching errors on load would have cured the crash, but not the
flipped bit.

**A whole file of the wrong code.** A start once crashed with "can't unbox array from PyObject", which no torn file explains. A review of Numba's cache found what can.
It writes its index before the code, with no lock, and numbers the code's files from 1 again for each source. So a start that is killed between the two, or finds the disk full, leaves the new
index naming the earlier release's code. Two starts at once can do the same with two signatures. Staged, both gave wrong answers with no error.
The checksum now covers the source's stamp, and the code names its signature. That one crash's files were not kept, so we cannot prove that this was its cause.

**Test.** tests/base/test_jit.py.
