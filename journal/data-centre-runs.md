# Losing data centres on real machines

The runs behind [failing over far apart](failing-over-far-apart.md#the-second-eighteen).

## Losing a data centre

The peak with two connections, at a475bf61, on nine AMD EPYC virtual machines of four cores in three data centres, with 0.1% loss, BBR and packets of up to 9,000 bytes.
Their network's tunnel shared those cores. Three such clusters ([method](../docs/guarantees.md#running-the-checks), seeds 6300 to 6302) each had six faults of 30 to 32 s. A loss of power dropped all unsynced writes.
Each cell has the worst p99 of any 10 s, and when `status` passed after the repair, in seconds. With no fault that p99 was 2.2.

| | dc1, 20 and 80 ms from the others | dc2, 20 and 40 ms | dc3, 40 and 80 ms |
| --- | --- | --- | --- |
| loses power | 2.7; 25 | 2.9; 27 | 2.5; 29 |
| freezes | 2.6; 13 | 2.7; 13 | 2.6; 16 |
| is cut off | 3.0; 14 | **5.2**; 15 | 2.5; 17 |
| cannot send | 2.5; 13 | 2.8; 12 | 2.4; 18 |
| cannot hear | 2.5; 14 | 2.8; 9 | 2.3; 22 |
| returns with empty disks | 3.3; 33 | 3.4; 33 | 3.1; 39 |

One [missed 5 s](bugs/far-link-stalls.md): 6,046 deliveries took up to 7.0 s. In the other seventeen, three took up to 5.2 s. `delayed` always ended within 20 s of the fault, and only one status said it after a repair.

All 343 million receptions that feeders wrote were recorded once. Each of 58 million messages had one verdict, and none was against both orders. There was no false clean, false incident or early `lost`,
no alert was lost or repeated, and 810 verdicts replayed. Once each, `partial` outlasted a repair by 24 s, a `lost` took 12.1 s, and a stream paused for 1.02 s. The archive's own files were not checked.

## With uneven feeders

Five more such clusters (seeds 6303 to 6307) ran with `--uneven`, where a fifth of the receivers have one connection, and others' two differ. None had a false clean or false incident, or lost or repeated an alert.

| | the same eighteen losses | a dead machine, healed after 20 s | a rolling upgrade that changes the engine |
| --- | --- | --- | --- |
| messages | 57 million | 19 million | 19 million |
| worst p99 of any 10 s | 2.6 to 3.6 s, but 21 to 23 s in seven cuts † | 2.5 s | 2.6 s |
| `status` passed | 10 to 37 s after the repair | after 107 s, and 123 s after its return | after 220 s for all nine |
| `delayed`, from 20 s on | never | never | three times, for under 1 s, at up to 2.4 s behind |
| receptions not recorded, [with one connection](../docs/guarantees.md#limits) | 1.9 million | 12,000 | 0 |
| others that were written and not recorded | 56, as a freeze ended | 0 | 0 |
| receptions exported twice | 74 | 0 | 0 |
| repeated bytes with a verdict too many; too few | 14; 3 | 0; 0 | 1; 4 |
| against both orders | 1 | 0 | 0 |
| deliveries 5 to 34 s late under no `delayed` | 60 | 0 | 0 |
| `lost` not told between a backlog's verdicts; told after 12.1 s | 22; 0 | 0; 2 | 0; 0 |

† A cut-off data centre keeps its feeders, and holds what only they heard until it is back. Of all other messages, 99% came within 5 s in every 10 s.

After those losses, one export and two replays [could not reach a segment](failing-over-far-apart.md#the-second-eighteen), and worked when run again.
