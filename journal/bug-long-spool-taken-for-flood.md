# A long spool that is dated before its feed's last frame is taken for a flood

Open. Rank 1: recorded messages of an honest receiver get no verdict. Found by an independent test of the fixes to the feeder.

- **Promise:** a spool of `skywatch feed` passes the limits on floods at any length, and every recorded message gets a verdict.
- **Trigger:** a spool of 50 minutes, of 8 aircraft, and either of these:
  - The computer was off for two hours and has no clock of its own. NTP sets it just after the spool has begun to drain.
  - The receiver's other connection, which is plain Beast, was on that node and has ended, so the spool gets its feed.
- **Expected:** a verdict for each of 48,000 messages.
- **Got:** 960 have none after the first trigger, and 16,000 after the second. All are in the export.
- **Cause:** `admit_copy` and `admit_address` (`core/intake/floods.py`) charge a frame to `max(time, view.metered)`. Once the feed
  has a later time, none passes for the rest of the spool. It gets only what is saved up: 4,000 copies of an address, which is 33
  minutes of one aircraft, and by the same code 4,000 addresses and ten minutes' credit. In the first trigger `Clock.age_s`
  (`skywatch_feed/moments.py`) works out the gap across the reboot for each piece afresh, so the step dates all that is still
  unsent two hours before what has gone.
- **Runs:** both triggers showed in both runs. The control left no message unjudged.
- **Script:** `tests/finds/feeders/long-spool-taken-for-flood.py`
