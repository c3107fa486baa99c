# A corrected second try at joining kept the first site

Found by an independent test of the pages in a browser.

**How it showed.** Join with 11, 47, lose the answer, correct it to 47, 11 and join again. The site stayed 11, 47.

**Cause.** A repeated `request` changes nothing, by design. A first fix only said so on Welcome.

**Fix.** The page sends the corrected site with the key that it has just been given. Letting the join itself move the site would allow a late first try to move it back.

**Test.** `test_a_corrected_second_try_saves_the_corrected_site` in tests/live/console/test_joining.py.
