# A height of 1,200 was saved as 1.2 m

Found by an independent test of the pages in a browser.

**How it showed.** "1,200" was saved as 1.2 m. "350 ft" was refused in words that invited deleting the unit.

**Cause.** A height was read like a latitude, with a decimal comma.

**Fix.** A height that can be read in two ways is refused, with both readings. One that names feet is converted. Welcome repeats the site.

**Test.** `test_a_height_is_saved_as_it_was_meant` in tests/live/console/test_joining.py.
