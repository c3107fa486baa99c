# A frozen aircraft's verdict named copies of other sendings

Found by an independent check of a cluster's record against every promise. 39 verdicts mixed sendings up to 11 s apart. All of an
undated backlog has one time, so a copy joined the first open message that lacked its receiver.

With [registers](registers.md), a copy of repeated bytes is named only if it is dated within half a second of the message. When a new sending shows, the
unnamed copies that are nearer to it are taken from the one before. The script now passes.

Open in part. An aircraft's first repeat in ten minutes can still be joined to the first sending, if a receiver that missed that one brings it
first and no calibrated clocks tell. Leaving out every copy that is half a second off would also leave out a slow feed for good, since its delay is
learned from the copies that join. `test_a_first_repeat_from_another_receiver_is_not_named_with_the_sending_before` shows it.

Tests: tests/core/engine/test_repeats.py.
