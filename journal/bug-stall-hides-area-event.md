# An attack that comes and goes during a stall is never posted as an area event

Open. Rank 2. Found by an independent check of clients' records.

- **Promise:** a webhook with `--area-events` is posted each area event's opening and ending.
- **Trigger:** both scorers are paused for 55 s. In that time six aircraft are spoofed by one offset for 12 s.
- **Expected:** `area_event.opened` and `area_event.ended`, late.
- **Got:** the six incidents are posted, and name an area event. The event itself never is.
- **Cause:** `AreaEvents.review` in `live/delivery/area_events.py` announces an event `SETTLE_S` after its founder was
  *issued*. A backlog is judged faster than that, so the incidents have closed first, and the ending goes to `told`, which
  is nobody. From the code, the same follows when a dispatcher catches up one shard ahead of another.
- **Runs:** it showed in each of two runs. The control, with no pause, passed.
- **Script:** `tests/finds/record/stall-hides-area-event.py`
