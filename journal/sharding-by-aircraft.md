# Shard by aircraft, not by region

The hub puts a tenth of all traffic, or a third, in one place. We built both designs on the real engine (commit 4672f40,
`benchmarks/sharding.py`) and gave them the same ticks and models. A region is a strip of longitude. Its shard owns the
aircraft that claim to be in it, and hands one over through a snapshot when it leaves. The strips were cut in two ways:
with equal numbers of receivers, which an administrator can do in advance, and with equal traffic, which needs
foresight. All designs gave the same number of verdicts.

Each cell has the busiest shard over the mean, in receptions and then in processor time. One seed, 20 s measured, on a
busy 32-core machine.

| hub's share | shards | by aircraft | equal receivers | equal traffic |
| --- | --- | --- | --- | --- |
| a tenth | 3 | 1.01, 1.03 | 1.06, 1.03 | 1.00, 1.05 |
| a tenth | 12 | 1.01, 1.03 | 1.33, 1.25 | 1.01, 1.10 |
| a third | 3 | 1.01, 1.01 | 1.57, 1.11 | 1.01, 1.32 |
| a third | 12 | 1.03, 1.03 | 2.75, 1.34 | 1.03, 1.38 |

Two things surprised us. Regions took about a tenth less processor time in all (0.40 cores against 0.45), probably
because a shard then touches fewer receivers' rows. And cutting by traffic made the balance worse than cutting blindly:
the engine's cost follows messages more than copies, so the hub's narrow strips were nearly idle.

By aircraft still wins. It is balanced with no tuning at any size, where regions miss 1.25 under the heavier hub. It
needs no handing over, which the benchmark did not even charge for: 2 to 8 aircraft a second, each a commit across two
logs that must keep its order. Ingest can split a batch without knowing where any aircraft is. And under regions a
jamming event would move 300 aircraft to one shard at the very moment that they matter.
