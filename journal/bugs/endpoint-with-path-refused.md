# A store whose address has a path was refused with "give --endpoint"

Found by an independent test, from reports of other projects' users.

**Cause.** The option's pattern allowed only a host and a port.

**Fix.** It takes a plain path too, and otherwise says what an address may hold.

**Test.** tests/history/archive/test_s3.py.
