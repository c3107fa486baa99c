# The aims for speed and cost, and what was reached

Most are missed. `growth` no longer collapses, and most commands are quicker, but `peak` costs what it did. All runs are on fresh seeds, and none is left out.
Except for `world` and the hour, they had an idle 32-core AMD EPYC virtual machine. [The manual](../docs/performance.md) has the commands and commits.

## The cluster

| benchmark | aim | reached | why |
| --- | --- | --- | --- |
| `peak` | 1.7 cores | **Missed** by 0.7 to 1.3: 2.4 to 3.0. | No role is large. A scorer pays [more for each tick than for the engine](messaging-cost.md). |
| its memory | level under 3.5 GiB for an hour | **Missed:** 3.8 to 3.9 within 90 s. [The hour](#the-hour) was run only at half the size. | Scorers hold [ten minutes of history](scorers-in-a-cluster.md), twice. |
| `growth` | 8 cores | **Missed** by 2.5 to 3.1: 10.5 to 11.1. | The engine, ingest and storage [leave too little](scorers-in-a-cluster.md#against-9566138), and a cold start's [second look](second-look.md#in-a-large-network) takes most of a core. |
| its p99 | 2 s, in five runs of five | 1.25 to 1.42 s, in three of three. Two more were not run. | |
| the engine | 400 ns at 33 and 269 copies | 401 and 410 at 32. At 267, 290 to 310 [at 56d7a857](scorer-cost.md#where-it-stands). | Making the hub's input again outlasted the time that we gave it. |
| `world` | 32 cores; 60 GiB; no process over half a core | **Missed:** 44 to 47; 59 to 65; the learner 0.76 and ingest 0.64. That is one minute with no fault, and not twenty. | [Second copies](bugs/long-entries-keep-twins.md), and [ingest](world-runs.md#still-wrong). |
| its waits | p99 2.5 s; none over 5; median alert 2.2 s | **Missed:** 2.1 to 4.6 s by the 10 s; 11 of 22,319; 3.0 s over the whole run. | Probably entries of 0.6 s and the distance: the median verdict takes 1.4 s. |
| the cut | p99 5 s in every 10 s | **Missed** in 9 of 60, by up to 5.7 s, and in 7 of 60 afterwards. | In the cut, [probably two starved hosts](world-runs.md#the-third-visit). |
| | 95% of well-covered jumps alerted in 5 s | 95.5% of all 3,814 attacks. Jumps were not counted apart. | |
| | caught up in ten minutes | **Missed:** the archive was 550 s behind, and `delayed` still showed. | Not traced. |
| | under 2 Gbit/s | Met in the cut. **Missed** for a minute after it: 7.5. | [Replicas' copying, and gateways](world-runs.md#what-crosses-the-links). |
| 2,000 streams reconnect | all current in 30 s | **Missed** by one stream, at 51 s, in the [second visit](world-runs.md#the-second-visit). Not run again. | It was [worldwide](worldwide-streams.md). |
| a machine frozen | longest wait 4 s | Met: 3.3 to 3.6. | |
| | `partial` for 5 s | **Missed** in two of three: 14.3, 4.3, 5.5. | [Judging a backlog's end](cheap-lateness.md#on-a-cluster) is allowed 2.8 s. The 14.3 is not traced. |
| storage down | live in 5 s, with alerts as usual | **Missed** by 11 to 16 s. 41% of new spoofs were alerted in 5 s, against about 90%. | Elections, and then [the minute is judged in order](cheap-lateness.md#where-the-time-goes-after-storage-is-back). |
| twofold overload | 90% of the best rate | **Not shown.** If the best on half the cores is half the usual, it is 84, 98 and 86%. | Ingest and storage [cannot slow down](cheap-lateness.md#where-lateness-still-made-work-dearer). |
| | on time within twice the backlog's work | Met: 5 to 10 s, for 31 to 35 s of backlog, with ten cores to do it on. | |

### Against 9566138

In turn, with seeds 48151 to 48153, and each commit's own load generator. Each `peak` cluster started as `growth`'s load ended, and that cluster was gone before anything was measured.

| | `growth`, 9566138 | 11cb4ca2 | `peak`, 9566138 | 11cb4ca2 |
| --- | --- | --- | --- | --- |
| cores | 12.6, 15.6, 15.5 | 11.1, 10.5, 10.8 | 2.51, 2.44, 2.53 | 2.37, 2.40, 2.99 |
| of them scorers | 6.3, 9.1, 8.4 | 4.5, 4.2, 4.3 | 1.03, 1.01, 1.04 | 0.98, 1.00, 1.26 |
| GiB | 24.5, 26.0, 27.2 | 16.4, 17.0, 16.4 | 3.66, 3.63, 3.64 | 3.78, 3.79, 3.94 |
| verdict p50, s | never | 0.73, 0.67, 0.67 | 0.42 | 0.33, 0.33, 0.35 |
| verdict p99, s | never | 1.42, 1.29, 1.25 | 1.95, 1.95, 1.96 | 1.85, 1.85, 1.87 |
| timed, with no verdict by the end | 98, 71, 84% | none | none | none |
| attacks | 52, 51, 52 | the same | 29, 29, 31 | the same |
| alerted in 5 s | none | 50, 50, 50 | 24, 25, 27 | 27, 26, 29 |
| honest verdicts clean, % | 96, 88, 96 | 99.1, 98.9, 99.1 | 86.4, 86.5, 87.0 | 86.0, 86.2, 86.7 |
| the load's own worst lateness, s | 18.6, 9.2, 7.9 | 0.2 | 0.1 | 0.1 |
| time its CPUs waited for the host's, with `peak`, s | 544, 135, 50 | 145, 12, 11 | | |

9566138 collapsed, so its cores paid for only part of the work. In the dear third `peak`, every role and the load generator took about a quarter more, which points to the host.
`growth` took 9.4 to 11.1 cores [at 7e3a6744](messaging-cost.md#in-all), in shorter runs with no attacks on another host. The two were not run in turn, so it may have become dearer since.

### Against 8ebd19b, the first to carry the peak

`bench peak --set other_frames=6 --set duration_s=70`, in turn on ten cores, with seeds 48161 to 48163. That is too short for attacks. Beside each of the six runs, d8466202 ran the other two routes on ten cores each.

| | 8ebd19b | d8466202 | with `--route twice` | with `--route relay` |
| --- | --- | --- | --- | --- |
| cores | 4.43, 3.98, 4.09 | 2.70, 2.68, 2.56 | 3.06, 3.13, 3.03 | 2.93, 3.04, 2.92 |
| the same, beside 8ebd19b | | | 3.60, 3.15, 3.29 | 3.51, 3.04, 3.14 |
| GiB | 6.56, 6.62, 6.68 | 3.48, 3.54, 3.36 | 3.5 to 3.7 | 3.4 to 3.7 |
| verdict p50, s | 0.33, 0.32, 0.32 | 0.34 | 0.37 to 0.39 | 0.46 to 0.48 |
| verdict p99, s | 2.17, 2.16, 2.16 | 1.87, 1.86, 1.88 | 1.89 to 1.97 | 1.98 to 2.01 |
| of 165,000 timed, with no verdict | 0, 1, 1 | none | none | none |
| honest verdicts clean, % | 88.7, 88.6, 88.4 | 86.9, 87.0, 86.4 | 86.4 to 87.0 | 86.4 to 87.0 |

So it takes a third fewer cores and about half the memory, and calls two points fewer clean.

### The hour

`bench peak --scale 0.5 --set seed=48113 --set other_frames=6 --set duration_s=3640` at c794dec1, with its load, on three cores of a busy machine. Compiling, and later a whole test run, shared those cores.
The load fell up to 79 s behind, so only the memory means anything. No answer was wrong or missing, and no honest aircraft was alerted.

| mean GiB in each ten minutes | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| scorers | 0.75 | 1.09 | 1.12 | 1.12 | 1.24 | 1.22 |
| gateways | 0.14 | 0.16 | 0.16 | 0.17 | 0.18 | 0.19 |
| all but the learner | 2.33 | 2.82 | 2.78 | 2.79 | 3.15 | 2.97 |
| the learner | 0.37 | 2.55 | 3.63 | 4.08 | 3.51 | 3.30 |

**The learner was the surprise.** A stall in the fifth minute owed 2,268 aircraft a second look. Four looks began in the hour, and two ended. No short run shows that memory. Gateways rose throughout, by little.

## The commands

Seconds, in turn, with seed 48121. In the third run of f47fcd5c, its CPUs waited 436 s for the host's, against at most 7 in the others.
The aims were set on a busy machine, so the gain is what counts. It is the ratio of the medians. Figures marked * are from [an earlier run](score-in-parallel.md#all-of-them-against-9566138).

| command | 9566138 | f47fcd5c | aim | gain; that asked for | why |
| --- | --- | --- | --- | --- | --- |
| `score` | 50.9, 53.2, 50.4 | 16.1, 16.0, 34.0 | 9 | **3.2**; 8.1 | Intake and clocks are [one process each](score-in-parallel.md#a-line-of-stages). |
| `export receptions`, one second | 16.3, 16.5, 15.2 | 5.9, 5.2, 11.8 | 2 | **2.8**; 12.5 | Imports, and [parts are read whole](archive-selecting.md#a-second-pass). |
| all of them | 21.9, 22.5, 22.4 | 12.2, 13.0, 18.0 | 7 | **1.7**; 4 | [Five passes](archive-selecting.md#selecting) over the rows. |
| one aircraft's; one incident's | not possible | 3.4, 3.2, 5.5; 3.3, 3.3, 7.2 | **2** | | As for one second. |
| evidence | 0.80, 0.73, 1.07* | 0.38, 0.34, 0.63 | 0.15 | **2.1**; 3.3 or more | Ticks that are not yet archived [have no index](archive-selecting.md#a-second-pass). |
| resuming a stream, at 62415176 | not run again; it was 3.1 | 1.6 to 1.8 | 1 | **1.8**; 3.1 | Ticks are [not stored by region](cheaper-load.md). |
| `replay` of one | 3.2, 3.4, 4.3 | 3.7, 3.0, 8.3 | 2 | **0.9**; 2.1 | [Starting a process](replay-speed.md#a-second-pass) takes 1.6 s. |
| `replay` of 1,000 | 13.4, 13.8, 13.6 | 10.5, 8.8, 23.8 | 7 | **1.3**; 2.4 | [No one part is large](replay-speed.md#a-second-pass). |
| `import beast` | 24.2, 25.0, 32.1 | 3.7, 3.6, 6.7 | 5 | 6.7; 4.4 | Met. |
| `simulate` | 27.5, 28.6, 29.2 | 9.0, 8.2, 21.4 | 8 | **3.2**; 5.3 | Flights and Parquet have [one thread each](score-in-parallel.md#the-other-commands). |
| `--help` | 1.53, 1.30, 1.28* | 0.14, 0.17, 0.25 | 0.2 | 7.6; 8.5 | Met in seconds, and just short as a ratio. |
| the first `score` | 98, 105, 113 | 58, 61, 106 | 40 | **1.7**; 2.5 or more | [One job takes 47 s](first-compile.md#what-is-left) to compile. |

The archive's aims were 8.5 bytes a reception at `peak`, and 6.5 at `growth`. Receptions and verdicts take 8.54, and 6.54 at a tenth of `growth`. With everything else it is [9.2 and 7.1](../docs/archive.md#size-and-cost).
Checkpoints were [not halved](messaging-cost.md#checkpoints).
