# The users' jobs, from the manual

Could a newcomer do [the users' jobs](jobs-of-users.md) with the manual alone? A reader who had seen only the manual, `--help` and the served OpenAPI file tried them,
and read the code afterwards. The reader was a model. Twelve of the thirteen tasks worked at the first try. The public map did not, though its test passed: the test read the page's words, and nobody had looked at it.

**Method.** e1797517, installed as the README says. One server made by `init` grew to three machines, all as processes on three shared cores, with TLS. The world was `sources` with seed 7, 120 receivers,
a jammer and a spoofer of 20 km, each on twice in 20 minutes. readsb, Alertmanager and Chromium were real, and Slack was a stand-in. Chromium ignored certificates, and all other clients checked them.
Gateways were killed with SIGKILL in three ways: once, again and again for 65 s while two events began, and with their whole machine. This was one run.

| task | at the first try | with a gateway killed |
| --- | --- | --- |
| Install | 38 s. The README's `simulate`, `score`, `up`, `status` and `token` ran as written. `make demo` was not tried. | |
| Join a receiver | An invitation, `POST /v1/join`, and the answer's line for readsb. It agreed with proven receivers within 33 s, and was then approved by hand. | Its page answered from another gateway. |
| Explain a suspect | The claim was 46.2517° N 3.4521° E, and the crowd's place 46.2872° N 3.7066° E, within 0.85 km. That is 20.0 km, as the spoof was. `replay` agreed. | Not repeated. |
| Recover a machine | One was killed and its folder deleted. After the runbook's `replace`, `status` passed in 30 s. | It had a gateway. |
| 1. `sbs` | readsb showed 114 of 114 samples of spoofed aircraft within the radius of the truth. With both readsbs feeding the cluster, 45 incidents named the 35 spoofed aircraft and no other. | 139 of 139 were. 231 of 231 samples of jammed aircraft were within the radius of their track point. |
| 2. One server | It grew under load, and `status` passed within 80 s. Verdicts from before were on the new machines. `promtool` passed the rules. The unit was not run, nor the dashboard loaded. | Operators went on at the other two. |
| 3. Airspace | Events, a gap, the report and the NOTAM named it. All but the pages gave levels. | Events and the report did. |
| 4. Woken once | With two tabs, each event gave one sound and one notification. Slack and Alertmanager got one page and one closing. The filtered webhook got no update. | The same for two more events' openings, and the hand-over page worked. |
| 5. Airlines | Routes gave affected, thin, blind and unknown stretches. After 25 receivers were revoked, a leg over them was `blind`. | Routes worked. Both fleets got only their own aircraft, in 26 and 43 rows. |
| 6. Playback | The slider and the three exports worked. | The same. |
| 7. Month and map | The page matched its CSV, and the map took levels. | The same. |
| 8. Volunteer's map, public map | The first was drawn within 9 minutes. The second was off by default, and **unusable** once on. | The first held. The second **failed**, until mended. |
| 9. `rescore`, DuckDB | 175,579 messages took 21 s. 1,671 verdicts changed, and no incident. All six views opened. | Both worked with a machine dead. |

The truth has no rows for a jammed aircraft. So its track points were checked in the 2 s before its next position message, and 3,249 of 3,249 were within their radius.

A BOM, CRLF, `Latitude,Longitude`, and Parquet timestamps with and without a zone were all read, and the recordings gave the same counts of verdicts. An operator with no aircraft got nothing of others' from 13 routes,
and another operator's incident and private sectors were withheld. A fleet does get the network's map of interference, and the events on a route that it posts.

## Faults

| seen | done |
| --- | --- |
| The public map was a strip of 33 pixels in a corner, since the console's rule for its header placed this page's too. | Mended in 1fbc53d8. The test now measures the map. |
| Once its gateway died, that page said that none answered. It asked that gateway for the others again with each change of day. | Mended in b90fee87. Redone with the cluster's clocks two hours on: 155 cells, with no counts or sites, before and after a kill. |
| The Route page showed three equal lines of "Interference now", of which one was also blind. | It says so. |
| The names of stacked sectors were printed over each other. | Each has a line. |
| The Month page said "0 of spoofing" after a spoofer with 23 victims, since `kind` was `jamming`. | It says "of spoofing alone", and the manual explains `kind`. |
| A `.csv.gz` was told to be saved as UTF-8. | It is told to be decompressed. |
| `simulate --out .` said that it wrote "to ..". | The full stop is gone. |
| A page links to the first gateway, even while that is dead. | Passed on, and in the manual. |
| That spoofer's page was titled "GNSS jamming", where the console says "Jamming and spoofing". | Passed on. |
| `sbs` reports a dead gateway with aiohttp's `TransferEncodingError`. | Passed on. |
| A newcomer's clock was `unheard` after 33 s, beside 59 clock partners. | Partners were counted even in messages that it had not timed. That is mended, but we did not stage the newcomer again. |
| An incident's page gives nautical miles, and then evidence in kilometres. A report's "Struck" and "Area" are often the same circle. | Left. |

## What the manual lacked

Each of these is now on its page.

| page | was missing or untrue |
| --- | --- |
| operators | "One sign-in serves every tab" holds only at one gateway's address. The violet triangle and the source's circle were not in the key. Sectors' names need a zoom. An event's notification may name one aircraft. |
| webhooks, airspace | The printed secret is not needed for pages. Pages name airspace by id alone. |
| events | A spoofer is of kind `jamming`. Victims can stay spoofed after the event, and one of them paged by itself eight minutes later. |
| airlines | A route meets events that struck none of the fleet. The values of a stretch's `coverage`. |
| looking back | DuckDB must be installed. Which folder `views` takes, and that views do not grow. The CSV has no events. What `rescore` usually changes. |
| access | The public map has only whole hours, so it was empty for over an hour. |
| files | No compression, and why `altitude` is refused. |
| simulator | `north_km`, the list of fields, and feeding a readsb. "Every transmission" was untrue of the truth, which a live run writes only at its end. |
| administration | Whether growing needs `reshard`. |
