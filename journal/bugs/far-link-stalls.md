# Between distant data centres, `delayed` still shows for a few seconds now and then

**Open**, though three causes are traced and cured:

- [BBR slowed one connection to a crawl](../bursts-on-long-links.md) after a lone retransmission.
- A standby [kept the patience of an earlier tenure](../losing-a-data-centre.md#all-eighteen-at-peak).
- Lanes [leapt while in use](../failing-over-far-apart.md#where-lanes-are-led-meanwhile), and could end up led from far away.

**What is left.** With no fault, a gateway is up to 1.2 s behind at peak, and `delayed` begins at 1.75 s. So two slow commits in a row show. On nine machines that happened in 3 losses of 18, and in the one healing:

| when | why, as far as is known | not tried |
| --- | --- | --- |
| twice, with only the two that are 80 ms apart left | In one, ticks of 700 KB took 0.6 s to commit, on the machine that holds every busy lane. | Spreading those lanes. Judging the next tick during a commit. |
| 2 to 6 s after a return | The returned log's backlog goes in entries of 2 MB, through a far leader. | A limit on a far log's bytes a second, which would lengthen `partial`. |
| twice, as replicas moved back to a healed machine | One was a handover, as a keeper restarted beside the writer. The other is not traced. | |

Tests, expected to fail: the three timed promises on data centres in tests/faults/test_partitions.py.
