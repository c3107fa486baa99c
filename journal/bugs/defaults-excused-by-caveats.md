# A plain token could silence alarms, and a plain webhook missed jamming

Found by an independent test of the manual against the defaults.

**How it showed.** A program's token, made with no options, could dismiss an alarm on every console of its operator. A webhook was posted no jamming and no blind spots unless it asked.

**Cause.** Both defaults had been kept for the programs of earlier releases.

**Fix.** A plain token has `read` and `deliver`. A new webhook is posted all three kinds. Stored tokens and webhooks are as they were, since a handler that was written for alerts alone might fail on the others and so block itself.

**Tests.** The last in tests/live/gateway/test_tokens.py, and `test_a_new_webhook_is_posted_jamming_and_blind_spots_unless_told_not_to` in tests/cluster/test_edits.py.

## Three more

A later review of the manual found these.

- **`watch --json` printed jamming and gaps only in words, on standard error.** A program that read its lines never learned of a jammer. They are now JSON lines too, unless turned off. That breaks a reader which takes every line for an alert, so it has an upgrade step. Test: `test_watch_prints_area_events_as_json_unasked` in tests/client/test_client.py.
- **`skywatch feed` dropped frames at 1,000 MB, however large its disk.** It may now fill half of the room that it finds at its start. Taking all of it would stop the volunteer's other programs. Test: the last in tests/feed/test_spool.py.
- **Tokens and webhooks from before 0.6 are unchanged, and this stays open.** A program's old token is stored just as a controller's is, so taking `mark` from both would stop a tower from acknowledging alarms at the upgrade. An old webhook is stored just as one that was added with `--no-area-events`, so posting jamming to both would overrule a choice. 0.6's upgrade steps say what to do for each.
