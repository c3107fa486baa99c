# On a thin coast, a receiver that is listed far out gets honest aircraft alerted

Found by an independent test of detection on twelve coasts, with a simulator of its own. One site was listed 75 km out, and three honest aircraft were "out by about 53 km or more" in an hour, unconfirmed.

**Cause.** Only two or three aircraft had passed that site. Its clock took up the error towards the first, and the others left the site anywhere along a curve. The survey took the point of that curve which was nearest to the listing, 1.8 km from it, and stated 2.5 km.
That figure was the prior's, and the traffic had shown nothing of it. The judge excused such a site by 40 km at most, and by less near a bearing that had been tried. The next aircraft came from another side, with a gap of 105 km.

**Fix.** A site that is in doubt by over 500 m may be any distance out. A misfit convicts only if the sites that are known contradict the claim by themselves, or if four or more ranges meet at another place. That was [later eased](thin-start-spoof-unalerted.md) for a site that the traffic holds closely in one direction.

Our simulator had few sites that far out, and its coasts were too busy. It now has the hardship `blunders`, and `benchmarks.unkind` has the family `far-sites`. [The journal](../unproven-clocks-and-sites.md#sites-that-are-far-out) has the figures.

Test: `test_a_site_that_is_listed_far_out_convicts_nobody`, in tests/core/engine/test_unproven.py.
