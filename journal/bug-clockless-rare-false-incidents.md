# Without clocks, an honest aircraft now and then gets an incident

Open. Found by our own runs of the detection benchmark, after [the change against false cleans](bug-clockless-false-clean.md). There were two in about 1,700 honest flight-hours,
where engine 2 had none in 7,371. So it may be a regression.

- **`no-clocks-honest`, seed 3202:** at 136 s the fingerprint convicts 43a976, which flies at 4,100 ft and has one to three copies a message. The incident puts it 46 km from its claim,
  with a radius of 115 km. The cause is not traced.
- **`no-clocks`, seed 3100:** a first tally reached 8.8 against a bar of 8.1. It is not traced either, and has no test, since that case first trains for 20 minutes.
- **Test:** tests/core/engine/fingerprint/test_rare_incidents.py runs the first 160 s of seed 3202, and is expected to fail.
