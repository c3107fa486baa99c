# `credentials rotate` in a copy of a folder stopped half way, with every old key working

Found by an independent test of access.

**How it showed.** Run beside the authority's key, in the folders that `init` wrote, it failed after the passwords had changed. All three old keys still opened the
members' port, and `status` said nothing.

**Cause.** The command's own connections use its folder's credentials, and only a folder that is served gets the new ones. And a rotation lived only in the command's memory.

**Cure.** `rotate` and `authority` refuse a folder that no supervisor holds, before anything changes. We could have given the command a key of its own, but that is one more
credential to revoke. The layout now names an unfinished rotation, and `status` has an alarm for it, and for the two keys that an earlier release leaves.

**Twins.** The failure printed hundreds of log lines on standard output, where `token > FILE` would have saved them. Every command now logs to standard error.
After `credentials authority`, a `rotate` with no `--authority` found the old key and dropped the new authority. That is refused.

**Cost.** The authority's key must be brought to a machine for the rotation.

**Test.** `tests/cluster/test_interrupted_rotation.py`.
