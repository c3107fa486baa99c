# Loading a machine's code once

An idle cluster of 22 processes took 1.4 GiB, nearly all of it the same modules and compiled code loaded again and again.
Loading took 27 s of processor time, so nodes had to [take turns](supervision.md), and standbys were put off.

| design | why not |
| --- | --- |
| fewer processes, with roles as tasks | One role's long call would hold up another's heartbeats, and a node could no longer be killed alone. |
| `multiprocessing`'s fork server | It is a process that `status` would not list, every node would die with it, and a restarted node would mix its old code with what is on disk now. |
| forking the supervisor | It has threads and a running event loop. |

So the launcher is temporary. Nodes that are asked for together are given to one process, which loads each role in order
of urgency, forks it, and finally becomes the last node itself. No unlisted process ever exists. A node is forked twice,
and the supervisor adopts it, so the tree of processes is as before. A lone restart is a batch of one, and forks nothing.

| | before | after |
| --- | --- | --- |
| an idle cluster, proportional set size | 1,369 MiB | 558 MiB |
| a keeper; a scorer; a gateway | 39; 99; 87 MiB | 14; 27; 24 MiB |

At peak the whole cluster then took 2.7 GiB, with the engine's own savings. A fixed threshold for `mmap` took another 20 MiB
from each scorer. We left that, as a growth shard's arrays would then be mapped afresh at every tick.

The collector is off while loading, and the heap is frozen before each fork, or collections would copy the shared pages.
The order of loading replaced the turns, which were deleted. The price is that forked nodes share their arguments, so each
sets its name for `ps`.
