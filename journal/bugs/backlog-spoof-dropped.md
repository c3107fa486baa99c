# A spoof in a backlog got no alert if its aircraft had another episode

**Cured.** Found by an independent check of clients' records. A jump of 150 km, with 30 recorded messages from eight counters, had no alert and no spell.

**Cause.** There were four, and each was enough. A look handed in only an aircraft's first episode. The engine dropped a finding while any incident was open. An incident that a look had opened was taken to cover all the time until its closing. And a look that lacked the live engine's clocks never cleared the first spoof, so it took the second for more of it, or for its end.

**Cure.** See [hidden episodes](../hidden-episodes.md).

**Test.** tests/core/engine/test_hidden_episodes.py.
