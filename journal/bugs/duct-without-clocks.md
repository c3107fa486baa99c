# Without clocks, an aircraft that is heard through a duct gets an incident

Open, but now rare: the incident is [never confirmed](../confidence.md), and its evidence names this cause. What is left of [ducting](ducting-opens-incidents.md), which clocks now acquit.

Six receivers hear honest airliners 650 to 770 km away, and nothing times them. A spoofed aircraft near those receivers, claiming such a place, has the same hearers.
We first thought that only their number tells a duct, and built nothing.

**Fix.** A spoofed aircraft is heard as any other is, so its true place fits: -0.7 to -2.8 nats a hearer, for nearly all of 161. A duct picks its own hearers, and the best place had -5.2 to -9.1.
So a claim beyond most hearers' horizon, within 1,200 km and with no jump, is not convicted under -3.5.

| eight worlds | ducted aircraft convicted, of 160 |
| --- | --- |
| before | 123 |
| a bar of -4 | 13 |
| **-3.5** | 0 |

At -4, as many spoofs that enter 200 km out were alerted as before, 414 of 480, and `no-clocks-entering` went from 93.4 to 93.1% in 30 s.

**What is left.** The bar was set on these worlds. In the test's seed 8, one of 20 is still convicted. A duct that reaches every receiver on one side would fit a place there.

Test: tests/core/engine/test_ducts.py, whose seed 8 is expected to fail.
