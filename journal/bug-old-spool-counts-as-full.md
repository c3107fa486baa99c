# An empty spool of 4e097ac counts as full

Open. Rank 2: frames are dropped with an error in the log, but only after an upgrade of the feeder. Found by an independent
test of the fixes to the feeder.

- **Promise:** `skywatch feed` keeps each frame until it is recorded, and drops new ones only when its spool is full.
- **Trigger:** a feeder of 4e097ac once filled its spool, which has since been sent. The feeder is upgraded while no node
  answers, as during the cluster's own upgrade.
- **Expected:** all 1,202 frames, which are 30 kB for a spool of 1 MB, are recorded.
- **Got:** "the spool is full", and all that was heard until a node answered is lost: about half.
- **Cause:** `FirstSpool` (`skywatch_feed/first_spool.py`) takes `bytes` from the size of the SQLite file, which never shrinks
  and includes its pages' slack. It is found to be empty only in `Spool.after`, which needs a connection. By the same code, an
  old spool that really is full gives no room back until its last piece is recorded, so new frames are dropped all through its
  draining. 4e097ac counted the pieces' own bytes, and freed them at each Ack.
- **Runs:** it showed in both runs. The control, in which the file never grew, lost nothing.
- **Script:** `tests/finds/feeders/old-spool-counts-as-full.py`
