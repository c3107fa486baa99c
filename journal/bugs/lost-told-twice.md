# A suspect's followers were told twice that it was lost

**Cured.** Found by the fault rig, in `datacenters --machines 3 --lost 60 --uneven --world medium --seed 7302 dc2-is-cut-off`. The cut plays no part.

**Cause.** A `lost` also goes to where the crowd last put a suspect, and that place is kept through verdicts that decide nothing. It was kept through a `lost` too.
So when the aircraft was faintly heard again, and fell silent again, those operators got a second `lost` with no verdict between.

**Cure.** The place is kept only until they have been told.

**A wrong check.** The same run broke "lost is deserved" 18 times. A suspect's last verdict was `insufficient_coverage`, and so went only to the operator whose region it claimed. The other operator's `lost` rightly came 10 s after that message,
but the check counted from the last verdict that its client was sent. For a suspect, it now also accepts a `lost` in the silence after a later verdict that the client was not sent.
My first version took any earlier silence, of any aircraft. An independent review showed that it passed a `lost` for one that was heard every second.

**Test.** `test_it_is_lost_there_only_once_unless_it_is_placed_again` in tests/core/engine/test_lost.py.

**Seen since.** With seed 7412, "lost follows a backlog" broke once. A backlog was numbered over two ticks, so one verdict stood for 0.14 s with no `lost`. That came with the next. The status was `partial`. We changed neither the engine nor the check.
