# Sharing a cluster, from the manual

Tests cover each credential and each page alone. So we also followed the manual from end to end, as an administrator, a volunteer and an operator would.
What that found lay between the steps: in the first failure after a rotation, and in the second after a change.

**Method.** 2335af33, installed from a wheel. Three machines made by `init` ran as processes on three cores, over HTTPS, with 28 simulated receivers on two connections each, and 80 aircraft.
The volunteer's readsb 3.14.1630 was real, with the page's own options, and its input was one more simulated receiver. Pages ran in Chromium, which was told to ignore certificates.
All other clients checked them. The pages' source had been read before they were driven.

| step | seen |
| --- | --- |
| `skywatch demo`, from a wheel and from a `git+file://` URL | Both ran, outside the checkout. Alerts came 1.8 to 2.5 s after the injections. Compiling side by side on three cores took 146 s. |
| A volunteer joins, with two digits swapped, 40 km out | It was refused without an invitation. The page offered a surveyed site after 12 s, 30 m from the truth. With `--hours 0`, the receiver was in use after 44 s. |
| A reading token | 403 for acks, each kind of mark, joining, a site and a UUID. Replay, which changes nothing, gave 200. The console offered no change. |
| Rotating machines' keys and the storage password twice, the authority, a token, a webhook's secret, the scrape token, an owner's key and a UUID | All 55,934 copies of the 28 receivers were stored. 13,204 verdicts had no gap in `seq` and no flag, and the longest took 2.3 s. `watch` and the webhook each got alerts 1 to 30 once. The relay with the new UUID stopped: see below. |
| Late verdicts meanwhile | 8 in 92 s, each of a message with one hearer, and sent within 1.2 s. There were 5 in the minute before, which is the same rate. |
| The audit log | It named the actor of each of those changes. |
| Killing the machine that served the pages, as they submitted a join and a site | Both went through at the other gateway, the join in 0.9 s. With scripts joining and moving too, all 24 confirmed receivers had their confirmed sites afterwards, at both gateways. |
| Freezing it under a new site and a new UUID | The page had the UUID after 25 s. When the machine woke, it undid neither that nor a later site. |

## What was wrong

| seen | cause | change |
| --- | --- | --- |
| After a new authority, the operator's client worked until a machine died, and then reached no gateway again. A relay did the same. Both had the new `ca.pem`. | They read it once. The rotation's test never reconnects. | They read it for each connection, and the relay its UUID too. The client then moved in 0.24 s. Telling people to restart was rejected, since nothing shows a forgotten one until a failure. |
| Right after a correction, the page said that the receiver was not connected. | A new site is a new row, which the feed reaches a moment later. | The gateway asks again, for up to 2 s after an owner's change. Four moves of four then read right. |
| After the kill, the welcome's link led to the browser's error page, taking the secrets off the screen. | It led to the gateway that had served the page. | It leads to the one that answered. |
| A page showed nothing while it waited for a frozen gateway. | | It says that it is joining or saving. |
| `receivers list --state probation` left out the disconnected. | `state` has one value. | The filter uses the registry, and the JSON has `on_probation`. |

Reading found one more. A second try at joining, after a lost answer and with a corrected site, silently kept the first site. The welcome now shows the saved one, and says when it differs.
Letting the second try move the receiver was rejected, since a delayed first try could then undo a correction.

## Left as it is

- Uptime and rate begin again when a site is corrected.
- A command in a copy of a folder from before a rotation waits 30 s, and says only that storage did not answer.
- The relay's systemd unit copies the UUID as it starts, so a new one needs a restart, and what is heard during that is lost.
- Grafana, ultrafeeder and systemd were not run.
