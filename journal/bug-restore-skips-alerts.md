# After a restore, resuming by `seq` skipped alerts

Found by an independent test of the administrator's tools. A program had handled alerts 1 to 6, which followed the backup. The restored cluster
used those numbers again, and the program never got its first six.

A bare number beyond the backup's last cannot say which cluster it counts.

| option | outcome |
| --- | --- |
| Number on from far beyond | The only whole cure, but the interface says that `seq` has no gaps. |
| Tell the two apart in the event id | The interface says that the id is the `seq`. |
| Always refuse, or always resend from the backup's end | No plain client could ever resume on a restored cluster. |
| Refuse until `webhooks resume` | That is run at once, before the programs are back. |
| Refuse what this cluster has not yet sent | Any other reader of the operator's defeats it. |
| **Refuse unless the client names this stream, or its token has read across the restore** | Kept, in `live/gateway/seqs.py`. |

The Python client and `watch` always send the stream's name, or `unknown`, so they are safe. Acks are checked too.

**What remains.** A program that sends no `Skywatch-Stream` can still skip, if another such program with the same token has already
read across the restore, or if it is given a new token after any has. Those two requests are the same bytes as a sound resume, so no
server can tell them apart. An ack is believed once any stream of the operator has read across.

**The cost.** On a restored cluster `Client.alerts(after=N)` needs a cursor file beside it, for an N beyond the backup. A token's first
stream there makes a write, and its first resume at each gateway another.

Tests: the two about a restore in `tests/live/gateway/test_resuming.py`.
