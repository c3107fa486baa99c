# Which incidents are one attack

These rules have since been [replaced](spells-and-events.md), and the benchmark of grouping incidents went with them.

## The problem

An area event was any chain of open incidents heard within 200 km of one another. That held a jamming
event together, but it also swallowed everything else: 25 or 26 of the demo's 25 to 27 unrelated
incidents, and 153 to 161 of `mixed`'s 159 to 168. An event also lasted as long as any incident stayed
open, which is 30 minutes for an aircraft that flies out of coverage.

The interface still wants 300 jammed aircraft under one ID, whatever the jamming makes them claim, and
also when no clock can place them. The dispatcher sees only alerts, so it cannot know how many honest
aircraft are near.

## Method

`benchmarks/area_events.py` dispatches the alerts of a scored world again. The worlds were `demo`,
`mixed` (45 unrelated attacks a minute), and `jamming` five ways: one airport, the same with useless
clocks, one 3 km offset, a 20 m/s drag, and frozen positions. cb68ade's engine made the alerts, so an
incident's beginning was the time of its first alert. Thin traffic was imitated by keeping one
aircraft in 5 or in 15, by a hash of its address. Seeds 1, 77 and 505 were used to choose, and 909 was
run once at the end.

## What was tried

One place or one offset links most real attacks. Drags and frozen positions have neither, since each
aircraft is noticed at its own time and offset. For those there is the burst, and the rule that a
surrounded incident joins. On seed 1:

| burst | surrounded by | `mixed` in an event, of 164 | drag, 1 in 5, of 48 | frozen, 1 in 5, of 48 | frozen, 1 in 15, of 12 |
| --- | --- | --- | --- | --- | --- |
| 6 in 5 s | 10 | 4 | 32 | 30 | 0 |
| 3 in 5 s | 10 | 12 | 34 | 34 | 7 |
| 3 in 5 s | 4 | 23 | 37 | 36 | 8 |
| 4 in 10 s | 4 | 20 | 39 | 39 | 9 |
| 3 in 10 s | 3 | 60 | 41 | 39 | 9 |
| 4 in 10 s, or 40 s if under 10 km | 4 | 38 | 47 | 46 | 10 |
| 5 in 5 s, or 40 s | 6 | 9 | 46 | 38 | 7 |
| 4 in 5 s, or 40 s | 4 | 22 | 47 | 46 | 10 |
| **4 in 5 s, or 40 s** | **8** | 10 | 46 | 46 | 10 |

With full traffic every setting that was run held all the jammed aircraft, or all but one. That was
the wrong guess: the first setting looked perfect until the traffic was thinned. No single window
served both sudden and creeping attacks. A longer one only for offsets that are still small when
noticed did. 90 s gained almost nothing over 40. A low bar for "surrounded" is what made chains.

## The result, on seed 909

| world | before | now |
| --- | --- | --- |
| `demo`, unrelated incidents in an event | 26 of 26 | 0 of 26 |
| `mixed`, the same | 156 of 168 | 12 of 168 |
| five kinds of jamming, in the largest event | all of 212 to 271 | all, with one event announced |
| drag and frozen, 1 in 5 | not run | 44 of 44, and 42 of 47 |
| drag and frozen, 1 in 15 | not run | 12 of 16, and 10 of 16 |

The worst seeds were 505 for `mixed` (34 of 164) and 77 for the thinnest frozen traffic (4 of 15). An
unrelated spoof inside a jammed area joins its event, as the interface says. Next to try: a shared
bearing for drags, and the model's zones.

Grouping costs more than it did: 39 to 45 ms against 12 to 18 for 300 incidents that open in one
tick, and 2.4 ms against 1 to 2 for one more.

## Ending, and notices

An event ends when none of its open incidents has had a suspect alert for 90 s, which rests on the
engine's update each minute. Reading verdicts would be prompter, but the state could then not be
rebuilt from the alert log. The time is the slowest shard's, so a stalled shard ends no event.

A wide attack starts as several events that merge within seconds. Announcing each would give a burst
of "opened" and "merged", so the first notice waits 5 s. The aircraft's own alerts do not wait. Notices
have their own numbers, because the alert stream's `seq` may have no gaps and carries only incidents.
An ended event never opens again, which keeps "one notice each" true.
