# A scorer compiled three functions amid traffic

**Cured.** Found by looking at what a wheel with compiled code still wrote to its cache. Taking over after an upgrade, a second look's first alert and a jam in a backlog each called a function that no warm-up had called.
The shard's verdicts waited for the compiler, once for each installation. No test saw it, since earlier tests had filled the cache.

**Cure.** The warm-up calls them. tests/cluster/test_warming.py loads every role in a fresh process, and fails if plain Python names a compiled function that is still cold.

The archive's functions are still compiled at their first use, by an archiver, an export or a gateway's query. No verdict waits for those.
