# Taking batching and stalls out of arrival times

Copies of one message must be grouped, and an aircraft's messages ordered, from arrival times.
Messages come 0.4 to 0.6 s apart, and dump1090 holds frames for up to 0.5 s, so raw arrival times
cannot do it. Worse, a stalled feeder delivers positions that are many seconds old as if they were
new, which looks like a jump.

## Options

**Answer readsb's pings.** They give the delay of each flush, to the millisecond. But only readsb
has them, they say nothing of how long a frame waited inside the flush, and a recording has none, so
`score` and the cluster would differ. We did not build this, and do not answer pings.

**Use the receiver's clock as a stopwatch.** Server time less clock is a constant plus the delay,
and delay only adds, so the lower envelope marks the fastest frames. This needs the clock to be right
to tens of milliseconds for seconds at a time, which even a bad one is. It leaves each feed's
constant delay, and the calibrator learns that from shared messages. This is what we built.

On the real Helsinki capture, with flushes imposed every 0.5 s, all 6,673 positions were placed
within a 12 ms band of their true times, against 500 ms before.

## Telling a backlog from a jump

Both show as frames far above the envelope. What separates them is the clock's own order: over TCP a
backlog's clock never goes back, and a restart's does. The remaining case is a clock that paused,
which looks like a backlog that never drains. The table in `intake/lag.py` is the result. The first
version was wrong in four ways, each found by a test:

- A backlog draining at 1.3 or 5 times real time was taken for a paused clock after 5 s. We had
  asked whether one frame caught up by 0.3 s, instead of whether the run had.
- A jump in the middle of a tick cost the frames before it their lag. The previous floor is now kept.
- A stuck clock looked like an ever-growing backlog. So does a slow one, and so does a real queue on
  a thin uplink. We trust a clock that has been steady for 10 s, and otherwise drop it.
- A capture replayed 300 times too fast was taken for a Radarcape, whose stamps run 89 times too fast
  when read as 12 MHz. The test of the rate is now two-sided. A replay at 90 times still fooled
  it, until we also checked that the nanoseconds stay under a billion.

A jump back of under 30 s cannot be told from one stray late copy until more frames come, so the
first frame after it gets a wrong lag. We chose that over giving every stray late copy no lag.

## Speed

We budgeted 30 ns a frame and missed. The real capture takes 47 ns a frame, and simulated peak
traffic, two thirds of it positions, 81 ns on a quiet machine and 200 ns with all 32 cores busy.
Nearly everything was already inlined, and the time is spread over both passes. At peak that is a few
hundredths of a core, so we left it.
