# What a gateway costs, and why operators have no home

[Later work](gateways-under-strain.md) profiled the cut and the repair.

**Problem.** Gateways took 7.1 of `world`'s 45 cores, and 9.3 of 51 in a later run on slower hosts. The aim was a third. **It is missed: they now take 5.1 of 32.**
Those are single runs on 24 machines, and the last also has ticks of 0.4 s in place of 0.6.

## The floor

The streams carry 1.24 GB/s, two thirds of it to ten worldwide ones, in 6,500 writes a second. A bare uvloop server with TLS, on the busy EPYC of the figures below, took 0.6 to 1.1 ns a byte,
and 25 to 35 µs for a small write. At 0.9 ns and 30 µs that is **1.3 cores before any verdict is read or spelled**. The earlier estimate of 0.6 took bytes that stay in the cache.
On the 24 machines the kernel, TLS and its copies are 1.7 of the 5.1.

## Three ways to spell a verdict once

`python -m benchmarks.delivery` runs one of the 24 gateways. The sums are for all 24, from one run of each load, and two of the first row's.

| design | one gateway's cores | all | what it costs |
| --- | --- | --- | --- |
| **Streams go anywhere** (`world`, `worldwide`) | 0.09; 0.26 with a worldwide stream | 3.9 | |
| An operator's streams share one of the 24 (`home-of-24`) | 0.08 | 3.6 | Steering. |
| Six homes, and three worldwide streams to a gateway (`home-of-6`, `worldwide-home`, `no-streams`) | 0.22; 0.39; 0.02 | 2.9 | Steering. A lost home moves four times the streams, and they took 5 to 8 s to be current against 1.5. |
| The writer spells, and gateways pass the bytes on | Not built. | | JSON is five times the bytes. To receive one costs more than to spell it. |

Only the homes that cost more to lose gain much. And a gateway cannot steer most clients: `curl` follows no redirect, browsers drop the token on one, and a proxy may hide the other gateways.
So we built no steering. An operator's streams on one gateway share their bytes, and programs that are given the same list of addresses meet there by themselves.
`bench world` scatters them, which is the worst case: 15 copies of the sky are fetched and spelled. So `--near` needed no change.

## What we changed

| finding | cure | by itself |
| --- | --- | --- |
| A round's JSON was written to cold memory, kept for 3 s, and copied seven times. | Pages keep rows. A piece of 56 kB is spelled as it is sent, and kept only until the operator's other streams have it. | With the next two rows (57db1489), 0.35 to 0.25 cores with a worldwide stream, and 0.13 to 0.105 without. |
| Zstandard took 14% of such a gateway, mostly for ids. | An id is sent as an index and 16 bits. | That share fell to 2.5%, and the writers' answering from 0.16 to 0.05 cores. |
| Worldwide gateways were meant to share one compressed answer. It held a count of bytes that differed with each one's other operators. | They share it by its ticks. | Found by reading, and not timed. |
| Numba copied each constant by a loop, and counted each id's digits by another. | `memcpy`, and a count of leading zeros. | 600 to 290 ns a verdict of 44 ids, in the cache. |
| Every gateway counted the receivers twice a minute, and decoded the model for that. | One counts and tells the rest. | It was 12% of the samples on the 24 machines. No benchmark of ours had it. |
| Each stream made a compiled call for each tick. | A tick's first pieces are spelled in one. | Spelling fell from 26 to 10 ms a second, on a host that was also a quarter faster. |
| A round of 0.4 s ended just before a tick of 0.4 s came. | It lasts 0.47. | From issue to client, p99 fell from 0.29 to 0.07 s. |
| The index committed each step of the alert log. | It commits once a second, unless somebody asks. | Not timed. It was 4% of the samples. |

5beaca6d and eca5b57d, side by side on four busy cores, twice. The old one has its ticks of 0.6 s, which are cheaper.

