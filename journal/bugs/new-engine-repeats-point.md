# A change of engine repeated a track point

Found by the fault rig's check of track points, in a rolling upgrade.

**How it showed.** One point came twice, with the same `time` and 2 m apart. The second was issued 0.2 s after a scorer with another engine took over.

**Likely cause.** That scorer's own state does not say which points the old writer had committed. Not confirmed.

**To try.** Take each aircraft's last point from the committed ticks. No cure has been tried.

**Test.** "a track point comes once" is an expected failure in the schedules that upgrade, where it shows only now and then. It gates all others.
