# Scoring on many cores, and the other slow commands

`score` took 50 s for 150 s of peak, on one core. The aim was an eighth of that on sixteen. A first design took 20 to 25 s, and [a line of stages](#a-line-of-stages) replaced it.

These runs are of 32 million receptions, pinned to 16 cores of an idle AMD EPYC machine, in turn with 9566138, on fresh seeds.

## Where the time went

A profile on a busy host gave the engine 30 s, the calibrator 12, intake 7, the learner 5, writing 5 and reading 3.5. Nearly all of it is compiled code or Arrow, which release the interpreter's lock.

## Options

| design | seconds | processor seconds |
| --- | --- | --- |
| 9566138 | 48.5, 53.9, 50.6 | 57 to 63 |
| six shards on threads, meeting at every tick (e8ac7b08) | 52.5, 65.9, 62.0 | 113 to 131 |
| the same with three; with ten and a switch interval of 0.2 ms | 36.2; 66.9 | 98; 149 |
| six shards in processes, a second at a time | 25.0, 23.3, 20.3 | 109 to 127 |

Threads were a wrong guess. The lock was held for only 12 s in all, but a tick releases it hundreds of times, and each return is a sleep and a wake-up. More threads were slower.

The processes pass their data in shared memory, written once. Nothing but paths goes through their pipes.

## The same bits on any cores

The number of shards follows from the receivers, and never from the cores. The teachers run beside the shards, and what they publish takes effect after a fixed time of the recording: 1 s for the calibrator, and 5 s for the learner.
That delay is a cost. From a cold start, 83.5% of a peak's messages were clean, against 84.0% with the same engine on one thread.

Up to 700 receivers there is one shard and no process, since a tick is too short to hand over.

## A line of stages

Running every worker's calls in one profiled thread showed what the first design spent, in seconds on a busy host:

| shards | their input and output | calibrator | intake | learner | writing | reading |
| --- | --- | --- | --- | --- | --- | --- |
| 40.5 | 8.6 | 12.3, of which clocks 8.0 | 7.6 | 6.3 | 5.4 | 2.8 |

Every shard read the whole second, to keep a sixth of it. And one process read, took in, collected and wrote, under one lock, while it also had to hand each second from the shards to the teachers.

Now intake, dealing, eight shards, gathering, clocks, radios and cells each have a process. A value in shared memory can be waited for, so the first process orders five seconds ahead and hands nothing over.
The processes are forked, where each used to import everything again. Shared memory is used again, and the heap keeps what is freed. These were built and measured only together:
on three cores, 35 s against 49, and 98 s of processor time against 128.

The floor is the longest chain. We logged each process's processor time between its waits, and replayed that as if each had a core. On a host where the stages shared three cores' caches:

| | seconds, less about 2 to start |
| --- | --- |
| intake; clocks; a shard; cells, each by itself | 10.6; 9.4; 7.3; 5.3 |
| the whole line | 12.6 |
| if clocks cost nothing; cells; intake | 10.8; 11.2; 12.5 |

So no one stage is worth more than 2 s, and this design cannot reach an eighth. That needs both intake and the clocks' fit split by region. A longer delay for cells would gain 1.4 s, and cost verdicts at a cold start.

### Sparse traffic

In the first design each idle tick was a round trip. One aircraft for 20 minutes took 37 s with 1,000 receivers listed. It now takes 7.0 s, and 5.4 with 60 listed.

Choosing by the start of the file would make early verdicts depend on later frames. So `score` stays in one thread until a second has 10,500 frames, and then hands its state over: the engine as a snapshot, as in resharding.
That takes half a second. The processes are forked beforehand, because by then a reading thread may hold a lock. It never moves back, but it runs through silences of up to 5 s without asking what is due.

## The other commands

| seconds | 9566138 | now | change |
| --- | --- | --- | --- |
| `--help` | 1.65, 1.54, 1.53 | 0.29, 0.40, 0.28 | It reads each command's first sentence from the source. A table of help would be quicker, but says each thing twice. |
| `import beast`, 40 files | 27.5, 24.2, 26.2 | 7.1, 5.7, 5.6 | Merging recopied all held frames for each chunk (13 s). Aligning sorted bytes and looped in Python (4 s). |
| the first `score`, four cores | 115, 102 | 74, 81 | It compiles in several processes, as `up` does. |

These came later. They were timed on three busy cores, in turn with the code before, and the files are the same byte for byte.

| seconds | before | after | change |
| --- | --- | --- | --- |
| `--help` | 0.42 | 0.11, 0.16, 0.15 | Two commands are coroutines, which the search of the source missed. So they were imported, and `aiohttp` with them. |
| `import beast` | 5.8, 6.5 | 5.4, 3.7 | It stops at the first anchor that lays every capture with no skip (0.6 s), and a thread compresses (1.2 s). |
| `simulate` | 17.7 | 14.6 | The next second's flights are flown while this one is heard (4 s of one thread). Parquet's one thread needs 84 ns a row, or 2.7 s. |

[The first compile](first-compile.md) has an entry of its own. `benchmarks/commands.py` times all of these.

## All of them, against 9566138

Seconds, with seed 4711, in turn on one idle 32-core machine. Three groups of commands ran at once, and the cluster had just started.

| command | 9566138 | f5e99b95 |
| --- | --- | --- |
| `score` | 57.2, 50.1, 63.0 | 19.8, 16.0, 19.7 |
| `export receptions` | 23.9, 21.6, 26.7 | 13.9, 13.5, 16.0 |
| one second of them | 18.1, 14.3, 18.8 | 7.5, 6.2, 7.5 |
| one aircraft's; one incident's | not possible | 4.5, 3.4, 4.5; 3.7, 3.5, 4.8 |
| `export alerts` | 1.1, 1.0, 1.1 | 1.5, 1.5, 1.9 |
| evidence | 0.80, 0.73, 1.07 | 0.47, 0.40, 0.53 |
| `replay` of one | 2.9, 3.2, 4.4 | 3.7, 3.5, 4.8 |
| `replay` of 1,000 | 13.9, 13.0, 18.7 | 12.0, 9.7, 13.2 |
| `import beast` | 27.4, 25.7, 36.6 | 5.4, 3.4, 5.1 |
| `simulate` | 34.1, 30.4, 37.9 | 10.4, 9.0, 12.6 |
| `--help` | 1.53, 1.30, 1.28 | 0.17, 0.14, 0.19 |
| the first `score`, four cores | 108, 99, 132 | 70, 63, 88 |

Only `--help` and `import beast` reach their aims. `export alerts` and the replay of one verdict have become slower, by about half a second.
