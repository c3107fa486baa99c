# In a high city, receivers listed at the wrong height open incidents on honest aircraft

Open in part. Rank 2. Found by an independent test of detection, with 25 receivers 1,650 m up. Heights are not fitted, and no error was allowed for.

**Fixed: heights typed in feet.** They gave 14 incidents in eight worlds. Such an error is a share of the listed height, so each range is doubted by a quarter of that
height, as far as its line of sight is steep. An altitude is false only by over three times its highest hearer's. There were none in 24 worlds, with 60% in feet or all.
Low sites lose almost nothing.

**Open: every site is listed by its mast's height**, 1.7 km too low. That gave 6 incidents in 12 worlds, of 700 to 800 m, on airliners far outside the network. Nothing in the
list shows it. The city's clocks take up the error of their steep traffic, and a distant aircraft then sees them all out together, by up to 430 m.

We added to each clock's lasting error 600 or 900 m times how much more steeply it looks at its vouchers than their other hearers do. That left 4, and was
removed: the error is one unknown that all the clocks share, and as noise it averages away. The cure is probably to publish each clock's mean steepness, and fit that unknown beside the height.

Tests: tests/core/engine/test_shared_errors.py. `test_a_high_city_listed_at_sea_level_opens_no_incident` is expected to fail.
