# What an idle cluster costs

With 100 receivers enrolled and none connected, a cluster took a core and wrote 45 GB a day. The targets were 0.25 and 2.

## The roofline

A commit costs about 14 KB of writes over the three replicas, whatever its size. 2 GB a day is 23 KB a second, so the whole
cluster may commit about once a second. Empty entries and ticks were 30 a second, so they had to go, not merely thin out.
Watermarks now travel on the bus, and an idle shard commits every 30 s.

Processor time is all wake-ups. On these virtual machines one costs a Python process 0.25 to 0.4 ms, and 70% of a storage
server's idle time was in the kernel's scheduler. So 0.25 cores buys roughly 700 wake-ups a second for 22 processes.

## Each step

One run each, of 10 to 30 s, on a 32-core host with a load of 20 to 50. Its noise is about a fifth.

| step | cores | of which storage | GB a day |
| --- | --- | --- | --- |
| one prober a machine, five heartbeats a second, no empty ticks; ingest as it was | 0.84 | 0.46 | 26 |
| ingest writes no empty entries | 0.65 | 0.35 | 0.25 |
| two Go processors, and a millisecond of timer slack | 0.41 | 0.16 | |
| teachers wait instead of polling, and beat more slowly; idle lanes are polled at one replica | 0.28 | 0.13 | 0.24 |
| keepers probe half as often, and keep one connection; 90 s, with a load of about 20 | 0.22 | | 0.99 |

The last run's writes are higher, probably since 90 s takes in the ticks and steps that come twice a minute or less.
With the host's load at 120, that code took 0.28 cores.

The third was a surprise. We had expected the cost to be in messages, but `perf` showed threads waking each other, and
Go's monitor napping for 20 µs at a time whenever anything ran. The three servers of one cluster were given different
settings at once, so that they shared the noise:

| `GOMAXPROCS` | timer slack | cores for one server |
| --- | --- | --- |
| 32 | 0.05 ms | 0.113 |
| 2 | 0.05 ms | 0.086 |
| 1 | 0.05 ms | 0.063 |
| 4 | 1 ms | 0.056 |
| 2 | 1 ms | 0.053 |
| 1 | 1 ms | 0.046 |

We took two and not one, so that a copy of a replica cannot hold up live writes.

## Storage at peak

Under load 56% of its time is in the kernel, spread over sockets, file writes and waking threads, so no setting of ours stands out. One run each of `bench peak`, for 100 s on six cores:

| Go's collector | storage's cores | GiB |
| --- | --- | --- |
| `GOGC=40`, which stays | 0.41 | 0.56 |
| `GOGC=15`, in a run where the other roles took a tenth less | 0.42 | 0.47 |
| `GOMEMLIMIT=120MiB` | 2.15 | 0.29 |

## One prober a machine

Every process probed every server ten times a second: 13,000 deliveries a second on twelve machines. Sharing the keeper's
opinion through a mapped file was rejected, since every process would then depend on the keeper, and would need a timer
to notice that it had died. Instead the keeper's report only says that there is no need to probe. A missing or doubtful
report puts a process back to probing for itself, so every failure is handled by the code that handled it before.

## Not done

Asking idle lanes less often than every 2 s. A leader's notice can be lost in a change of leader, and an alert would then
wait for the next poll.
