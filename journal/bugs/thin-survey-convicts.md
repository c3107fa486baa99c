# In a thin network whose sites are kilometres out, the survey was late or too sure

Found on fresh seeds after the [survey of sites](../site-survey.md) was built. Every site was 1 km out each way, one sigma, and every aircraft was honest.
Three towns of five receivers, and a chain of ten, had 7 false incidents in 64 flight-hours.

**Causes.** We had blamed the 300 m allowed to an unsurveyed site. Tracing the worlds found two deeper ones.

- In the towns the first fit had every site right against the others, to 10 m. But its prior said that two thirds of listings are right, so it held on to a few that were wrong alike
  by chance, and gave the aircraft an offset of 700 m. That looks like a spoof, and every fit was dropped.
- On the chain, two sites were 1.8 km too far south. That feigns an offset of the aircraft between them and their neighbours. The claims were "corrected", and two groups of clocks were learned 3.2 km apart.

**Fix.** Seeds 100 to 129 had 4 false incidents in the towns and 4 on the chain. The last column is on the half of those seeds that had them.

| change | with those before it | without it, but with the rest |
| --- | --- | --- |
| A party's own mistakes amend the prior's shares. | | No incident, but the towns of seed 105 are never surveyed. |
| An unsurveyed site is doubted by the geometric mean of its neighbours' moves. | 0 and 3 | No incident |
| Clocks at doubted sites cannot keep an aircraft out of the survey. | 0 and 3. Four sites of the chain, which had been left out for good, take part. | not run |
| An offset falls when a survey moves two of the sites that showed it. | 0 and 0 | 3 on the chain |

So either of the first two ends the towns' incidents. One mends the sites, and the other is the safe answer while that waits.

We also skipped the test for a shared offset where most sites had been searched for, since such sites always pass it (70a48bb8). It changed nothing in 29 worlds, and was taken out.

| fresh seeds, from 1000 | worlds | false incidents: before; after | never surveyed | clocks whose site is over three sigmas and 200 m out |
| --- | --- | --- | --- | --- |
| towns, 1 km out | 40 | 0; 0 | 0; 0 | 0.02; 0% |
| chain, 1 km | 40 | 1; 0 | 0; 0 | 0.25; 0.16% |
| towns, 3 km | 15 | 0; 0 | 2; 0 | 2.7; 0% |
| chain, 3 km | 15 | 0; 0 | 0; 0 | 1.6; 0.4% |

That is about 235 flight-hours. The fault is rarer than the first count suggested, so the incidents alone prove little, and the last column is the better evidence.

A third case had one site 2 km out, one-sided traffic and low flights close by. The survey left it there, and lowered its sigma to 240 m. In 48 such scenes, 4 convict the low flight, unconfirmed. All have the site listed 2 km further from the traffic than it is.

The survey was not to blame: it doubted the site by 960 m along the line of sight. But the engine asked only whether the direction from the *listed* site was a tried one. The flight had passed the true site and not yet the listed one, so its range was kilometres out in the usual direction.

| change | low flights convicted, of 80 scenes with the site 1.2 to 12 km out |
| --- | --- |
| Within two sigmas of a listed site, its whole doubt counts, whatever the direction. | 2, both 5 km out |
| Also, within 20 km of a doubted site, a case that needs every receiver takes a gap of 40 km. | 0 |

The cost is that two or three hearers do not alert a smaller steady offset while it claims to be that near such a site.

Tests: `test_a_clock_is_not_trusted_away_from_the_traffic_that_hid_its_wrong_site` and `test_thin_networks_whose_every_site_is_over_a_kilometre_out_open_no_incident` in tests/core/engine/test_shared_errors.py.
