# A spoof that waited in queues is said to have lasted until one of its messages arrived

**Open.** Found by an independent check of clients' records. Four ended 63 to 89 s too late.

**Cause.** An incident takes a verdict's `time` for a sending, even when it is an arrival. A second look's own end is now kept, but a live verdict can still extend it.

It has no test yet.
