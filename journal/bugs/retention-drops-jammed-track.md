# The retention deleted an open incident's track while the aircraft had no fix

Found by an independent test of the retention.

**How it showed.** Three spoofed aircraft lost their fix, and were tracked on under their incidents. Two days later 181 of 942 such points were gone.

**Cause.** The aircraft to keep were those that a verdict put in an incident. With no fix there are no verdicts.

**Fix.** The thinner also keeps every aircraft that a track point puts in an incident, or that has an alert, within two minutes of the segment. It reads both when it thins, so segments that are already written are covered. The aircraft's frames with no position stay with it.

**Not chosen.** Counting points in the manifest's `suspects` would cover only new segments. Finding every open incident would mean reading the alert log from its start.

**Cost.** Thinning reads the track files of about nine segments.

**Test.** `test_an_incident_with_no_verdicts_keeps_its_track` in tests/history/archive/test_retention.py.
