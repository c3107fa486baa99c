# Beside a lost data centre, one starved ingest node made everybody `delayed`

**Cured** in simulation. Found by [the fourth run of the whole `world`](../where-the-time-goes.md), where one survivor's host stole half of its time. Verdicts waited up to 244 s, and shards stayed 4 s behind for 25 s at a time.

**Cause.** The node's own lateness shrank the pace of its backlog, which so lasted ten minutes. And a shard that had been paused went on waiting for that node's log.

**Cure.** [A starved survivor](../a-starved-survivor.md) has the four changes, and what is left.

**Test.** tests/live/scoring/test_starving.py.
