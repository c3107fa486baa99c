# Some stated figures were not measured on this code

Found by a review of the documents.

**How it showed.** Growth, the faults at peak and the longest runs of honest flight predated the last changes.

**Cause.** They take hours, or many machines.

**First pass.** The peak with no fault, detection with clocks, poisoning and the `no-clocks` case were measured again. That found [a regression](near-swapped-sites-convict.md). The README's figures on detection were measured once more at 162ca9f, with most of the cases
on the detection page. The shares moved by two points at most, except that `stalls` with useless clocks has fewer clean than on engine 2. The page names the commit of each. Pages said which figures
were of engine 2: the other physics without clocks, the plot of offsets, the cluster's faults, and growth.

**Cured for detection, the fingerprint and calibration.** `benchmarks/figures.py` measures every figure of those pages, and did so at 6063c00d. The plot of offsets, the other physics and the table of poisoning were cut.
Their benchmarks remain.

**Cured for performance.** That page names each figure's commit, and all are of engine 4. Its figures of `growth` on 6 to 24 machines were not measured again, but [moved to the journal](../growth-runs.md#what-the-manual-said-of-engine-2).

**Test.** tests/test_figures.py fails if a page says that a figure is of an earlier engine. It cannot tell whether a figure is fresh.
