# A district whose receivers go deaf together is `delayed` for two minutes

**Limit.** Found by the fault rig, in `datacenters --machines 3 --lost 60 --uneven --world medium --seed 7302 dc2-is-cut-off`.

**How it showed.** Four operators were `delayed` from 7 s into the cut until the run ended, 37 s after the repair, with a lag under 0.8 s. That broke three promises, and was taken for the cut's doing.

**Cause.** That world's jamming begins with the fault, and 15 receivers of one patch drop out. Half of them stay connected. A [busy feed that falls silent counts as held up](../status-by-place.md), and these outnumbered their district's others.
So jamming that deafens receivers shows `delayed` for up to two minutes, within about 700 km, with no fault in the cluster. 0.6 did not.

**Why it stays.** A proxy or a hub that stalls in front of a district gives the same bytes, and its kernel answers probes too. Its verdicts then do come late. `delayed` is the answer that is safe in both.

| option | why not |
| --- | --- |
| Count a feed that answers probes for only 15 s. | A longer stall would say that all is on time. |
| Take neighbours that hang up as a sign that the path is clear. | It fits our simulator, in which half do, and nothing else that we know of. |

**The rig.** To confirm the cause, we let that patch hang up, and seeds 7302, 7411 and 7412 then kept all three promises. That change is not kept, since it would hide what users can meet.
So "on time" and the two promises about `delayed` and a data centre are expected to fail where a jammed patch has enough receivers, as in `medium`. CI's `small` has two. `python -m benchmarks.failover` cuts data centres with no jamming.

**Test.** `test_a_district_that_goes_deaf_cannot_be_told_from_one_that_stalls_so_it_is_delayed_too` in tests/live/scoring/test_lacks.py stages both.
