# Bytes that come round again get no verdict, though a counter shows both sendings

Open. Rank 1, for silence, but it takes the very same bytes. Found by an independent test of the cluster under load.

- **Promise:** equal bytes are two messages where a counter shows it, and they get at least as many verdicts as any one receiver heard them.
- **Trigger:** an aircraft is spoofed round one circle every 30 s. All counters are sound, and there is no fault.
- **Got:** one that two receivers hear at a time was 11 verdicts short in 95 s. Another was last heard by three receivers, and came back after
  15 s to six that had heard its first lap. It then had no verdict for 13 s, until it sent new bytes. A longer lap would lengthen that.
- **Also:** it was first seen on honest aircraft in a steady turn, where 5 of 131,000 messages were lost. Three of those came 628 s after
  the equal bytes, which is beyond the ten minutes: `chains.look_up` goes by when a page was last written, not by the entry's time.
- **Cause:** for bytes that were sent once and are closed, `match` in `core/engine/identity/matching.py` has no counter to compare, and asks
  `timings.has_come_again`. That believes only a hearer of the last numbered message or of an open one, or, after a silence, the last bytes heard.
  Any other copy is `SURPLUS`, however steady its clock and however many live receivers bring it. A dropped copy renews none of those signs.
- **Control:** with each lap 50 m further east, every message has its verdict.
- **Script:** `tests/finds/record/second-lap-unjudged.py`
