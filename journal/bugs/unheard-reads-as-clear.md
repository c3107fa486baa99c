# Places and times in which nothing was heard read as clear

**Cured.** Found by an independent test of the pages, in a browser. [The design](../unheard-in-the-past.md) has the options.

| how it showed | cause | cure |
| --- | --- | --- |
| A day before the cluster began, or a stop, had "no incidents" and "0 affected". | Nothing said when the cluster had run. | Every answer about a period has `unheard`. |
| An open event was found in 2030. | It had no end. | It lasts until ten minutes after the last saved step. |
| Blind cells were green on the Daily map, and so were cells with "1 of 1" affected. | One receiver can place a flight, and any flight made a cell `low`. | Flights in blind cells are counted apart, and `low` needs most to be checked and spared. |
| One minute of total outage was first missing, and then read as fifteen. | The index kept only a gap's last notice. | It keeps all, and a search gives the size in its own period. |
| A gap named FIRs in which nothing was lost. | It went by its circle. | A notice keeps its cells. |
| A route was `clear` under `partial`, and its page for 20 s under the banner. | Neither asked the status. | Both do. |

**Tests.** test_unheard.py, in tests/live/gateway and in tests/live/console. The first takes its list of requests from the API's description, so a new one cannot be left out.
