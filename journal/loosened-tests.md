# Tests that were loosened or replaced

A reviewer, a model that wrote none of them, checked eight tests that an earlier review had called loosened, and seventeen that changed between 24ade7bd and 6ae6f4b2.
It read each change, and ran the old form wherever the figures below say so. Those figures are of 6ae6f4b2, or of a few commits after it. It ran no cluster.

## The eight

| test | the strict form | what we found | now |
| --- | --- | --- | --- |
| "recorded once", in tests/faults | A full socket is excused only during a fault. | The old form was wrong. A kernel resends at doubling intervals, so a socket can fill after the repair, and [no server can know what its feeder then drops](bugs/uneven-feeders-lose-frames.md). The excuse needs a write that was blocked during the fault, and ends after 20 s. test_tracing.py pins both edges. Only read. | Unchanged. It does excuse more than the old form. |
| test_second_copies.py | All copies count, also at 0.6 s. Old twins are flagged. | Counting all copies passes: 1.003 with no fault, 1.002 with a late connection and up to 1.06 after a cut. The cut had also been moved from the node with the fastest path to the slowest. With the fastest it is 1.4, of which all but 0.03 are copies that must be kept for their first times. Entries of 0.6 s give 1.9, but no layout has them. The flags are checked again. | All copies count again. The fastest node's cut is back, and it alone of those leaves out copies that bring an earlier time. |
| test_broken_tracks.py | An alert by 26 s, at a beat of 0.5 s | It comes at 26.1 s, or 6.1 s into the spoof. | An expected failure, under [spoofs-missed](bugs/spoofs-missed.md). |
| test_sick_clocks.py | 0.5 points a second from four hearers | A drift gives 0.52, one slip 0.42, many slips 0.40 and echoes 0.32. | Restored for the drift. Three expected failures, under [sick-clock-misplaces-tracks](bugs/sick-clock-misplaces-tracks.md). |
| test_promises.py | 80% of undated late verdicts are timed to 0.5 s. | 6% of 904 are, and all say `arrived`. The old form is wrong since `time_basis`: it needs a time from the claimed place, and stale claims that are sent later give the same bytes. That time would then be early, which `arrived` forbids. So accuracy was given up for a true bound. | test_time_basis.py stages the two worlds. "None is early" stays. |
| test_mixed_faults.py | No spare verdict beside replays, and no silent first lap | 23 of 3,193 messages are judged twice, which the interface allows, but nothing capped them. Three of the first 25 worlds have a silent first lap, with 19 copies. | A cap of 25. Two expected failures, under [slow-feed-second-seq](bugs/slow-feed-second-seq.md) and [unproven-feeds-silent](bugs/unproven-feeds-silent.md). |
| test_snapshot.py | 6 bytes a memo | The test's memos gained two random bytes, which nothing can pack. With those held at zero, the old limit passes. | Both forms run. |
| fingerprint/test_limits.py | 10% of a strip is clean. | It asks 10% of every world but the one with deep shadows. There the strict form already stands beside the 8%, as an expected failure under [far-image-is-clean](bugs/far-image-is-clean.md). | Unchanged. |

## The seventeen

| test | weaker with no good reason? | what changed | now |
| --- | --- | --- | --- |
| test_returning.py | **Yes** | Four cases with no counters came to allow late second verdicts. One still passes the old form. The other three fail it since [silences are filled](doubt-and-silence.md), though that entry says that the tests of slow feeds were kept as they were. The interface allows those verdicts. | One is restored. Three are expected failures under slow-feed-second-seq, beside the looser form. |
| test_dispatch.py | **Yes** | A rebuilt dispatcher's spells were no longer compared. | It takes in the step's spells, and they are compared. |
| test_second_copies.py | **Yes** | The test that receipts are forgotten went with the shelf, and the ledger got none. The test of receipts between releases went with that feature: docs/ingest.md says so, and test_long_backlogs.py checks that nothing is lost. Two throttles moved to `MOST_OLD`, with the same limits. | A test that the ledger forgets, in memory and on the disk. |
| test_fleets.py | **Yes** | The test of callsigns in revisions and losses moved to test_callsigns.py, with the logic, and lost its failover. | It fails over before the revision, and before the loss. |
| test_admission_moving.py | **In part** | An expected failure became a limit with two staged worlds, which is sound. But any number of runs could then wait. One of 3,000 does. | At most one may. |
| test_starved_feeders.py | No | The expected failure objected to lawful `arrived` times. Its successor objects only to `sent` ones. | It also asks that no time is early. |
| test_outvoting.py | No | Three late verdicts are now expected, each at its own time, and the total is pinned. They fill a silence, as in test_returning.py. The old form fails. | Unchanged. |
| test_recurrence.py | No | A loop's first repeat must now get its verdict, where it had to get none. The count is still exact. | Unchanged. |
| test_rivals.py | No | Send-offs fell from 5 and 4 to 2, since a gateway now rests between them. The counts are still exact, and a new test pins the rests. | Unchanged. |
| test_convoys.py | No, but a case went | A far read of what a gateway had not missed had to take under 5 s. All far reads are now paced (4d1a6ae9), so the case went with the rule. We found no figure for what that costs such a stream. All other limits stand, and nine tests are new. | Unchanged. |
| test_headroom.py | No | Four sick shards are now 2 s behind, where they were silent. Shards that are over 5 s behind have a new rule, with its own test. An expected failure now passes. | Unchanged. |
| test_recorder.py | No | Sifting no longer holds up an entry, so the case of a log that waited for it went. A slow log still gets 2 of 8, and a new test bounds the wait for sifting. | Unchanged. |
| test_look_parties.py | No | The tests of teachers and of an unheard aircraft went with that design. Every spoof must be found under five sets of limits, where there were two. | Unchanged. |
| test_regions.py | No | Two wide boxes were read either way round. Doubtful ones must now be refused, and the changelog has the upgrade step. | Unchanged. |
| test_file_systems.py | No | It refuses two more kinds, and also tries `serve`. It looks for the cure in the message, and no longer for "can lose". | Unchanged. |
| test_pairs.py | No | Ten seeds must be safe, where one was. The planted bug must show in any of them. | Unchanged. |
| test_tenure.py | No | It lifts the new 0.2 s that an alert waits for its event's name, as it already lifted another timer, since it runs on real time. It passed one run without that. So it does not show whether an incident that closes during a catch-up gets its event from a slow watcher. | Unchanged. |

The expected failures for second verdicts and for silent first laps pull against each other, as a slow feed and a replay can send the same bytes. A cure of one must be checked against the other.
