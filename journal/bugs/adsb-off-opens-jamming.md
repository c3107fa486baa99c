# A formation that switched ADS-B off was announced as jamming

Found by an independent test of what happens in real airspace. Four aircraft, 400 m apart, stopped all ADS-B within 6 s, and still answered radars.

**Cause.** They were listed as having no fix, and taken for four independent losses in a circle too small to hold anyone else.

**Fix.** A listing says whether ADS-B is off. Such an aircraft is no evidence, and has a spell only inside an event that others opened. Aircraft within 2.5 km of each other count as one, whatever they lose.

**Tests.** The two of formations in tests/live/delivery/test_sources.py.
