# Closing an incident changes its largest offset

Open. An independent test of the API found it.

**Promise.** Closing an incident changes none of `why`, `worst` and `largest_offset_km`.

**Trigger.** An aircraft is dragged 8 km off in 25 s, and then tells the truth.

**Got.** `/v1/incidents` gave 1.5 km until the incident closed, half a minute after the spoof had ended, and then 7.2 km.
In a longer run, 79 of 174 `closed` alerts had a larger value than the alert before.

**Cause.** The engine keeps the largest offset of all verdicts, but an alert carries it only once a minute. The `closed` alert is the
first with what grew after the last `updated`, and `Story.told` takes it from there. The later value is the truer, so the open incident understates it.

**Why it is still open.** A gateway could keep the earlier value, but the incident would then say less than its own `closed` alert, and less than is known. The cure is an `updated` alert as a spoof
ends, if its offset has grown since the last. That changes when the engine alerts, and has not been tried. Meanwhile the console says "or more".

**Control.** A jump that keeps its offset gives 8.0 km before and after.

`tests/finds/field/closing-changes-largest-offset.py` shows it.
