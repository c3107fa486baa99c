# A stall of 40 s ends an area event whose attack goes on, and splits it in two

Open. Rank 2. Found by an independent check of clients' records.

- **Promise:** incidents that overlap in time and are heard in one area share an `area_event`, and events never split.
  A fault may delay an answer, but not change it.
- **Trigger:** six aircraft are spoofed by one offset, from 35 s to the end at 160 s. Both scorers are paused from 92 to
  132 s, just before the incidents' updates are due. No reception is lost, and all 1,448 verdicts of the attack are `suspect`.
- **Expected:** one `area_event.opened`, and no `area_event.ended`.
- **Got:** webhooks are posted `area_event.ended` as the scorers resume, and 3 to 5 s later `area_event.opened` under a new ID.
- **Cause:** `Turn._take` in `live/delivery/turn.py` gives `review` the time at which the ticks were *issued*.
  `AreaEvents.review` compares that with `last_suspect`, which is when a message was *sent*. The first tick after a stall
  is issued now, but has judged only up to the stall's start. Updates come once a minute and an event ends after 90 s, so
  any stall of over 30 s can do it. The watermark's `now` is the time to use.
- **Runs:** it showed in each of two runs. The control, with no pause, passed.
- **Script:** `tests/finds/record/stall-ends-area-event.py`
