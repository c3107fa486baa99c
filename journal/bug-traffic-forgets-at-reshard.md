# `/v1/traffic` leaves aircraft out after a reshard

**Open.** Found by an independent test of the API. Aircraft went out of hearing one after another while `reshard 3` ran. In two runs, 9 of 97 and 2 of 99
answers lacked up to 5 aircraft whose last verdict, as the stream had sent it, was 4 to 9 s old. Those answers said `delayed: false`. Without the
reshard, none of 103 lacked any.

It breaks the promise that `/v1/traffic` has each aircraft's newest verdict that is under 10 s old. Only an aircraft that has sent nothing since the
change is left out, and only for those 10 s.

`Feed.recent` in gateway/feed.py reads the current generation's shards alone, and `_begin` drops the rings of the one before.

Script: `tests/finds/feeders/traffic-forgets-at-reshard.py`.
