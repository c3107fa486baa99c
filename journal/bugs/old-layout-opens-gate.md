# A folder from before the growth to five passed the gate, and saved data was lost

Cured. Found by an independent test of replicas.

**How it showed.** Three machines grew to five. Three of them saved a mark and a token's revocation while the other two were down. One of the three then came back on a copy of its folder from before the growth, and met the two.
They elected leaders, the mark was gone, and the revoked token worked again, in 4 runs of 4.

**Cause.** The gate took its list of servers from the folder that it was doubting. That listed three, all three answered, and so no group was checked for silent voters. The two peers' reports named five voters all along.

**Fix.** [The logs' voters say who counts](../membership-by-voters.md). A voter that any report names, and that has not answered, is silent whether or not the layout lists it.
A machine that has no registry yet also goes on taking layouts from the others, where it used to ask once.

**The same mistake elsewhere.** With an even number of servers, the gate let half of them be unheard. But four may have become five, of which those two and the new one are a majority. The model lost a write that way, so now only one of four, or two of six, may be.

**Tests.** tests/storage/log/test_growing.py, which loses a write with this rule taken out, and `grow-and-roll-back` in the fault rig.
