# `lost` came early after an upgrade

**Found by** the fault test of an upgrade: one `lost` came 9.91 s after its aircraft's last message was first seen, against a promise of 10 s.

**Cause.** An engine that takes up another's ticks has only their verdicts. It counted silence from a verdict's `time`, which is earlier than the message was first seen. It shows only for an aircraft that falls silent just at the upgrade.

**Fix.** Count from when the verdict was issued, which is after the message was first seen, but from no later than 1.5 s after its `time`.

**Options.** The issue time alone would break the 12 s of "lost is told" after a backlog. Storing the first sight in each verdict would be exact, but the released engines' verdicts lack it. Neither was measured.

**Cost.** Such a `lost` comes up to 1.5 s later. One whose message took over 1.5 s to arrive can still come early.
