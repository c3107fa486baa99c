# Area events left out part of a small attack

Found by the project's own benchmark. With about 15 aircraft dragged or frozen, a third to a half were left out.

Each dragged aircraft is noticed at its own time and offset, and a frozen one is usually convicted before it is placed. So a few of
them showed no shared sign, and [nine settings](../area-events.md) of the old rules traded one error for another. Two signs were unused.
Drags share a bearing. And alerts now say when a spoof began, which for freezes agrees to half a second across the whole attack.

We dispatched the alerts of five worlds of each kind again, thinned by address. The share of an attack's incidents in its largest event:

| links added | drag, of about 17; 6 | frozen, of about 18; 6 | of 833 unrelated, in some event |
| --- | --- | --- | --- |
| none | 61%; 24% | 51%; 19% | 51 |
| four on one bearing, to 17° | 96%; 65% | 51%; 19% | 51 |
| three to 9° or in 1.5 s, within 600 km, all under 10 km out | 99%; 88% | 51%; 19% | 82 |
| three to 9° within 400 km, or three in 0.75 s within 500 km | 96%; 75% | 92%; 77% | 67 |
| **the same, with four in 0.75 s** | 96%; 75% | 92%; 67% | 57 |

These are the seeds that we chose on. The third row was our wrong guess: a frozen aircraft has no true position yet, so it is not known to be
under 10 km out.

Two that were seen to freeze in one instant are now linked too.

**Limit.** An attack on six aircraft can still be split, as they are hundreds of kilometres apart. Two spoofers give the same alerts as one between them, and telling them apart is safe in both, since each then alarms by itself.
`test_a_few_distant_drags_may_have_one_spoofer_or_two_so_each_is_told_alone` stages that.

We tried linking drags over 800 km, and not 400. In 54 worlds it added no incident to its own attack's event, and put 1,235 of 3,377 unrelated ones in some event, where 1,028 were. Those that fall together by chance [still alarm](event-swallows-spoof.md).

Tests: tests/live/delivery/test_area_events.py.
