# A bad fix among spoofed neighbours

## The problem

`benchmarks/second_look.py 1006 1008 receivers=100 aircraft=400 clocks=missing --km 5 20 200` gave one `confirmed` false incident in
57 hours. On seed 1007 an honest aircraft sent two messages 200 km out, inside an area where others had been spoofed. There a jump was
tested at its second message, and the hearers rightly put the aircraft on its old track. But that shows only that the claim is false.
It cannot tell a spoof from a bad fix, and only waiting can.

Staged, every bad fix of 1 to 300 km in such an area opened an incident, with clocks or without.

## Options

| option | result |
| --- | --- |
| Always wait for four messages | Not built. It gives up the alert at 0.6 s for a timed aircraft that flies into a known attack. |
| Ask that the jump match the neighbours' offset | Not built. An area holds no offset, and victims that are sent to one spot share none. |
| **Without clocks wait. With them, alert as `unconfirmed`** | Below. |

Without clocks, a jump must now outlast a bad fix wherever it is. With clocks the second message still opens the incident, which names
a bad fix as its innocent cause. An update confirms it once the jump has lasted.

| that benchmark | before | after |
| --- | --- | --- |
| alerted, of 529: no stall; stalls | 412; 262 | 413; 262 |
| false incidents | 0; 1 | 0; 0 |

We expected a cost in `jamming`, `jamming-2km` and `no-clocks-jamming`. On seed 1000 no figure changed, probably because their victims
all jump before an area is known.

## What is left

A timed bad fix among spoofed neighbours opened an `unconfirmed` incident, until we [took the first option](bugs/bad-fix-among-neighbours.md). The third bad fix running still counts as a spoof that flickers.

Tests: the two on neighbours in tests/core/engine/test_witnesses.py.
