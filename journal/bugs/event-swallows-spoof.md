# A new spoof vanished under an acknowledged event

Found by an independent test of the console in a browser.

**How it showed.** 25 s after a jam ended, an aircraft there was spoofed to another place. It had no card, and
was listed as sent to a point 750 km from its claim.

**Cause.** Any incident within 200 km of eight of an event's aircraft joined it. Alerts come once a minute, so
the jam still looked alive. The console also dropped an ended event's members from its strip.

**Fix.** Being surrounded counts only where a sign could not have shown: the claim is decoded, the neighbours
share no one place, and either all began small, or none did and this offset is not sharp. The strip lists
every unmarked incident, whatever its event.

**Cost.** `benchmarks/area_events.py` on seed 4242, 300 s each: five kinds of jamming kept all their 272 to 279
incidents in one event under both rules, two of them with useless clocks. A drag-off kept 255 of 256, where it had
kept all.

**A test changed.** One had a sharply placed, unrelated spoof join a burst, which is this bug. Its newcomer
now has no true position.

**Open**, with a test that is expected to fail. A small spoof just after a jam of drag-offs still joins it, as does one with no clocks after a jam
by one offset. It is named on the card, and alarms under a marked event only if it [strays](acknowledged-jam-alarms.md).

**Test.** `test_a_new_spoof_where_a_jam_was_acknowledged_has_its_own_card` in
tests/live/console/test_truth.py. The rule is in tests/live/delivery/test_area_events.py.
