# A dragged aircraft was struck outside its spell's radius

Found by `benchmarks/interference.py`, in which 40% of spoofed spells lay outside their 95% radius.

**Cause.** A spell's place is where the aircraft was at its first false message that is known. A drag shows only once it has grown, which at 40 m/s was a median of 11 s after it began, and up to 91 s. In 19 worlds, 3 of 25 drags were inside, against 265 of 273 jumps and freezes.

**Fix.** Where an incident opens with no leap, its spell keeps the time for which its offset would have had to grow at 10 m/s, up to two minutes. The published radius allows for that flight. Events still use the sharper place, since their victims err alike.

**Not chosen.** The rate could be measured from later alerts. But the first version of a spell is saved before any has come, and a drag need not be steady.

**Cost.** Such a spell's radius is about 20 km, where it was 3. So is that of a jump that only arrival times showed, which was 8 of those 273.

**Test.** `test_a_spoof_that_crept_on_unseen_has_a_radius_that_holds_its_start` in tests/live/delivery/test_spells.py.
