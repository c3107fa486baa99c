# Saying what was not heard in the past

**The problem.** [The status](status-by-place.md) says what is lacking now. Of the past, [an empty answer read as an all-clear](bugs/unheard-reads-as-clear.md): for a stop, a silent district, and any time before the cluster began.

**The design.** `unheard` in live/gateway/heard.py lists the parts of a period that were not heard, and every answer about a period has that list. It joins two things that the alert log already held:
the operator's gaps, and the *runs* in which the dispatcher's steps came on time and the shards' ticks went on. The gateway's index keeps a row for each run. So nothing new is written, and the past of every earlier release gets it too.

| considered | why not |
| --- | --- |
| Open a gap for a stop | Nothing runs to open it. One made afterwards would page people about what is over, and not cover the time before the first start. |
| Save the map of coverage | It is exact, but would be 2,880 maps of the world a day, and a month's question would read them all. |
| Go by the counts of flights | A small region has none in most half minutes, and the hourly ones go after 31 days. |
| Read the shards' ticks | They are trimmed and thinned, and a month has millions. |

**What failed.** We first took any 25 s without a step for a stop. On real processes a stop and a start took about 20 s, and was not listed. A step is due every 15 s, so we had any wait of over 17 s be
filled with ticks, as it is in a failover. The next restart was quicker still, so now the wait for a new writer's first step must be too. In the first run, two steps that an idle cluster saved together passed for a run. One must now last 5 s.

**On real processes,** with 30 receivers, before those changes:

| what was done | when, in s | listed |
| --- | --- | --- |
| 20 receivers fell silent | 71 to 122 | a gap, 68 to 128 |
| All fell silent | 148 to 194 | a gap, 148 to 199; and nothing heard, 163 to 194 |
| The cluster ran with no feeder | 270 to 340 | a gap, 266 to 340; and nothing heard, 270 to 327 |

tests/live/gateway/test_unheard.py draws random lives of a cluster. In 400 of them every stop and silence was listed, and no other time, from 21 s after each change.

**Green cells.** The map of interference needs the place too. As each half minute's counts are saved, the flights in cells that the coverage map calls blind at their level are counted apart.
Leaving them out would have raised the share of affected ones, and called a rim jammed. It costs five more columns.

**What it still misses.**

- A stop of under 5 s, and a freeze of under 17 s.
- It can list too much. In the one run since the last change, a dispatcher was killed at 23 s and the cluster restarted from 45 to 60 s, and all of 11 to 57 s was listed.
  That is untraced. The successor's first step may have come before it had read every tick, or shards may tick less than ten times a second.
- A gap lapses after an hour. A district that stays dead is then ordinary blind airspace, which only the two maps show. A fleet has no gaps.
- What feeders spooled through a stop is judged afterwards, but its time stays listed.
- `POST /v1/route` goes by the coverage map, which waits for feeders to redial. It stayed `clear` for 12 and 16 s in those two silences, since the status does not call the silence of most of the network a delay.
  Having every gateway hear every ingest node's reports would cut that to about 4 s, at a cost for each pair of nodes. The console doubts its route as soon as it hears no aircraft.
- Exports are plain tables, and do not have the list.
