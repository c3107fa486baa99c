# A feed that is steadily seconds behind gives messages a second `seq`, and can convict honest aircraft

Open. Rank 1, as [an old backlog's second seq](bug-old-backlog-second-seq.md) was. Found by an independent test of detection.

- **Promise:** every message gets one verdict, and a further copy never takes a second `seq`. Only spoofed aircraft have an incident.
- **Trigger:** of six receivers with good counters, some have feeds that are a constant 3 to 60 s behind from their first frame. No aircraft repeats its bytes.
- **Got:** a slow copy is numbered as a new message, so an old position becomes the aircraft's current verdict.

  | slow feeds | behind by | messages with two `seq`s, of about 13,000 |
  | --- | --- | --- |
  | 1 | 20 s | 23 to 46, all of aircraft that have just gone out of hearing |
  | 1 | 60 s | 108 |
  | 2 | 6 s; 20 s | 44; 58 to 123 |
  | 3 | 3 s | 418 |
  | 3 | 20 s | 1,600 to 2,000, and 0, 2 and 14 incidents: "jumped further than an aircraft can fly" |
  | 3 | 1.9 s; 2.4 s | 0 |

- **Also:** two prompt feeds that fall 6 s behind at once and stay so (93 and 301 messages with two verdicts), or that start 20 s behind and slowly catch up.
  A delay that grows by 0.2 s a second, and bursts every 5 s, held.
- **Cause**, from reading and not traced: `core/intake/lag.py` measures lag from the feed's own fastest frame, so a standing delay looks like none. Then
  `has_come_again` in `core/engine/identity/timings.py` believes the copy's time. It does so if the same feed brought the last numbered message, which it
  may have heard alone, or after 10 s of silence. Each such copy is then the last numbered message, and vouches for the next.
- **Script:** `tests/finds/verdicts/slow-feed-second-seq.py`. It showed on seeds 1, 7 and 8, and the control passed. `--slow 3 --seed 2` shows the incidents.
