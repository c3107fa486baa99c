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

| axis | 600 messages | 6,000 | 60,000, now only |
| --- | --- | --- | --- |
| `burst` | 12.0; 10.2 | 115.4; 7.5 | 9.9 |
| `corroborated_burst` | 13.9; 10.9 | 31.4; 5.4 | 7.4 |
| `undated_burst` | 27.1; 23.0 | 22.5; 3.6 | 5.3 |
| `second_burst` | 11.4; 9.0 | 34.4; 3.0 | 4.7 |
| `feeds` | 12.7; 8.0 | 52.6; 4.0 | 6.2 |
| `copies` | 6.9; 6.4 | 1.4; 1.3 | 0.3 |
| `sharing` | 24.2; 14.3 | 130.5; 9.8 | 9.8 |
| `backlog` | 5.5; 3.0 | 22.2; 2.4 | not run |
| `undated_backlog` | 11.7; 11.9 | 34.2; 8.0 | not run |
| `passed_backlog` | 7.2; 5.5 | 18.2; 9.2 | not run |
| `undated_passed_backlog` | 9.7; 9.7 | 19.6; 9.2 | not run |
| `repeats` | 7.2; 5.6 | 29.0; 3.1 | not run |

Each is one run on a busy host. The cluster that had stopped now went at most 0.6 s without a verdict, with no takeover. The longest tick above was 1 s, for 60,000 messages with three hearers each.

CI counts the rows of messages and history that the uncompiled engine reads, since a time would not be steady there. That is slow, so it counts only the two dated backlogs, and checks the verdicts on every axis.

## The cost

- In a line of over 256, an outvoted message that leaves the view gets a late verdict in place of a `seq`.
- A filtered page holds a fifth less, so the caps on pages rose by a third. At first they had not, and an independent test with 100 aircraft on one address had 40 of 2,081 messages judged twice. An address that hundreds of aircraft share is remembered for about 12,000 numbered messages, by calculation, and a copy of an older one is judged again.
- Each tick that visits an aircraft still passes once over all its open messages. They close within about 3 s.
- The hash is not keyed, so bytes that are chosen to collide would make the table slow, as they would the other tables.
