# A disk that was lost just as a server was removed could leave the servers without a leader

**Cured.** Found by [the model of changing clusters](../membership-by-voters.md), and then made on real servers. Nothing was lost, and lanes went on, but none could be made, moved or copied.

**Cause.** A server leaves the layout first, and the group of all servers a second or more later. If four become three, and another machine loses its disk in between, only two of the four voters have a log.
JetStream counts an empty server's vote only when all vote, and the removed one never will.

**Fix.** When every voter has answered but those that the layout has removed, and one is empty, the keeper of the furthest log has its own server count empty votes (`membership.quorum_with_empty`).
That is JetStream's `META.RESCUE`, with the majority left as it is. The server refuses it while it knows of a leader, and it ends when the removed server is expelled, or after five minutes.
The furthest log has all that was saved: of the majority that saved an entry, at most one is removed, and at most one is empty, or two of six.

| option | verdict |
| --- | --- |
| Expel the server before the layout drops it | A controller that died between the two would leave a server in the layout whose name JetStream refuses for five minutes. |
| Let the controller send the request to all, as JetStream means it | Any log could then win with empty votes. With six voters and two empty disks, that loses a change. So the routes do not carry the request. |

A dead machine that has not been removed still counts. With that and a lost disk among four, the others wait, since the dead one may have the only copy of a change.

**Tests.** The last of tests/storage/log/test_empty_votes.py, on real servers, and test_growing.py, which waits for good with the rule taken out.
