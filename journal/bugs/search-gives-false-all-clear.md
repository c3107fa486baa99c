# Searches found nothing where something had happened

Found by an independent test of the pages in a browser, and of the API.

**How it showed.** History had nothing on a flight that a jamming report listed, or on a minute in the middle of a spoof. `aircraft=A,B` found neither. `/v1/traffic?bbox=` and others returned everything.

**Cause.** Only incidents were searched, and by the times of their alerts. A list was taken for one name. A handler that read no query ignored it.

**Fix.** See [searching by overlap](../searching-by-overlap.md).

**Tests.** tests/live/gateway/test_searches.py and tests/live/console/test_history.py.
