# A dispatcher that died as an attack ended left its report's flights cut short

Found by an independent test of reports. 2335af33 does the same.

**How it showed.** Ten aircraft were jammed and six spoofed for 55 s. Another alert came 3 s later, and the dispatcher was killed 1.5 s after that. The report said for good that the jam had lasted 3 s, and all 16 last places were 12 km back.

**Cause.** A flight is saved once a minute and 5 s after its end, but any step saves the dispatcher's position. The successor never read what lay between. Nor did it follow a spoofed flight until its next alert.

| option | outcome |
| --- | --- |
| Put every changed flight into every step | Not built. A wide attack has hundreds of flights, and several steps a second, in a log that is kept. |
| Save flights more often | Not built. It only makes the error smaller. |
| While an event goes on, a successor reads the last 70 s again | Kept. It does so beside its own reading, so no alert waits. It also starts from the events' incidents. |

The same case now has all 16 right. It does not read back past a `reshard`.

Test: `test_a_successor_accounts_for_what_a_dead_dispatcher_had_only_read` in tests/live/gateway/test_reports.py.
