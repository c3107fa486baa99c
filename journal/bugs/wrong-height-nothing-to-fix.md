# A height that was kilometres out got "There is nothing to fix"

Found by an independent test of the pages in a browser.

**How it showed.** Heights 826 to 3,649 m too high, as feet give, were never mentioned. One receiver was told to correct its position, and then that it moved. Accept the surveyed site discarded a height just typed.

**Cause.** An audition took the listed height as given. After probation the survey corrected it, but only a move along the ground was told.

**Fix.** An audition fits once more with the height free. A height that is over 500 m and three sigmas out is named in `fix`, as is one that the survey has moved by 500 m.
It does not hold up probation. The advice on a misplaced, rough or moving site names the height too. Accept saves the form as it stands.

**Measured,** after 300 s in three worlds of 100 receivers and 250 aircraft (seeds 1000 to 1002), with heights 800, 1,800 or 3,600 m out:

| | wrong heights told | right heights called wrong |
| --- | --- | --- |
| on probation, in one audition | 15 of 36 | 0 of 39 |
| past it | 24 of 27 | 0 of 198 |

Where no aircraft passes steeply overhead, a minute cannot show the height, and a later test met one that was 1,644 m out under "There is nothing to fix". So the page no longer says that: it says that no fault was found, gives the height, and asks its owner to check it. The three missed past probation were 800 m out.

**Cost.** Three fits in an audition, where there were two.

**Tests.** `test_a_height_in_feet_is_told_on_probation_and_after_it` in tests/core/learning/test_probation.py, and the first in tests/live/console/test_volunteers.py.
