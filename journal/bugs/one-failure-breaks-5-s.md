# One failure at peak can hold verdicts past the promised times

**Open.** Found by the fault rig: 6 to 7 s after a cut, a freeze or a loss of power, far longer on a slow link, and 8 s in a reshard.

One cause, [dear second copies](never-catches-up.md), is treated. Two more are [traced and cured](../losing-a-data-centre.md#all-eighteen-at-peak): a scorer that had once been deposed
waited 3 s for the dead log at its next takeover, and a late shard went on waiting for one. The first needs no distance, and fits the 6 to 7 s above, which came in chains of faults.
On three machines only a single freeze has been run again, and its longest wait was 3.6 s. It needs the peak's load, and tests are not
timed, so only `python -m tests.faults` at peak shows it.

Between three data centres, [five waits in series](../failing-over-far-apart.md) have since been shortened. In 18 losses at peak, 31 deliveries were then over 5 s, among those of 57 million messages. The longest took 5.6 s.
A feed's delay and the engine's hold take up to 3.5 s with no fault, so a failover of 2 s cannot always fit.

**A restart beside a lost data centre** held verdicts for 15 to 25 s. It takes most lanes' majority, so some wait is certain. [The longest](../orderly-stops.md) is now 3 to 4 s more than its server is down on a small world, but 11 s more in the whole `world`.
When two machines die, and one had a writer and the other a lane's leader, the takeover waits for an election. The longest waits were 5.4 s before these changes and 6.1 s after, in one run each.

**Waits by design.** A reshard stopped the old scorers, and then ran up to a minute of their ticks again. It now has them save a checkpoint first, which left 11 ticks of 242 to run in
`test_a_reshard_holds_no_verdict_while_old_ticks_are_run_again`. We took that for the cause, but on six machines with 40 receivers, 1,447 deliveries still took over 5 s, some over 8. The new processes were starting.
So an old writer now ticks on until it is sealed. In three reshards of that cluster no delivery then took over 5 s, and the lag reached 3.3 s. The new shards still wait to save their first state, which was not timed at peak.
A change of engine [saves ahead](../rolling-upgrades.md#saving-ahead) when the old writer is stopped. After its crash the wait stays, since verdicts made before the save could never be replayed if the new writer died too.

Its promise is an expected failure in tests/faults/gating.py, but the small worlds of CI do not show the bug.
