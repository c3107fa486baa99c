# The console never starts for a detailed region

**Open.** Found by an independent test of the clients, in Chromium. An operator's border was one ring of 150,000 vertices, where a
[file may hold 1,000,000](../docs/files.md#operators). The API sent 55 alerts. The console showed no card, no red strip and no banner, and a reload
does the same. With 50,000 vertices it works.

It breaks the promise that the console names unacknowledged incidents in every view.

`middle` in console/map.js calls `Math.min(...longitudes)`, which puts every vertex on the stack: "Maximum call stack size exceeded". That is
thrown in `App`'s constructor, before any stream is followed, and `main` shows no error but a 401.

Script: `tests/finds/clients/detailed-region-kills-console.py`.
