# Importing captures

Neither a Beast capture nor LocaRDS has what a recording needs, so `import` must make it up. These are its rules in 0.6. The bugs that led to them are in [bugs/](bugs/README.md), under `import-`.

## Rules

**A Beast capture** goes through the same parser as a live feed. It has no server times, so the
receiver's clock stands in. No time passes where it goes back, or leaps by a day, or leaps and soon returns, or leaps by over ten minutes while an aircraft hardly moves. A Radarcape's GPS times
are told from a counter in each capture. Give `--gps-clock` only for one that is too short to show them: under 200 frames, or 4 s.
A compressed capture, such as readsb's `--dump-beast` writes, is refused: decompress
it first, into a file if it is to be merged. So is a file with under one frame in 500 bytes.

Several captures, one for each receiver, are merged. The first begins at `--start`. Each unbroken stretch
of a clock is laid against the messages that it shares with the rest, so the captures need not start together,
and the others measure how long one was down. A silence that one of two clocks shows is kept. If the radios stalled for over about 3 s at different times, the import may be refused. A capture that shares fewer than ten is refused, as are captures that share messages at two different times, since nothing tells a replay from their true overlap. Finding them takes
about 80 bytes of memory for each DF17 frame.

**LocaRDS** (Schäfer, Strohmeier, Leonardi and Lenders, Sensors 21(16):5516, 2021; CC BY-SA) lists
positions, not frames, so each is encoded again:

- Each set starts two hours after the one before, and its aircraft get addresses of their own.
- Timestamps keep their nanoseconds, in the form of a GPS clock. The RSSI becomes the signal byte.
- A position decodes only beside a recent one of the other CPR format. If an aircraft has sent none
  in 5 s, one is made up half a second earlier, with one witness, no clock and no signal level.
  These get verdicts too.

Reading costs 0.09 µs a row from Parquet and 4 µs from CSV (2 million rows, one core of an AMD
EPYC, as of 1a276de0).
