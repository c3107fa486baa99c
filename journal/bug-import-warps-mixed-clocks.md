# `import beast` warps time when GPS clocks and counters are mixed

Open. An independent test of the importers found it.

**Promise.** Captures that share ten messages are merged.

**Trigger.** Of four captures of 60 s, one is a Radarcape's, and the others have 12 MHz counters.

**Got.** Without `--gps-clock` it is refused, as sharing "under 10 messages", which is false. With it, the import succeeds, and the 60 s become 0.8 to 1.2 s
in four worlds. Eight Radarcapes' captures of 200 s without the option also succeeded, with frames up to 8,843 s out, and `score` could check nothing.

**Cause.** The option covers every capture, and nothing checks it against the timestamps, as a live feed's `could_be_gps` does. A counter read as GPS time runs
about 85 times too slowly. That shrinks every disagreement to under the 0.5 s that `_borne_out` allows.

**Control.** Four captures with counters merge into 60 s.

`tests/finds/field/import-warps-mixed-clocks.py` shows it.
