# Learning by place

## The problem

At `growth`, d751e578's one calibrator took 1.1 cores and skipped samples. 90 to 97% of honest verdicts were clean, where 2335af33 had 98.5%. We guessed that a full calibrator was the whole cause. It was about half.

## What had doubled

We ran `growth` with no cluster for 55 s at both commits, and profiled the last 15. These are milliseconds for each second, from one run each on a busy machine.

| | 2335af33 | 691f682a |
| --- | --- | --- |
| the counters' zeros | none | 177 |
| surveys for a shared offset | 10 | 105 |
| acquiring clocks | 16 | 57 |
| checking and correcting clocks | 112 | 115 |
| everything | 300 | 650 |
| the second at which 95% of clocks were usable | 11 | **44** |

The last row was the surprise. Since [a district waits for its first survey](bugs/late-district-believes-offset.md), and twelve were surveyed a second, some 600 districts took most of a minute. A benchmark of 90 s measures mostly that.
First surveys now go at 48 a second, and none seeks an offset where too few differences misfit for one to convince. Replaying the same samples, 95% of clocks came at second 18. Regions each have that allowance.

The learner's cells were no dearer: 2 to 3 s a version at both commits, and it rests ten times as long. Its 0.9 cores are second looks. In each run with no fault, looks at up to 468 aircraft kept it busy to the end.
We infer that most are owed from the cold start, when no verdict is fine yet. That is not cured.

## One island, cut

The plan was a calibrator for each group of clock islands. But `growth` is one island, as any continent is. So a border must pass through clocks that share a time scale, and two calibrators' scales differ.

| option | |
| --- | --- |
| Split by job: clocks, zeros, radios | Not built. Each job still grows with the network. `score` does it for its own cores. |
| Pin each region's border clocks to its neighbour's lines | Not built. Islands merge, split and restart, and for the second or two until the neighbour followed, the border would be wrong by any amount while stated as fine. |
| *apart:* no overlap. The engine already uses a message's commonest island. | Built. |
| *taught:* guests help to teach, but each receiver publishes one clock | Built. |
| **_guests:_ each region publishes its guests' clocks too** | Chosen. |

`benchmarks/borders.py` (dd64c3cd) runs all three, and counts only aircraft within 200 km of a border. No run had a false incident.

| copies a message; attacks | design | clean | to 2 km | alerted in 5 s | tracked |
| --- | --- | --- | --- | --- | --- |
| 3.5; 313 | whole | 82.9% | 80.4% | 70.3% | 95.2% |
| | apart | 80.8 | 75.3 | 68.4 | 88.9 |
| | taught | 80.9 | 75.8 | 68.7 | 88.9 |
| | **guests** | 82.9 | 80.5 | 70.6 | 95.2 |
| 6; 294 | whole | 88.7 | 86.7 | 75.5 | 91.8 |
| | apart | 87.7 | 84.4 | 74.8 | 90.9 |
| | taught | 87.7 | 84.6 | 74.8 | 90.7 |
| | **guests** | 88.7 | 86.8 | 75.5 | 91.8 |
| 6; 723 on eight more seeds | whole | 89.7 | 87.7 | 78.0 | 95.0 |
| | **guests** | 89.7 | 87.8 | 78.0 | 94.9 |

So teaching across the border gains nothing by itself: the loss is the hearers that the engine cannot use. Guests cost 20% more learning at 100,000 receivers, and one more look-up for a copy near a border.
Our first run showed *apart* as good as the whole. With no guests, every border was as good as any other, so it had drawn other borders than the ones that we measured along.

A track is dated by one island's time, and two regions that start together have scales within a second or two of each other, which passed for one. So a track keeps to one region until that lacks a quarter of its copies.

Zeros and delays have a level, which each region finds for itself from its fastest feeds. Guests keep neighbours' levels together only while they are a few percent of the members.
A region whose feeds were all slow from its start, and that shares few receivers with a prompt one, would differ from it along the border. We did not stage that.

## One log, and a pool

| option | |
| --- | --- |
| A log and a pair of nodes for each region, with parts that scorers adopt separately | Not built. Shards are by address, so every scorer needs every region, and every region changes each second: nothing is saved. A tick would name several versions, and the archive, trimming, backups, replay and second looks would all change. It takes two processes a region. |
| **One log. Its writer deals the regions out, and joins their parts.** | Chosen. No stored format changes but for one more array. A calibrator could already go on from a published version, so a region needs no standby, and any node can take any. |

The price is that the writer, and each scorer's adoption, still grow with the network. At 100,000 receivers they are 0.09 and 0.03 cores, nearly all copying. The coverage map, at 0.23, is bounded by the Earth's surface.
A version also waits for the slowest region, by up to 0.3 s.

Borders are a pure function of the list of sites, so nothing stores or agrees them. They depend on all but the last 2,000 rows or fewer. Drawing them once for each new region would move them less often, but a list that is sorted by country would then be cut unevenly.

## In a cluster

`bench growth --set duration_s=90` on seeds 9600 to 9602, in turn, on one machine of 32 cores. That makes three machine groups, so three calibrators held four regions. 55fa2db7 has other changes too.

| | d751e578 | 55fa2db7 |
| --- | --- | --- |
| honest verdicts clean | 90.0, 97.0, 95.5% | 98.9, 98.8, 99.0% |
| of about 52 attacks, alerted in 5 s | 87, 92, 87% | 94, 94, 96% |
| cores of the busiest calibrator | 1.11, 1.08, 1.11 | 0.51, 0.48, 0.57, for two regions |
| of all calibrators | 1.18, 1.14, 1.15 | 1.13, 1.11, 1.27 |
| of the learners | 0.92, 1.00, 1.02 | 0.85, 1.00, 0.77 |
| of the cluster | 13.2, 12.2, 12.8 | 12.5, 12.4, 13.7 |
| calibrators' GiB | 1.9 | 3.1 to 3.2 |
| timed messages that were judged twice | 0, 0, 0 | **3, 7, 13** |

The calibrators now study every sample for what they spent on some of them.

**The doubled verdicts are not traced.** A local run with 17,000 receivers had two, both 6 s after its cold start and over 1,200 km from the border. With no cluster, 6,000 receivers had none, whole or in regions.
After 1cf4b71c, which lets no early zero show a repeat, one more local run had none. That is too few to call them cured, and the whole was not run again.

## An upgrade

Three machines on one host ran d751e578 with 17,000 receivers and a live load, and were upgraded one at a time. Usable clocks never fell between our looks, across each restart, the finish, and a kill of one region's calibrator.
Both regions had their own calibrators about 20 s after the finish, and 30 sampled verdicts replayed. The streams were not checked. That is one run.

`score` wrote the same bytes for such a network on one core and on three.

Tests: tests/core/learning/regions, and tests/live/scoring/test_regions.py.

## Limits

- Receivers that all stand within about 1,000 km of each other are one region, however many they are.
- A site that is listed in another region, over 500 km from its true place, is set aside and not searched for. Two entries for one radio are found to be twins only if one's home has both.
- A newcomer's passes on probation, and a volunteer's count of incidents, start again when their region moves to another calibrator.

`python benchmarks/learning.py growth 50 receivers=100000` gave the costs at 100,000 receivers. At dd64c3cd each of seven regions took 0.12 to 0.25 cores.
