# A slow store could never take a large file

Suspected by an independent reading of the code, and shown against a mock.

**Cause.** A whole request had 60 s, so a backup's piece of 32 MiB needed 4.5 Mbit/s. Three answers of `SlowDown` in a row also ended a command.

**Fix.** A read fails only after 60 s of silence. Nothing comes back while a file is sent, so that gets 1, 4, 16 and then 64 minutes, for as long as the store answers a listing. A store that asks to slow down is given about 30 s.

**Not chosen.** A limit by the file's size would wait half an hour for a dead store. Multipart uploads leave hidden parts behind a killed run.

**Twin.** A silent store was asked before an archiver that held a segment out of turn, as after a restore, and cost a minute for each file. Every answering archiver is now asked first, which adds a request to each of them for a segment that only the store has.

**Tests.** tests/history/archive/test_s3.py, and `test_the_store_is_not_waited_for_while_a_machine_has_the_segment` in test_object_store.py.
