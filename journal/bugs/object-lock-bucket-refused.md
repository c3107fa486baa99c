# No upload could go to a bucket with Object Lock

An independent test of stores found it. Such a bucket refuses an upload that has no checksum.

| option | outcome |
| --- | --- |
| The library's `checksum_algorithm`, which sends `x-amz-checksum-sha256` | Not taken. A store that does not know the header may refuse it, and it worked before. |
| That, and go without where it is refused | Not taken. It means detecting each store's refusal, and remembering it. |
| `Content-MD5`, which S3 has always had | Taken. The library sets headers only for a whole client, so each upload makes one. That costs 9 ms and a new connection, for files of megabytes. |

It was tried on a mock with that one rule and on SeaweedFS, and not on a real bucket with a lock.

**Test.** `test_an_upload_has_the_one_checksum_that_every_store_takes` in tests/history/archive/test_s3.py.
