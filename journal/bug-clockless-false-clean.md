# Without clocks, a few messages 100 km out are clean

Open, though rarer. Known from a second simulator.

We compared 242 falsely clean tallies with 235,037 honest ones, on sixteen statistics. The best was the margin for each
unit of weight: at a cost of 2% of honest tallies it removed three quarters. A wrong cell gives a slight lead that
lasts, and the sum made it a large one. Clean now takes 1.5 nats for each minute of evidence. Two more changes stop
traffic from vouching for itself: a receiver learns only while it hears aircraft in three places 40 km apart, and
receivers that have learned nothing call nothing clean.

In 42 worlds of the script, on seeds not tuned to, 458 of 632,000 messages 106 km out were clean, against 1,439 before.
An earlier version had 122. It grew with two later changes, which we did not measure apart: [starting the sums
again](bug-clean-before-clocks.md) once the model has learned, and the last bars against [a
drag-off](bug-drag-off-stays-clean.md). Bringing back the bar on the 50 km ring's long sum is the first thing to try.

No bar removes the rest, since the two kinds of tally overlap. In the harshest worlds that we replayed:

| rule | honest clean | 100 km out and clean |
| --- | --- | --- |
| before | 83.7% | 0.81% |
| **1.5 nats for each minute** | 81.7% | 0.45% |
| clean only if the 50 km ring is beaten too | 58.6% | 0.02% |
| 3 nats, and 4 for each minute | 52.6% | one aircraft in 1,694 |

Receivers along one straight line cannot tell a claim from its mirror image, which is not among the rivals. Adding it is
untried, and so is judging each aircraft by cells that only others taught.

Script: tests/finds/verdicts/clockless-false-clean.py. Tests of what was mended:
tests/core/learning/cells/test_company.py, tests/core/engine/fingerprint/test_evidence.py.
