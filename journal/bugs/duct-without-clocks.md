# Without clocks, an aircraft that is heard through a duct gets an incident

**Limit.** A duct that reaches just the nearest receivers is alerted: the incident is [never confirmed](../confidence.md), and its evidence names this cause. What is left of [ducting](ducting-opens-incidents.md), which clocks now acquit.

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

**Second fix,** in `fingerprint/ducts.py`. That bar had been set on one kind of world. From 550 km the claim is just on the horizon, and was not excused at all. And one lucky tally in dozens convicted.
Now the lowest band counts as beyond the horizon, the fit is a running mean, and a place between the hearers and the claim must fit better. An aircraft that two sites hear loudly is in no duct.

An independent test of verdicts had also found that the first fix hid spoofs of low aircraft that claim to cruise, since they fit no place at that height. So two low heights are tried too, at a higher bar.
In three of its worlds 37 of 60 are alerted in 30 s, against 29 before, and 39 on 2335af33.

Eight worlds to a cell: ducted aircraft convicted, of 160; and spoofs to the same places alerted, of 80. The variants were compared on these same seeds.

| the duct reaches | the 6 highest, from 750 km | the 10 highest, from 550 km | the 8 nearest, from 550 km |
| --- | --- | --- | --- |
| before | 0; 74 | 66; 78 | 159; 78 |
| the mean, the wider horizon and the higher bar | 0; 67 | 3; 70 | 67; 69 |
| and no excuse if loud | 0; 72 | 3; 75 | 67; 74 |
| and low heights at the same bar | 6; 73 | 16; 75 | 132; 77 |
| **low heights at a nat more** | 0; 72 | 3; 75 | 69; 74 |
| and no excuse if levels fall away from the best place | 2; 74 | 20; 78 | 69; 77 |

Spoofs that enter 200 or 500 km out were alerted as before: 477 of 480.

**What is left.** The last column. Those hearers are nearly the ones that an aircraft at the network's edge would have.

Test: tests/core/engine/test_ducts.py, where that world must stay unconfirmed, and a duct and a spoof send the same receptions.
