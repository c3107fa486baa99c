# A store with no bulk delete failed every backup but the first

Found by an independent test, from reports of other projects' users.

**Cause.** The client sent even one key as `POST ?delete`, which such a store answers with 400. `object-store` failed too.

**Fix.** Each object gets a plain DELETE, which costs a request a file. It was tried on a mock and on SeaweedFS only.

**Test.** tests/history/archive/test_s3.py.
