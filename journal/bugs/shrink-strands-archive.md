# Removals that overlapped stopped all three archivers of a segment before it was copied

Found by an independent test of healing, in two runs of two.

**How it showed.** Six machines were shrunk to three by three commands at once. No removal ended, and `export` found no copy of a segment.

**Cause.** A leaver's archiver was stopped with its other workers, and the copy was awaited only afterwards. For a dead leaver it was not awaited at all.
And "copied" meant only that no archiver that answered had a problem.

**Fix.** A leaver's archiver has no share, but runs, serves and drops nothing until its machine is dropped. Each archiver says under which version of the layout it holds its whole share.
A leaver, alive, dead or lost, is given up only on that word from all that stay, but for dead ones in one failure domain. Every segment then has two copies on machines that stay.
Copies on leavers no longer count towards the two that let the logs be trimmed.

| other options | why not |
| --- | --- |
| The leaver drops each copy once three others have it, and goes when it is empty. | Two archivers that believe in different layouts could each drop in favour of the other. A leaver with a failed disk would never be empty. |
| One removal at a time. | Two dead machines would block each other again. |

**Cost.** A removal waits while a segment has no copy within reach, for good if all three are destroyed. A dead leaver is still healed meanwhile. It also waits until every archiver runs this release.

**Test.** `test_leavers_keep_and_serve_their_copies_until_the_others_show_their_shares` in tests/history/archive/test_spreading.py. tests/cluster/test_controller_simulation.py overlaps commands with deaths and slow copies,
and checks at each change that no segment goes out of reach, the last feed address stays open, and no backlog is given up unasked.
