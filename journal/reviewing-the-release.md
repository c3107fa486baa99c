# A review of the last changes before 0.6.0

This is a review by a model that wrote none of it. It read every change to an existing test, checker, benchmark and promise from dfd310e3 to 581dfd0c, and the riskiest new code.
It ran only the scenes named here, and no cluster. It found no new loss or wrong answer.

## Checks that are less strict

| check | why it stays so |
| --- | --- |
| test_second_copies.py no longer asks that an old second copy is flagged, or that no unflagged copy is recorded over ten minutes late. | Those rules left ingest when the engine began to [remember through a cut](remembering-through-a-cut.md). test_long_cuts.py asks for more, up to half an hour. A copy that was read before its recorded twin was flagged at any age. It now gets a late verdict if it is older than that, or over ten minutes old at a change of engine. We found no test that runs ingest, scorer and engine together through such a cut. |
| The expected failure for copies that are 690 s late with no log held is gone. | The interface allows those a late verdict, and the manual says so. The same scene with a held log is a plain test. |

The other changes are as strict. Those of the gateway's tests follow its inner interfaces, and the change to `worlds.py` mends the truth and no query. The floors in test_sick_clocks.py rose.
Five planted bugs moved with their code, and we did not run them again. The benchmark's load is unchanged.

## Promises

The manual has three new limits. Each is a fault that was newly seen, and is listed as open.

- [Counters that share a wrong rate](bugs/counters-slow-alike.md) can make a `sent` time false.
- With no counter, [a waiting copy](bugs/waiting-spare-hides-arrival.md) can swap two messages.
- `delayed` [often shows](bugs/far-link-stalls.md) while two machines are down.

No bug moved to "Limits". All 37 open ones have a file. Four are about speed or CI and have checks that do not gate, and the other 33 have an expected failure.

## A lost machine also costs `seq`s

13679105 holds `held_from` still while a machine that took feeders is lost, which may be for days. That time also [rules the order](held-logs.md), so the cut's rate of late verdicts goes on after healing.
These are `calm` worlds of tests/core/engine/mixtures.py with moving claims, from seed 400001, first with no log held and then with one held throughout. None broke a promise.

| counters | worlds | messages | late | clean | aircraft alerted |
| --- | --- | --- | --- | --- | --- |
| all | 4 | 37,500 | 17; 182 | 27,578; 27,547 | 20; 20 |
| two in three | 4 | 37,500 | 23; 206 | 24,873; 24,842 | 18; 18 |
| none | 20 | 186,327 | 213; 1,691 | 20,284; 18,641 | 58; 57 |

We left it, since a machine that is out of reach may still take feeders, and so hold an earlier copy.

Memory stays bounded. With a log held for 45 minutes, one frozen aircraft went from 10 pages and 5,504 memos to 28 and 16,304, and was back 100 s after the hold. An engine restored at 42 minutes gave the same verdicts from then on.

## Old and new together

d751e578 decodes the new `Clocks` and `Delays`, which we ran. The rest is by reading.

- An old machine gives no bound, so time waits for the logs as before.
- Each release ignores the other's local checkpoint, and starts from the shared one.
- An old machine reports no stolen time. So if every host takes over 40%, the first machine to be upgraded may call itself slow until the others are.
- A bound outlives a crash, and the old release neither renews nor removes it. If that befalls every machine that stores, and all then start the new release together with clocks that are behind the logs, time can start before the logs. We did not stage that.

## Wrong guesses

We suspected that larger parcels would break the count of what is only in memory, that a long read could be parsed under a feed that another connection had just taken, and that a poll could keep asking one stale replica.
The code rules out each. It also cannot lose a spell from its hour's index, since a spell's key holds its start.
