# Bounding the work on one address

**The problem.** Work on an aircraft grew with the square of its open messages, and with its history. The limits on floods are for each feed, so 16 lawful feeds [stopped a shard for good](bugs/one-address-burst-stalls-shard.md).

## The options

| option | why not |
| --- | --- |
| Cap an aircraft's open messages, and answer the rest at once. | A true backlog has 1,200 messages, so the cap must be in the thousands, and the work below it stays quadratic. It would also act before copies are gathered, so two feeders could use up the crowd's room. |
| Judge a long line in separate slices. | Each slice but the last must be judged at once, so a backlog loses its half second for other copies, and the order across each cut. |
| Index a crowded history in the table of memos. | Visits would have to make room in it, and a flood would hold memory for ten minutes. |
| **Let every step look at a fixed number of messages.** | Kept. No message is refused, and an ordinary aircraft's verdicts do not change. |

Only the last was built.

| step | before | now |
| --- | --- | --- |
| finding a copy's message | the whole list | beyond 64 open messages, a hash table by bytes, and for repeats by second too |
| lining up | insertion sort | merge sort |
| choosing the next to judge | the whole line, for each verdict | a view of 256, which moves past those that are not in line |
| weighing it | all that are judged and open | the earliest settles early once there are over 64 |
| asking whether bytes are new | decoding each page whose box holds them | past 12 pages, each page has a Bloom filter of 96 bytes |
| placing a late message | all history, up to 40,000 entries | the pages around its time, or at most 4,096 entries, and 400 if they came faster than 8 a second |

The table is scratch space, rebuilt from the open messages, so a snapshot has no part of it and a restored engine says the same.

## Figures

`python -m benchmarks.overloads 600 6000 60000` gives microseconds for each reception, on one core. Each cell is 0.6; now.


CI counts the rows of messages and history that the uncompiled engine reads, since a time would not be steady there.

## The cost

- In a line of over 256, an outvoted message that leaves the view gets a late verdict in place of a `seq`.
- A filtered page holds a fifth less. An address that hundreds of aircraft share is remembered for about 9,000 numbered messages, by calculation, and a copy of an older one is judged again.
- Each tick that visits an aircraft still passes once over all its open messages. They close within about 3 s.
- The hash is not keyed, so bytes that are chosen to collide would make the table slow, as they would the other tables.
