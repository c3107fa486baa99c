# Some stated figures were not measured on this code

Found by a review of the documents.

**How it showed.** Growth, the faults at peak and the longest runs of honest flight predated the last changes.

**Cause.** They take hours, or many machines.

**Open.** The peak with no fault, detection with clocks, poisoning and the `no-clocks` case are measured again. That found [a regression](near-swapped-sites-convict.md). The README's figures on detection were measured once more at 162ca9f, with most of the cases
on the detection page. The shares moved by two points at most, except that `stalls` with useless clocks has fewer clean than on engine 2. The page names the commit of each. Pages say which figures
are of engine 2: the other physics without clocks, the plot of offsets, the cluster's faults, and growth.

**Cured for detection, the fingerprint and calibration.** `benchmarks/figures.py` measures every figure of those pages, and did so at 6063c00d. The plot of offsets, the other physics and the table of poisoning were cut.
Their benchmarks remain.

**Test.** tests/test_figures.py. It is expected to fail while any page says so.
