# In a tick that caught up, a suspect was not sent where its verdict put it

**How it showed.** Two [starved clusters](starved-feeders-misdate.md) seemed to send four suspect verdicts to the wrong operators. Only their ids were kept. We found two causes that give such rows, and cannot say which they had.

**The product's.** Tracking runs after judging. It gave a verdict the filter's true position, but moved its route only if the message was still open. A tick that takes over 2 s of input also settles its older messages.
Their verdicts then named one place and went to another. With two or three hearers and 6 s of input, 7 of 77 verdicts were routed up to 29 km from where they said.

| option | outcome |
| --- | --- |
| Move the route all the same | A revision or a `lost` of the same tick has already taken the old one, and must reach the same operators. Not built. |
| **Leave such a verdict the position that it was judged with** | Kept. That may be null, and it then goes to the middle of its hearers. |

An earlier search offline had found nothing, among 6,828 such verdicts. Its feeders were slow, but its engine was never behind.

**The check's.** A suspect with no true position goes to the middle of its hearers. The check expected it among the receivers that the verdict names, but a verdict leaves out copies whose times are in doubt.
On seed 9403, one named a receiver at 47.8° N, and left out one at 43.5° N, whose copy had come first. It rightly went between them. The check now counts every copy that had come when the verdict was issued.
That box is wider, so for a suspect with no true position the check demands fewer deliveries, and allows more.

Test: tests/core/engine/test_starved_feeders.py.
