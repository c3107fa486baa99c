# At full size, a second look that reads the archive takes minutes

**Open.** Found in the whole `world`. Looks at 1 to 61 aircraft took 63 to 503 s, so the alert streams of their places said `stalled`.

**Cause.** A look reads its span's whole record twice, and that has no index by receiver. Decoding a part of 1.8 million receptions took 140 ns for each, whether 8 aircraft or 128 receivers were wanted.
Half of that is Parquet, and most of the rest restores ids and lags, which need every row of the file. At 3 million receptions a second, two readings thus take 0.85 s for each second of the record, which fits the learners' logs.

**Done so far.** [Fewer looks are owed, and each stalls less](looks-stall-every-stream.md). A segment's parts are decoded on three threads, which spares no processor time, and has not been timed at full size.

**What would cure it** is an archive whose row groups can be read alone, with receivers in the order of their places. That is a new stored format. See [cheaper looks](../cheaper-looks.md) for the other options.

**Test,** expected to fail: `test_a_few_receivers_copies_are_read_without_decoding_the_rest` in tests/history/archive/test_by_receiver.py.
