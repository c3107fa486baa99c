# With no counters, a circling aircraft's late verdicts are placed on the lap before

Open. Found by an independent test of the core, on 4c47b90. It breaks the promise that `after_seq` is right or null, and gives a wrong `time`.

Twenty honest aircraft fly circles of 63 s. Each of 14 receivers with no counter hears a tenth of their messages, and half of those feed a node that is paused for 20 s.
In each of two runs, 33 of about 190 late verdicts had an `after_seq` from the lap before, such as 27 for 117. In the run that was examined, that was 33 of the 45 that were not null,
and 33 had a `time` over 40 s early. One of those was `clean`, to 98 km. None was wrong when the aircraft flew straight, or when the receivers had counters.

**Cause,** from reading the code. Nothing dates the backlog, so `find_gap` in `history/hindsight.py` goes by place. `_by_place` looks only around the one nearest entry of the last ten minutes.
The message was missed on its own lap, so the nearest is often on another, and a gap there seems to be the only one.

`tests/finds/record/circling-wrong-after-seq.py` shows it.
