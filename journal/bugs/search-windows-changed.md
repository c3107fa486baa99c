# Searches by `since` and `until` changed their meaning in 0.6, with no upgrade step

**Cured.** Found by an independent test of upgrades. That also found that `export receptions` gained two columns that no document named, and two of `export verdicts` were put in the middle.

**Cause.** The changelog was written from the features, and not from a comparison of answers.

**Cure.** 0.6's table has both steps, and the manual names the columns. Changing either back would break the programs of 0.6.

**Test.** None: it is a change of the documents.
