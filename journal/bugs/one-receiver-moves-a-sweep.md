# One receiver could move the stamps of a whole sweep

**Cured.** Found by the fault rig, in `datacenters --machines 3 --lost 60 --uneven --world medium --seed 7302 dc2-is-cut-off`. It came with [the mending of stamps](../stamps-that-are-behind.md), so no release has it.

**How it showed.** One message was numbered against both orders, 7 s after the repair. And 16 of 15,420 verdicts were late where 15 may be.
The report dates that by the first quiet message, so it had been read as happening before the cut. All but a few came over 20 s after the repair.

**Cause.** We replayed the stored ticks. For the last 30 s of the run, all 149 sweeps of the returned node had been dated 0.4 to 1.3 s later, though its clock was right. Three faults lay behind that:

1. The vote took a sweep to be a run of equal stamps. But an entry is in the order of its receivers, so where it held several sweeps, each receiver voted alone. One was enough to move all the others' copies. The tests' batches were in the order read.
2. A copy counted as early by its receiver's learned delay. In the cut some had learned a path that was up to 1.4 s slower, so the faster one's copies seemed to come before they were sent.
3. A sweep with no vote was moved as far as the one before it, even if that had had none either. Within 2 s of the first false stamps, 251 of 295 zeros were void, and kept being voided. So no zero had a say, and the error went on by itself.

**Cure.** An entry in which any receiver votes is sorted by sweep, and votes again. The learned delay counts only on its own connection. And a guess begets no other.
Sorting every entry would cost each tick of `world`, whose entries all hold two sweeps.

On the stored ticks, the first change alone left none of the 149. `python -m benchmarks.wrong_stamps 2001 2030` gives the same figures as before, in every row.

**Wrong guesses.** I took the misorder for [a waiting spare](waiting-spare-hides-arrival.md), and then for a message that was placed and not yet judged. The verdict's `time` was after its only copy's arrival, which neither explains.

**Tests.** The three after `entry_of_two_sweeps` in tests/core/engine/test_wrong_stamps.py.
