# The console never opens if its region takes over 2.5 s to download

**Open.** Found by an independent test of the clients, in Chromium. On a line of 5 Mbit/s, with a region of 100,000 vertices, the console asked for
`/v1/operator` 18 times in 60 s and gave each up half way. It kept saying "No gateway is answering. Check this computer's connection", though every
gateway answered. At full speed it opens at the first request. The time needed grows with the region, which may be ten times as large.

It breaks the promise that the console needs only a browser and a gateway, for any region that the cluster accepts.

`connect` in console/main.js gives the request 2.5 s, and `Api.request` applies that to the whole body, not to a silence. The answer holds the whole
region, uncompressed, and nothing is shown without it. The poll of `/v1/incidents` has the same limit, so a long list on a slow line may never
come either; that was not tried.

Script: `tests/finds/clients/console-never-loads-region.py`.
