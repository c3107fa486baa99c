# The archive in an object store

Thirty days of growth on three disks cost about $13,000 a month, at an assumed $80 a TB-month. One copy in an object
store costs a tenth of that. But the store then has the only copy of data that cannot be made again, and stores that
call themselves S3-compatible differ in what they promise.

## Where it goes in the chain

| option | why not |
| --- | --- |
| The writer uploads, and the logs are trimmed behind the store | Not built. A store that is down would stop trimming and fill the logs' disks, which stops verdicts. |
| **The disks first, as before; the store follows, and the disks let go behind it** | Kept. Nothing waits for the store. It costs a few hours of three copies. |

## Two writers of one segment

Two archivers may each have written a segment, with different bytes under the same file names. Thinning rewrites it
too, and an archiver may wake from a pause in the middle of either.

| option | why not |
| --- | --- |
| The same keys, overwritten | A late upload that is garbled replaces a file on whose strength the disks were emptied. |
| Keys named by content, and one manifest | The same, for a second upload of equal bytes. And a stale manifest can replace a newer one whose files are the only ones left. |
| A conditional write of the manifest | Not every such store has it, and one that ignores the condition would lose data silently. |
| **Each attempt has a folder of its own, numbered after those it can see** | Kept. Nothing that is relied on is overwritten. Only one who has just read a later version whole deletes an earlier one, so the latest sound one stays. |

The test puts a rival's whole upload before each of 22 requests, and a death or an error before each, in all pairs.
An attempt that fails deletes its own files, but not once it has tried to write the manifest: that write may have
arrived though it timed out, and another archiver may have dropped its copy since.

Our first keys were the segment's name. Going through the crash points showed that a cluster whose disks are put back
gives old numbers to new segments. It would have found the abandoned history's segment sound, and dropped the real one.
The key now has the time of the listing. A restored cluster has a new id, and so a prefix of its own.

## Who knows that it is there

A record in the catalogue would need every archiver's word, and so stop with a dead one. Each archiver instead looks
for every segment itself, which is two requests, and keeps its own mark in a file. The mark only says what need not be
refilled. A copy is dropped on nothing but a full read by the one who drops it. That reads each segment four times in
all, where once would do for a store that never forgets. We keep it because the three later reads come hours after the
first, and catch a store that acknowledged from its cache and then crashed.

Nothing scrubs the store afterwards. Even listing a month's 86,000 segments each hour would cost more than storing
them at peak.

The client's calls have threads of their own. On the default ones, a store that hangs would have stopped the archiver's
disk work, and so the trimming.

## Keys

The client library falls back to the environment and then to the instance's metadata address. It is given a key and an
endpoint always, from the registry, so that every machine and command sees the same store. That leaves out instance roles.

## The trial

SeaweedFS 4.18 held the archive of a cluster on one machine, which kept each segment for 18 s. 700 simulated receivers fed
33,000 receptions a second for 410 s, each on two connections. The store was killed for 300 s, and took 21 s more to start.
Half way through, one machine's processes were killed and its disks deleted, for good.

The machines held 11 segments when the store came back, and had dropped them 47 s later. The cluster was backed up to the store and
deleted, and restored on other ports with its archive straight in the store. Both exports had the same 13,350,086 receptions,
each once, and exactly the simulator's pairs of receiver and frame. Every frame had a verdict, and 300 verdicts replayed.

The first run, and the first form of the test, lost no machine: they named one that did not exist, and killed its empty list of nodes.
We saw it only because `status` showed no problem afterwards. The test now checks what it kills.

## As built in 0.6

### When a copy is dropped

Declare a store `--durable` only if you would trust it with the only copy. An archiver drops its copy of a segment
once that is `--local-hours` old, and just after it has itself read the store's copy against its checksums. If that
fails, it sends the segment again. So each segment is written once and read four times. After that one archiver
reads a segment every 20 s, round and round, and mends it from any machine that has it. If none has, `status` has an alarm that names it, and only a backup can bring it back.

| the store | result |
| --- | --- |
| is down or full, refuses the key, or garbles or forgets an upload | The machines keep three copies, the logs are trimmed as usual, and no verdict waits. `status` has an alarm with the cause. It catches up by itself. |
| is slow | The same, with an alarm once a segment has waited five minutes. |
| is down, and has the only copy | Whatever needs that segment fails, and names it and the cause. |

An archiver's fact `in_store` is the number of the last segment up to which the store has them all. After a restore, or
with an empty disk, it counts up from 0 as the archiver looks, and the alarm may show until it is done.

To leave a store or move to another, give `--not-durable`, and wait until `status` passes: the machines take
everything back, and need room for it. Then give `--remove` or the new address. Both are refused while a segment
would be out of reach. To move without that room, copy the objects yourself between the two steps.

### What is in it

A segment is in `PREFIX/CLUSTER_ID/segments/DAY/NUMBER-TIME/VERSION/`, with the same files as on a disk. DuckDB reads
them there, with `*/*/*` for the last three folders. Each upload is a new version, and deletes those before it once it
is whole, so for a moment there may be two. A version without `manifest.json` is unfinished.

The retention thins the store's segments by writing a smaller version. Set no rule of your own that expires these
objects, as it would take the evidence of incidents too. A bucket that keeps deleted objects frees nothing.
