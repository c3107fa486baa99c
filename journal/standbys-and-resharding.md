# Standbys, checkpoints and changing the number of shards

## One way to move an engine on

A tick's entry names its input (a position in each reception log), its model and its two times. So anyone can run it
again. The standby does that for every tick, a restarted scorer from the last checkpoint, a new shard for its share of
each old one, and `replay` for a few aircraft. They share one class, and all but `replay` compare every tick bit for
bit. Determinism is therefore tested all day in production, on a second machine.

It doubles the engine's cost: at peak the three standbys take as much as the three writers. A cold standby would save
that, but would have to load a checkpoint and run up to 20 s of ticks, about 6 s of work, and the deadline is 5 s.

## A newer engine

A release that changes the engine cannot run the old ticks again. Starting empty would restart every `seq` and open
each incident a second time. Each checkpoint therefore holds a ledger in a layout that never changes: next `seq` and
open incident for each aircraft. Committed outcomes bring it up to date without running anything.

We first trusted the engine's version number to tell when this is needed. Within the hour a layout changed and the
number did not, and every scorer of a test cluster crashed in a loop on its own checkpoint. Now any of three signs
sends a scorer to the ledger: the number, the layout, or a tick that comes out differently.

## Changing the number of shards

| design | why not |
| --- | --- |
| many fixed shards, moved between processes | Cursors never change. But each shard costs ten commits a second and a copy of the model, and growth needs several times as many as peak can afford. |
| split only | Each new shard has one parent, so no common cut is needed. A cluster could never shrink. |
| all old shards agree on a cut first | One dead shard, or one dead ingest node, blocks it. |

We use generations. Any new shard fences each old log and ends it with a seal, so the old scorers need not cooperate or
even be alive. The old shards will have stopped at different places in the reception logs. The new shard starts from
the furthest, and its first checkpoint carries the receptions that the others still owed. Readers finish every log of
one generation before they begin the next, which keeps each aircraft's order. The price is a pause while the new
scorers start and rebuild their state, which operators see as `delayed`.

## What was not worth doing

Laying records out byte plane by byte plane before compressing is what makes reception entries small, and we expected
the same of ticks and checkpoints. At peak it took one tick's verdicts from 55 to 49 kB, and one checkpoint from 13.6
to 11.8 MB. Most of both is floating-point noise. They are compressed as they are.

Model versions are different, since most of one is the same as the one before. XORed with it and laid out in planes, a
version for 4,000 receivers takes about 170 kB in place of 450 kB, and an unchanged part takes nothing. That is under
5% of the archive at peak.

## Checkpoints: seldom replicated, often local

A checkpoint went through Raft every 10 s, so each byte was written six times. At peak that was about 3.6 MB a second,
nearly as much as the receptions themselves. At one a minute, `bench` counts 3.1 bytes a reception at peak and 1.4 at half
of growth, before replication.

A minute alone would have made two things slow, and each got its own cure:

- A restarted standby would run up to a minute of ticks again. It asks the writer for a checkpoint instead. A standby that
  is only behind may not ask, or being behind would make work for others.
- After a power cut there is no writer to ask. Running 10 s again had taken up to 5 s on 4 cores, so a minute would have
  broken the promise of 20 s. We missed this at first, and found it on reading [the earlier cuts](restarting-at-peak.md).
  The writer now also saves to its own disk every 15 s. That file is trusted only if the log holds its very tick.

## Salvage without loss

Starting from the ledger dropped the messages that the old engine had taken in but not yet judged, and never sent `lost` for
an aircraft that was not heard again. The old checkpoint holds those messages, but in a layout that a new engine cannot
read. The logs can always be read. So the new engine is told the last minute's verdicts, and is given the last 8 s of input
again, as input that its first tick is owed. Replay needs no special case, since that is in the checkpoint.

We first meant to filter that input by the frames already judged. That would have swallowed a frozen aircraft's repeats, so
the engine does it, with the rule that it uses for any late copy. In the tests the judged messages now equal those of a run
with no upgrade, wherever it falls.

## A takeover that seemed to lose evidence

The test of a takeover by another engine fell to 770 clean verdicts, against 796 in a calm run. Changes to judging (41732a62) and dating (de2bbcd2) were suspected, but each gave 797 against 797. The verdicts were lost in the first 8 s, before the takeover.

A shard sent its samples only at the first tick of each second. If its starting backlog was cut at 4.2 s, the rest waited until 5 s. The calibrator's first round then had too few to fit any clock, and every clock came a second late. Where the cut falls is chance, which the new read of the alert log in 7e921119 probably shifted.

A shard now sends what it holds as soon as it has caught up, which costs one more sending for each backlog. Of 20 seeds, 7 started late before, and none does now. Test: `test_the_end_of_a_backlog_goes_at_once_and_later_samples_wait_again` in tests/live/scoring/test_training.py.