| | `world`: old | new | `worldwide`: old | new | `peak`, once: old | new |
| --- | --- | --- | --- | --- | --- | --- |
| gateways' cores | 0.125, 0.135 | 0.090, 0.093 | 0.377, 0.377 | 0.271, 0.251 | 0.198 | 0.164 |
| writers' | 0.063, 0.068 | 0.043, 0.047 | 0.161, 0.146 | 0.078, 0.072 | 0.039 | 0.045 |
| from issue to client, median, s | 0.07, 0.07 | 0.03, 0.03 | 0.24, 0.26 | 0.11, 0.11 | 0.02 | 0.02 |
| all current after 10 s away, s | 2.8, 2.3 | 1.5, 1.5 | 9.2, 11.2 | 5.7, 8.6 | 1.0 | 1.0 |

Polls of 128, 256 and 768 kB cost the same.

## Backlogs

After a cut, eight gateways [read 4.6 Gbit/s while their streams hardly moved](world-runs.md#what-crosses-the-links), and a ration had not held.

- **The log was read about once for each few streams.** A page served only those that were waiting, and the others came back for it a moment later. Now the next read waits for the streams that were served the last,
  as long as they take pages twice as fast as those were made. In `test_convoys.py`, 24 streams had the log read 6.8 to 7.0 times, and now 1.2. With all else new but the wait, it is 8.0.
  With real servers, 90 s away (`backlog`) took 3.0 GB and now 1.7, which is once.
- **Why the ration probably failed.** It spared the last 128 ticks, which were half of that cut. And each stream asked each log where it began, which took several whole entries from far replicas, outside the ration.
  By arithmetic either gives about the 20 s at 4.6 Gbit/s that were seen. We did not run that code again. The streams now share that question.
- **Reading once is not enough,** since eight gateways that gain five-fold would still take about 4 Gbit/s. So what a gateway missed comes from far replicas at 1.2 Gbit/s for its whole data centre, and freely from the one that is being refilled there.
  On the 24 machines, gateways then took 0.5 Gbit/s into the returned data centre.
- **Catching up starved new connections.** With 80 streams at work in each turn of the event loop, a gateway opened three streams a second. One stream now catches up in a turn.
  That alone was far worse: streams then asked one by one, each page served four operators, and none gained. So the convoy holds for the writers' pages too. 165 streams were then current in 8 s.

## Looking back, at `peak`

`python -m benchmarks.looking_back`, three requests each. The cluster and its load filled their four cores, so these waits are long.

| seconds | before | after | after, with no load and all archived |
| --- | --- | --- | --- |
| playback of the last 30 s | 3.2 to 5.0 | 3.4 to 3.7 | 0.4 to 0.5 |
| of an archived 30 s | 1.3 to 2.5 | 2.7 to 4.1, while profiled | 0.5 to 0.6 |
| tracks of the last 150 s | 6.7 to 12.0 | 2.0 to 3.1 | 0.2 |
| a route of 100 waypoints | 0.1 to 0.5 | 0.1 to 1.0 | |

Tracks decoded 2,250 whole ticks. A tick now keeps all but its verdicts in a frame of their own, and the archive goes first. Dropping other operators' rows before a table is built gained nothing that this host could show.
**The aim of 2 s is missed on a full machine.** What is left is decoding every operator's verdicts to find one's.

With 1,070 victims at once (`benchmarks.event_storm`), the dispatcher's longest turn was 0.14 s, and it took 6% of a core.

## What stands in the way

- **Python is 42% of the 5.1 cores,** and flat: about 11% of the samples make events, 9% pass them through asyncio and aiohttp, and 12% take the shards' answers. Twice the floor needs most of that gone, which means a native server.
- **`malloc` is 4% with no fault, and 8% after a repair,** in glibc's search of its free lists. The benchmark shows 1%, so a long-lived heap is the likely cause. We tried no other allocator.
- **A gateway has one thread, so a ten-minute backlog takes minutes.** After the repair the returned gateways stayed at a core each, and some had not finished seven minutes on. They also index ten minutes of alerts, and read the log apart for a worldwide stream.
  Clients that know a second address owe nothing.
- When all 2,000 streams [reconnected at once](where-the-time-goes.md#other-limits), one took 32.5 s against a target of 30. The rest took 24 s or less.
