# A jammed aircraft's last tracked place was drawn as current

Found by an independent test of the pages in a browser.

**How it showed.** An aircraft that had left the region stayed a bright ring for 283 s, 64 km from the truth, and was counted "in this region now". Its page gave another place.

**Cause.** The last track point had no age limit, and the ring faded by the age of the listing, which is renewed while the aircraft is heard.

**Fix.** A point stands for 10 s. A ring fades by the age of its place. Untracked aircraft are listed apart, with the age of their last fix, and drawn faintly where their page says that was.
Fading the last point instead would be nearer the truth, but a console that opened later could not show it.

**Test.** The first in tests/live/console/test_ages.py.
