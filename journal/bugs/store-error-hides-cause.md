# A store with an untrusted certificate gave only "error sending request"

An independent test of stores found it.

**Cause.** The library puts the reason for a failed connection only in its debugging text, which we cut off.

**Fix.** The error takes the innermost reason from that text. For a certificate it says how to trust an authority.

**Test.** `test_a_request_with_no_answer_names_its_cause` in tests/history/archive/test_s3.py.
