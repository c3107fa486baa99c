# At full size, a second look that reads the archive takes minutes

**Open.** Found in the whole `world`. Three looks at one aircraft each took 136 to 203 s, and their places' alert streams said `stalled` from 45 s on.

**Cause.** A look reads its span's whole record, which has no index by receiver. See [cheaper looks](../cheaper-looks.md). No test shows it yet.
