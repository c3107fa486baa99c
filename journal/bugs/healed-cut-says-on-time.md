# A machine was healed while only cut off, and statuses said that all was on time

Cured. Found by an independent check of the promises. One machine of six was cut from its peers, but not from its feeders, for longer than the healing waits.
Statuses were on time from 68 to 93 s, and 101 verdicts then came up to 57 s late.

**Cause.** An heir keeps a lost machine's reception log level with the clock, so the shards stop missing it. That took silence for death.

**First fix.** Each gateway says `partial` while a lost machine may hold input, and for 5 s after it returns or is removed. The only proof that it takes none is that its feed port refuses, at the time of the loss.
A later refusal is none, since a machine that comes back first closes its ports. It is the gateway that says so, and not the log, so that nothing else waits for the machine.
In the same case again, `partial` held from 2 s into the cut until 15 s after it.

Sending feeders on before the healing was rejected on paper: it loses frames, and what the machine already held is just as late.

**That broke another promise.** Healing is to end `partial`, but a machine that has lost its power is as silent as one that is cut off, so `partial` stayed for good.

**Second fix.** The machines are alike, but their feeders are not. One that is cut off keeps its feeders, and now takes no new ones. One without power loses them to the others.
So gateways keep each ingest node's last report, strike off each receiver that another machine hears, and tell gateways that start later. With none left, a silent machine counts as dead.

| other options | why not |
| --- | --- |
| A machine that is cut off sends its feeders away before it can be healed. | What it already holds is just as late. |
| Most of its receivers have moved. | The rest may still reach it. |

**Wrong guess:** that this was enough. As the cut was mended, the machine found its log taken and stopped, which sent its feeders on. `partial` ended 11 s before the layout had it back, and 113 verdicts were late under no status.
A gateway now knocks again once they have moved, and any new answer keeps `partial`. It also knocks at storage, since a living ingest node's closed port refuses too.

An independent test found that too, and another hole. A receiver with two connections was struck off at once, so when its other one ended, 55 verdicts were late under no status.
It is now struck off only once it has two elsewhere. Until then it counts whenever it has none. If it is away for a while and comes back, `partial` ends though the machine may hold that while.

On six machines, with healing after 10 s, `partial` now held through a cut and its return. After a loss of power it ended in 26 and 30 s.

**Restarts.** Gateways forgot all this if they restarted together. Each now saves what it knows of lost machines, with the layout's version and a checksum, and believes it only under that same layout.

**Giving up the inquest.** Each fix above inferred a death, and each left holes: a firewall that resets made a living machine seem dead, and no status covered what a dead one's disk held, or a machine that had filled up and sent its feeders on.
Nothing can show that a silent machine holds nothing. So `partial` now holds while any lost machine took feeders, until it returns or is removed. That replaced 234 lines, a file on each gateway and a subject on the bus with 35 lines that read the layout.
A gateway that starts while replicas are being spread is `partial` for 5 s, since a return begins such a spreading and it may just have missed one. Those timers [left a hole, and have gone](taken-back-says-on-time.md).

**The cost** is that healing no longer ends `partial`: an administrator must remove a machine that will not come back. Its alarm says so.

**Exports.** `export receptions` still writes its file meanwhile, but exits with 1 and names the machine. `--without-lost` accepts that. Other exports go by when things were issued, and lack nothing.

**Tests.** tests/live/gateway/test_absentees.py, the last test of tests/cluster/test_healing.py, and `test_a_machine_that_could_be_healed_keeps_its_feeders_and_takes_no_more`.
