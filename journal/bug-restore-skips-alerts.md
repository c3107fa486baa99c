# After a restore, resuming by `seq` skipped alerts

Open for programs that share a token and send no header. Found by an independent test of the administrator's tools. A program had handled alerts 1 to 6, which followed the backup. The restored cluster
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

At first a token that was newer than the restore, and any ack, were believed once any stream of the operator had read across. That spared those who change
tokens. But a program whose token was issued after the backup needs a new one, and has an old `seq`. And a program that retries its last ack moved the shared cursor past
new alerts. Now each token must have read across for itself.

**A second program that keeps trying.** It was refused while its number was beyond the cluster's last, and then let through in silence once the cluster got there. A token that has read
across cannot itself hold such a number, so that try proves a second program. The gateways now save the highest such number for each token, and go on refusing it.

An independent test showed the price. If the other program is later sent that very number, and reconnects with it, it is refused too. It is told to go back to the backup's end, so it gets
alerts twice and skips none. We kept that, as the safer of the two mistakes. With three programs, the lower of two such numbers is still let through.

Saving every refused number would also catch a second program that tried before the first had read across. But a lone program is refused at that point too, and would be refused again
if it later reconnected at the same number. That would break a sound resume in the documented use, so we left it.

**What remains.** A program that sends no `Skywatch-Stream` can still skip, if another such program with the same token has already read across the restore, and the cluster reaches its number before its next try. That
request is the same bytes as a sound resume, so no server can tell them apart. Spelling the ids `07` after a restore would tell only clients that echo them from
those that do not, and a bare `7` would be as unclear as before.

Take one program that reads this cluster's 3 and 4, saves 3, dies and resumes after 3. Take two that share a token, of which the first reads the same and stops, and the second resumes
after the old cluster's 3. The gateway gets the same requests in both cases. It must send 4 alone in the first, and 3 as well in the second. Their addresses do not help, since
two programs may share a host, and one may move. We serve the first case, which the interface promises and which comes up at every reconnection.

**The cost.** On a restored cluster `Client.alerts(after=N)` needs a cursor file beside it, for an N beyond the backup. A token's first
stream there makes a write, and each resume with no header from beyond the backup another. A program that sends no header and changes its token must open one stream with no `Last-Event-ID` first.

Tests: those about a restore in `tests/live/gateway/test_resuming.py`. The one with a shared token is expected to fail.
