# A reload while joining lost the invitation and the receiver's secrets

Found by an independent test of the pages in a browser.

**How it showed.** Press Join on a slow line, and reload. A one-use invitation was spent, and nobody saw the key or UUID. A reload before Join lost
the invitation, one on Welcome lost the UUID, and Check removed a UUID that had just been replaced.

**Cause.** The invitation, the `request` that makes a join safe to repeat, and the answer were only in the script's variables.

**Fix.** The application is stored before it is sent, and sent again at each load until it is answered. Until then it is in `localStorage`, since
`sessionStorage` alone would lose it with the tab. The secrets then stay in `sessionStorage`, so that a shared computer does not keep them.

**Cost.** Whoever next opens `/join` in that browser gets the receiver of an unanswered join.

**Tests.** The first four in tests/live/console/test_joining.py.
