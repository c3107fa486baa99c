# Aircraft's own faults keep a spoofer's event open

**Open.** Found by an independent test of a tower's work. It stayed open for 5 to 13 minutes after the spoofer had stopped.

**Cause.** It is not traced to the end. Each lone spell that joins takes from the evidence of a stop.

It has no test yet.
