# Of two backups to one store that overlapped, the older replaced the newer

Found by an independent test of backups.

**How it showed.** One run's line stalled while a second ran through. Both exited 0. The restore had 0 of 3 alerts, and a revoked token worked.

**Cause.** A run numbered its version of the logs only when it sent them, above whatever was there, and then deleted all below.

**Fix.** A run claims its number, by writing a small object, before it looks at the cluster. Whatever outranks it was therefore copied after it began, even if either is killed at any request.
A run also fails if another has finished since it fetched the logs, as that one may be sealed to another key. A restore that is overtaken reads the newer version, where it used to report damage.

**Not chosen.** Checking only at the end leaves a gap before the manifest arrives. Conditional writes are missing from many stores. How far the logs reach is no total order.

**Cost.** Of two runs that overlap, one fails. A run of an earlier release claims nothing, so it can still undo another.

**Twins.** Two first runs with one `--key` could each write it; that is now under a lock. A killed run's copy of the logs stayed in the cluster's folder; the next run clears it away.

**Tests.** tests/history/archive/test_backup_places.py stalls a run at every request.
