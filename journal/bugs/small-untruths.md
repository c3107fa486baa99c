# Small false statements in the console

Found by an independent test of the console in a browser.

**How it showed.** "Rules out 0.4 km" for 0.44; "Delayed by 0 s"; "the sky is empty" after storage froze; "No
gateway is answering" for a token cut short; "Not saved" with no name; no altitude once closed; a map left
zoomed on an old aircraft.

**Cause.** Each was its own.

**Fix.** A resolution is rounded up, the wordings say only what is known, `worst` has the altitude, and the
map goes back when a page is left.

**The engine's figure.** A 3.0 km spoof of altitude read "Out by 3.6 km or more". We did not have that scene, but in ours 6 km read as up to 11.3.
The alert gave a straight-line estimate, though a range grows as the square of the height. It now gives a lower bound, less two sigmas and the weather: 1.5 to 4.3 km there.
See `test_no_alert_overstates_the_error` in tests/core/engine/test_false_altitudes.py.

**Test.** tests/live/console/test_truth.py, for the rounding, the delay, the token and the mark. The others
have no test.
