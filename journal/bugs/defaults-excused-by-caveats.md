# A plain token could silence alarms, and a plain webhook missed jamming

Found by an independent test of the manual against the defaults.

**How it showed.** A program's token, made with no options, could dismiss an alarm on every console of its operator. A webhook was posted no jamming and no blind spots unless it asked.

**Cause.** Both defaults had been kept for the programs of earlier releases.

**Fix.** A plain token has `read` and `deliver`. A new webhook is posted all three kinds. Stored tokens and webhooks are as they were, since a handler that was written for alerts alone might fail on the others and so block itself.

**Tests.** The last in tests/live/gateway/test_tokens.py, and `test_a_new_webhook_is_posted_jamming_and_blind_spots_unless_told_not_to` in tests/cluster/test_edits.py.
