# An ingest node's decisions as a pure step

**Problem.** The node decided whom to keep from ten flags and tick counts, set in five coroutines. Only tests with real sockets and real time reached them, one scene at a time, and a rule for spare connections is still to come.

**Now.** `stance.step` takes the last stance and one tick's signs, and returns the next stance and orders: which ports are open, who leaves, whether the log goes in order, and what to tell peers. Two flags about being cut off became one `Reach`.
The signs that frames are still on their way are gathered in `awaited.py`. `node.py` keeps the sockets, the log and the clock.

The rules did not change, and the tests with sockets pass with only the names that they patch changed. tests/live/ingest/test_stance.py runs two to six stances against a toy log, under nine kinds of fault and outages of all storage, and checks the invariants at the top of the module. They held on 1,500 seeds, and found no fault.

| left outside | why |
| --- | --- |
| The orderly stop | It is one sequence, which reads best as a coroutine. It now only says that it is stopping, and the stance sends the feeders away. |
| The recorder | Its choices are about parcels, and tests already drive it with no clock. |
| Running test_node.py on virtual time | Most of its cases are about what a kernel does with a half-closed or unaccepted socket, which a fake would only assume. |
