# Proving that a registry is current

A gateway believed its copy of the registry however old that was, and so did the poster of webhooks. Both must now stop serving
whoever was revoked, also when they are paused or cut off. Two other promises pull the other way: one machine's failure may delay
nothing, and without a majority clients must still see `delayed`.

## The proof

| option | outcome |
| --- | --- |
| A write to the registry's ledger for each request, as was done for unknown tokens | Rejected on paper. A ledger has one lane, so its leader's death stops it for an election of 4 to 9 s, just when clients are moving. |
| The same write, renewed in the background | Rejected on paper. The proof must outlast an election, so revoking takes over 12 s, and the marks pile up in a ledger that every node reads whole at its start. |
| Take flowing ticks as proof | They show that a scorer has a majority, and nothing about this node's copy. |
| **Read the ledger's end from a majority of replicas** | Kept. It writes nothing and needs no leader. |

A follower may hold a committed entry and not show it yet, so a plain majority read proves nothing. `edit` therefore returns only once
a majority *shows* its entry, and any two majorities share a replica. A replica counts only if it has all that the asker already
knows, so an emptied one does not. This assumes the lane's usual three replicas. While one is being moved there are more, and
only the 5 s below cover that.

## Who needs which

A plain request waits for a proof made after it came, and again after its body. A stream or a poster cannot ask before each write, so
it holds a lease: 5 s from when the proof was asked for, renewed each second. `tokens revoke`, `operators revoke` and `webhooks remove`
wait those 5 s. A process that is paused between the check and the write sends only what it had before the check.

The lease runs on cluster time, which counts a paused process's sleep. A paused virtual machine's clock may stop, so the lease also
jumps by however far the newest tick or alert is ahead of that clock.

## A stream with no proof

A 503 would be simplest, but then no client would see a status while the majority is lost, and a browser's `EventSource` would never
try again. So a token that the gateway knows still gets 200, and then only `stalled`. A revoked token learns the time, an event id and
that the gateway is in trouble. The same state covers a `Last-Event-ID` that is not checked yet.

## What it costs

- The three commands take 5 s longer.
- With no majority, or on a gateway that is cut off, plain requests get 503. They used to get old answers, most marked `delayed`.
- Every plain request makes two reads from storage. On an idle `up` cluster, 500 requests for `/v1/incidents` took a median of
  3.7 ms against 1.8 before, and 5.1 against 2.3 at p99 (one run each).
- Each gateway, and the dispatcher on duty, makes two such reads a second.
- It saves a write: unknown tokens and UUIDs used to add marks to the ledger, up to five a second.

The fault checks kept all 38 promises with it, through a machine's crash and freeze, the loss of a storage node and of two, 80 resumed
streams and stalled clients (one cluster, seed 0).
