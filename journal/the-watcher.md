# Alerts have a loop of their own

## The problem

The dispatcher did ten jobs in one set of task groups, from one position in the shards' logs. So [a pulsing jammer stopped every alert](bugs/pulsing-jam-stops-alerts.md), and [an error in any job](bugs/side-job-stops-alerts.md) either ended the tenure or lost its input. Bounding the work cured the first case, but the next unbounded step would have done the same.

## The design

- **The alerts' loop** (`tenure.py`, `alerting.py`) reads outcomes, makes alerts and saves steps.
- **The watcher** (`watching.py`) follows spells and events, fits sources, forecasts, and counts flights for the map. It is a child process (`watcher.py`) with a copy of the state, and no link but a pipe. The dispatcher reads the shards a second time for it (`watcher_link.py`), from its own position.
- Its findings are saved in the alert log, each step with that position (`Step.watched`). The position stays 12 s behind, which is as long as any evidence can go unsaved. A new watcher reads on from there, and looks at events only once it has passed its predecessor.
- An error in reading spells ends the watcher, and the next reads the same ticks. An error in a look, a fit or the counts is tried again in the next turn. A turn of 20 s counts as a hang, and each successor has twice as long.
- Gaps, the addressing of warnings and the map's ledgers stay in the dispatcher's process, as tasks that are started again after an error (`side_jobs.py`). Webhooks and pages have [a process of their own](the-poster.md).
- The heartbeat says how far each job has got, and a gateway says `delayed` in the answers that depend on it. `status` gets an alarm, and still passes: a watcher that fails for good must not block the upgrade that mends it.
- `score` runs the same two classes in turn (`offline/dispatching.py`).

## Options

| option | why not |
| --- | --- |
| A thread | It cannot be killed, and one long call into C, or a collection of its garbage, stops the loop of alerts too. |
| A role with a log of its own | It needs a place in layouts, backups, restores and upgrades. An alert would name an event that another log has not yet saved. |
| Save the watcher's whole memory | It is large, and every change to a class would be a change of format. Since evidence may come twice, the spells and a position are enough. |
| Pass the alerts' excerpts on, and read apart only when behind | It saves a second reading, but needs a queue and a hand-over between two paths. |
| Let no alert wait | Every victim of a known spoofer would open with no event, sound an alarm that the event's mark should have covered, and get a second alert. So an opening waits up to 0.2 s, counted from the start of the watcher's current turn. A stuck watcher therefore costs one wait. |
| Hold the shards' logs until the watcher has read them | A side job could then fill the disks, and stop verdicts. They keep an hour anyway. What is trimmed unread is saved as `missed`, and that also moves a watcher past a tick that always fails. |
| Start the watcher with the tenure | Loading takes over a second, just when a failover has none to spare. Each dispatcher keeps one ready. |

## The soak

`python -m benchmarks.dispatcher_soak`, on a shared machine, in simulated time. Each cell has the usual size, and then ten times that. Memory is the growth of the peak.

| axis | the alerts' longest turn, ms | the watcher's work, s | memory, MB | largest step, MB |
| --- | --- | --- | --- | --- |
| 2,000 aircraft | 1, 1 | 1.4, 2.5 | 26, 38 | 0.03, 0.03 |
| 300 jammed | 2, 20 | 4.0, 25 | 33, 53 | 0.08, 0.74 |
| 300 spoofed | 10, 42 | 3.9, 28 | 22, 61 | 0.5, 4.7 |
| 4 events | 1, 2 | 2.1, 10 | 32, 40 | 0.02, 0.16 |
| 40 operators | 1, 1 | 1.5, 1.5 | 26, 26 | 0.03, 0.03 |
| 3 days of uptime | 6, 5 | 2.6, 20 | 26, 28 | 0.04, 0.10 |
| 1,000 aircraft under a pulsing jammer, for 6 minutes | 37, 194 | 39, 434 | 112, 353 | 1.7, 1.9 |

The watcher's longest turn was 0.7 s, with 3,000 spoofed at once. A day of uptime has one short attack, and silence for the rest. An hour of pulsing adds 305 MB to the alert log. Its 194 ms has not been traced; in the soak both loops share one heap, and so its collections.

On a real cluster on four cores, a jammer pulsed over 1,017 aircraft for 18 minutes, with other tests running beside it. All 51 spoofs elsewhere were alerted in 1.7 to 2.3 s. The dispatcher took 3% of a core. Its watcher took 30%, and its memory had levelled off at 444 MB. There were 60 notices of events, which nobody has traced: that jam covered 700 by 1,100 km, which is more than one transmitter can strike. A whole hour has been run only in simulated time.

A first try at pulsing struck a circle of 1,700 km, which is wider than any event. Its checkpoints reached 6.4 MB, and we took it that each victim was kept for several events. So an aircraft now counts only in the latest four that struck it. That case was not run again.

## What it costs

- Each dispatcher, also a standby, has one more process, with 85 MB of its own.
- The shards send the dispatcher's excerpts twice.
- While the watcher is behind, an incident can close before its event is known. Its alerts then name no event, though its spell and the event's page do.

## Wrong guesses

- Alerts first waited only for a watcher that had lately been up to date. A new tenure's first alerts then named no event, and the rule was no simpler than going by the current turn.
- Alerts first did not wait for other shards while catching up. An attack's incidents could then close before their event was known, so both readings keep abreast, as 0.6 did.
- Saved spells were first thinned by how far the watcher had judged. After several short tenures its position was older than that, so ticks were read again whose spells had been dropped. All 12 seeds of the test of failovers showed it. They are now thinned by the position.
- Catching up first had one look at the end of each turn, which may hold a minute of ticks. A jam that came and went while the watcher was stuck then had no event. It now looks every 3 s of the ticks' own time.

## What is left

- Gaps are worked out on a thread. One that hangs is told as `delayed`, but is not ended.
- Runs from a backlog that still wait for a second witness (`belated.py`) are not saved, so a new watcher has only those of the last 12 s.
- `status` lists a watcher only while its dispatcher answers. Its pid changes with each tenure, and it is started again even under `--no-restart`.
