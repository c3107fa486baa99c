# A first repeat takes two `seq`s when its copies come out of order

Open. Rank 2, and rare. Found by an independent test of the cluster under load, once in 83,000 messages, just after feeders had returned.

- **Promise:** each message has one verdict, and a further copy never takes a second `seq`.
- **Trigger:** an aircraft sends one position twice, a second apart. A prompt receiver hears only the second. Another hears both, has a
  counter that is not calibrated, and is held up for 1.6 s. A third hears only the first, and takes 1.85 s.
- **Got:** three verdicts for two messages, for 24 and 30 of 40 aircraft. Two have a `seq` and the second sending's `time`, and one is late.
- **Cause**, from reading: `_is_copy` in `core/engine/identity/matching.py` is not wary before the bytes have a register, so it joins the held
  receiver's first copy to the second sending, although their times are a second apart. That receiver's next copy then counts as a further sending,
  at the very time of the open one. `assign` does not move the first copy to an earlier sending, so the third receiver's copy adds one more.
- **Runs:** it did not show with nothing held up, with a calibrated clock, or with no counter and a hold of 1.2 s.
- **Script:** `tests/finds/record/first-repeat-two-seqs.py`
