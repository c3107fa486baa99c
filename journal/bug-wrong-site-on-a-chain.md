# On a chain of receivers, one site that is 3 km or more out can open an incident

Open. What is left of [one wrong site](bug-one-wrong-site.md), and measured while fixing that.

Ten receivers stand along 1,200 km, and 25 honest airliners fly beside them for 300 s. With one site 3 km out, 2 worlds of 60 had a false incident. At 8 km, 3 had.
With traffic in every direction there were none in 60.

Traffic along a chain hides the error in the neighbours' clocks, and few messages have the three other hearers that a site's fit needs. We take the convictions to be by a pair of clocks,
as were those that we traced earlier. A pair already needs a gap of 3 km for each unit by which a line of sight has turned. A larger figure only moves the limit, and
it delays every spoof that two clocks time. Nothing more was tried.

Test: `test_a_site_far_out_on_a_chain_of_receivers_opens_no_incident` in tests/core/engine/test_shared_errors.py, expected to fail.
