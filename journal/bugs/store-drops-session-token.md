# A temporary key was refused as unknown

Found by an independent test, from reports of other projects' users.

**Cause.** `AWS_SESSION_TOKEN` was not read, so the store answered 403.

**Fix.** `backup` and `restore` send it. The registry never holds one, since the archive must outlast it, and `object-store` says so when the store refuses.
`AWS_DEFAULT_REGION` is read too. The client's other variables no longer change how one machine addresses the store.

**Test.** tests/history/archive/test_s3.py.
