# Catching up with no core to spare

On busy machines at peak, verdicts were late for up to 54 s after a repair, and `delayed` came and went for minutes.
Virtual machines differ too much from hour to hour to compare code on, so we made
[tight machines on one host](#on-tight-machines), which showed all the same misses. We logged
each process's time running and waiting for a core, and how late each tick was at ingest, scorer and gateway.

## Where the time went

With no fault there is no peak to remove. The cluster takes 1.9 cores with no feeder at all, on probes, heartbeats and
ten empty ticks a second, and 4.25 at peak. The engine is about 0.3 of that. `bench peak` takes 3.3, with no TLS and no
restless clients; we did not separate those. On a virtual machine the tunnel adds 0.3 cores, and a venv copied without
bytecode had slowed every start.

After a fault, a scorer that was catching up got 0.25 of a core, and waited for one twice as long. Standbys, archivers,
learners, the scrub and the loading of all their code took nearly half of the machines. Their niceness did little: it
was set only after the first imports, and a verdict sleeps and wakes many times on its way.

## Options

Each of the first rows is one run. The figures are when the last `delayed` came after a cut on all three, and after one machine's return.

| option | seconds | kept |
| --- | --- | --- |
| as it was | 39, 45 | |
| `SCHED_IDLE` for all background roles and standbys | 24, 19 | No. Lag was the lowest of all, but a standby fell 18 s behind and was still falling. An unprivileged process cannot leave that class to take over. |
| `SCHED_BATCH`, at niceness 10 and 19 | 23, 38 | No, for the same reason. |
| Background work waits while a scorer or gateway on its machine is 0.4 s late | 22, 44, at lags of 1.3 s or less | Yes. It needs no privilege, and its patience is bounded. |

Then, each found in the trace of the run before:

| found | cure |
| --- | --- |
| Standbys loaded their code while the writer ran its ticks again. | They launch once verdicts are on time. Our first version launched all at that moment, and put the lag back to 3.9 s. Now each launch looks again, and loads at low priority. |
| A standby ran 37 s of ticks again, past newer checkpoints. | It skips to the newest. |
| A returned machine was half idle, since its scorer gave way to the lateness that it would have cured. | The preferred scorer never gives way. |
| Loading cached code first set up all of Numba's compiler, about 0.3 s a node. | It no longer does. |
| A starved gateway with 43 streams read nothing for 1.8 s. We infer that every stream was due in each of the dozen turns of the loop that a read takes. | Streams are served in rounds, with a rest after each. |

## On tight machines

Three `serve` machines with TLS were pinned to two cores each of one host. A real-time busy loop takes a fifth of every core,
so with no fault they are 89 to 95% busy. The load is `python -m tests.faults load`, with 45 streams. Commits da34a45 and
6753593 ran side by side three times, with seeds from 22104. Each repair was watched for 40 to 50 s.

| fault | last lag over 3 s, in seconds after the repair: da34a45 | 6753593 | statuses `delayed`, from 20 s on: da34a45 | 6753593 |
| --- | --- | --- | --- | --- |
| all three killed, for 8 s | 41, 33, 25 | 17, 13, 14 | 83, 69, 28% | 15, 8, 22% |
| one killed, for 15 s | 11, 31, 31 | **36**, 11, 11 | 31, 83, 73% | 54, 2, 3% |
| one frozen, for 15 s | 30, 34, to the end | **to the end**, 10, **40** | 55, 61, 90% | 100, 4, 70% |

- Machines this busy do not keep the interface's 20 s. After a fault most clients end up on one gateway, and if its machine
  has no time to spare, that gateway alone can fall further and further behind.
- In the first 25 s of feeding, the lag reached 1.3 to 2.0 s, against 2.2 to 4.3 s.
- Streams of running gateways paused for over a second 64, 0 and 18 times, against 123, 77 and 497.

## The faster encoder that we declined

Half of a gateway's time is JSON. Commit b1818a3 wrote it with compiled code, in 0.8 microseconds a verdict against
2.6, with the same bytes. But it spelled ids and rounded numbers a second time, beside `verdict_table`, so we removed it.
That has a price. With it, the lag was under 3 s from 18 s after each of nine repairs (11, 12 and 8 s after the freezes),
and `delayed` was in 0 to 17% of later statuses. Without it, three of nine repairs took 36 s or more. In the one that we
traced, the shards were on time, and the gateway that had 42 streams fell 41 s behind alone.
[A later look](gateways-after-faults.md) found a library for it, and larger wastes beside it.

## What it costs with no fault

`bench peak` on an idle machine, 412a943 and 8d73ad7 in turn, on three seeds from 31000: 3.57, 3.47 and 3.69 cores before, and
3.82, 3.33 and 3.11 after. Memory went from 4.9 to 4.5 GiB. The p99 was 2.14 to 2.15 s in all six, and no verdict was missing.

## Left as it is

- **The limit of `delayed`.** [The argument for 1 s](verdict-stream.md#what-delayed-counts) still holds.
- **The burst 7 s after feeders connect.** Three ticks of the engine take 0.10 to 0.16 s each, probably because every
  aircraft ends its first tally at once. We had guessed at the first version of the cells. Spreading it would change verdicts.
- **Whether shedding feeders had made power cuts slower.** We did not compare those two commits.

A flood's `delayed` was not a matter of priority. Each flooded address kept 260 messages open, and the engine missed the
cache at each step of their list. It now groups a flood aircraft by aircraft.

## As of 0.6

Learners, archivers and calibrators run at a lower CPU priority than the nodes that a verdict waits
for. While a machine's scorer or gateway is over 1.3 s late, some of its other work also waits:

| work | waits |
| --- | --- |
| learning cells; checking replicas; checking and refilling the archive | for up to 20 s, then half of the time |
| writing the archive, unless it is a minute overdue | the same |
