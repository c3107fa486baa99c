# Without clocks, one offset from the start is learned as the truth

Open. Rank 1. Found by an independent test of detection.

- **Promise:** no message 100 km or more out is `clean`. The changelog lists "one offset from the start" as fixed, which it is only with clocks.
- **Trigger:** 25 receivers have no counters and no saved model. All 60 aircraft are 130 km out in one direction. After 300 s, 40 honest ones take their place.
- **Got:** 15% and 30% of the false messages are `clean`, on 25 and 38 aircraft. 2 and 0 of the 60 are alerted. Then 16 and 17 of the honest aircraft get
  incidents. At 200 km, 11% are `clean`. [The known rate](bug-clockless-false-clean.md) is 0.07%.
- **Held:** with half of the traffic spoofed, and when honest traffic came first, even through 35 minutes of such spoofing. With 70% spoofed, one aircraft was `clean`.
- **Cause**, from reading and not traced: an untaught model convicts few, so the cells learn from every claim. `core/learning/cells/company.py` asks only that a
  receiver's aircraft be spread out. Nothing notices that all receivers' coverage is lopsided the same way.
- **Script:** `tests/finds/verdicts/cells-learn-one-offset.py`. It showed on seeds 1 and 7, and the control passed.
