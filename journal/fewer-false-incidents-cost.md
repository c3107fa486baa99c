# What ending the false incidents cost in alerts

**Question.** The allowances for [echoes and slips](echoes.md) and the [clocks' doubts](honest-doubts.md) were each tuned on a few seeds. What do they do together on fresh ones?

**Method.** d751e578 and ec09a5c3 ran in turn, three times, on seeds from 130000, 130100 and 130200. The unkind worlds gave both the same recordings. `everyday` and the two worlds with no clocks were shrunk to 80 to 200 receivers, so they cannot be compared with the manual's. Each cell is before; after.

| world | attacks | alerted in 5 s | in 30 s | clean, % | false incidents | honest hours |
| --- | --- | --- | --- | --- | --- | --- |
| `everyday` | 2,814 | 2,616; 2,624 | 2,735; 2,736 | 87.8; 87.9 | 0; 0 | 459 |
| the three coasts | 1,167 | 806; 830 | 1,038; 1,041 | within 0.1 | 0; 0 | 846 |
| `no-clocks` | 1,827 | 755; 757 | 1,070; 1,070 | 76.0; 74.4 | 0; 0 | 161 |
| `no-clocks-untrained` | 1,903 | 794; 798 | 1,123; 1,123 | 68.8; 69.4 | 0; 0 | 604 |
| `thin-coasts` | 635 | 440; 442 | 567; **544** | 56.5; 56.9 | 31; **0** | 1,290 |
| `cheap-clocks` | 655 | 569; **550** | 618; 608 | 83.7; 83.9 | 5; **0** | 1,457 |
| `attack-edges` | 1,843 | 1,510; **1,310** | 1,709; **1,603** | 80.3; 80.7 | 7; **0** | 785 |
| `cold-drags` | 2,819 | 312; **245** | 1,596; **983** | 67.2; 67.6 | 3; **0** | 450 |
| real timing: jumps | 40 | 39; 38 | 39; 38 | | 0; 0 | |
| real timing: drags | 34 | 19; 21 | 30; 30 | | 0; 0 | |
| real timing: entering | 38 | 25; 33 | 37; 37 | | 0; 0 | |

**Result.** In unkind worlds, false incidents went from 46 to none in 3,982 hours. That is still too few hours to show 2 in 4,000 for each family. Kind worlds lost nothing.

But unkind worlds lost 752 of 4,490 alerts in 30 s. Drags at a cold start fell from 57 to 35%, in all three runs. Most of the loss at the edges of an attack was in one run, 704 to 533 in 5 s. One run of `no-clocks` also fell from 72.9 to 67.8% clean, which is not traced. The whole took 28% more processor time, which we did not split up.

**Since.** The allowance for echoes was the cause at a cold start, and [odds have replaced it](odds-against-echoes.md).
